/** Starting, ending, cancelling and deleting, of parents, children and subclasses. */
public class Main extends Boxes {
  @Workflow
  public static void family() {
    new Parent(Request.id()).start();
  }

  @Workflow
  public static List<String> startTwice() {
    List<String> seen = new ArrayList<>();
    Fragile run = new Fragile(Request.id());
    for (int i = 0; i < 3; i++) {
      try {
        run.start();
      } catch (RuntimeException thrown) {
        seen.add(thrown.toString());
      }
      seen.add(run.waitingAt() + run.result());
    }
    return seen;
  }

  // > aborts
  @Workflow
  public static void abortedStart() {
    new Parent(Request.id()).start();
    a().fail("after the start");
  }

  @Workflow
  public static List<Object> cancelAtOnce() {
    Trip trip = new Trip(Request.id());
    boolean beforeStart = trip.cancel();
    trip.start();
    return List.of(beforeStart, trip.cancel(), trip.cancel(), trip.waitingAt());
  }

  @Workflow
  public static String deleteEarly() {
    Child child = new Child(Request.id(), null);
    child.start();
    try {
      child.delete();
      return "deleted";
    } catch (IllegalStateException early) {
      return early.getMessage();
    }
  }

  @Workflow
  public static Run<?> subclasses() {
    new Trip(Request.id()).start();
    new Instantly(Request.id()).start();
    Run<?> stay = new Stay(Request.id());
    stay.start();
    return stay;
  }
}

record Question(int number) implements Effect<Integer> {}

record Notice(String text) implements Effect<Void> {}

class Parent extends Run<Integer> {
  int reports;
  int sum;

  Parent(String key) {
    super(key);
  }

  @Override
  protected Integer run() {
    for (int i = 0; i < 2; i++) {
      new Child(key() + i, this).start();
    }
    await("children", () -> reports == 2);
    return sum;
  }

  void report(int value) {
    reports++;
    sum += value;
  }
}

class Child extends Run<Box> implements Deletable {
  final Parent parent;

  Child(String key, Parent parent) {
    super(key);
    this.parent = parent;
  }

  @Override
  protected Duration keepFor() {
    return Duration.ofMillis(100);
  }

  @Override
  protected Box run() {
    List<Answer<Integer>> answers = List.of(ask(new Question(1)), ask(new Question(2)));
    int value = -1;
    try {
      await("both", () -> answers.stream().allMatch(Answer::isReady));
      value = answers.get(0).get() + answers.get(1).get();
    } finally {
      if (parent != null) {
        parent.report(value);
      }
      send(new Notice("ends with an effect pending: " + answers));
    }
    return Boxes.c();
  }
}

class Fragile extends Run<String> {
  int tries;
  Answer<Integer> answer;

  Fragile(String key) {
    super(key);
  }

  @Override
  protected String run() {
    answer = ask(new Question(tries));
    if (tries++ == 0) {
      return "" + answer.get();
    }
    sleep("first", Duration.ZERO);
    // This aborts until the box has changed enough, and must leave no trace each time.
    tries++;
    Boxes.a().failIf(Boxes.a().tick() % 2 == 0 && Request.time().toEpochMilli() % 3 != 0);
    try {
      await("throws", () -> 1 / (answer.isReady() ? 0 : 1) == 2);
    } catch (ArithmeticException fromTheCondition) {
      return "caught at " + waitingAt();
    }
    return "unreachable";
  }
}

sealed interface Ending {}

record Booked(int number) implements Ending {}

record Undone(String why) implements Ending {}

abstract class Saga<T> extends Run<T> {
  Saga(String key) {
    super(key);
  }

  abstract T succeed(int number);

  abstract T fail(String why);

  @Override
  protected T run() {
    try {
      T result = succeed(await("book", ask(new Question(3))));
      refuseCancel();
      sleep("settle", Duration.ofMillis(50));
      return result;
    } catch (Cancelled cancelled) {
      await("compensate", ask(new Notice("undo")));
      if (key().length() % 2 == 0) {
        throw cancelled;
      }
      return fail(cancelled.getMessage());
    }
  }
}

class Trip extends Saga<Ending> {
  Trip(String key) {
    super(key);
  }

  @Override
  Ending succeed(int number) {
    return new Booked(number);
  }

  @Override
  Ending fail(String why) {
    return new Undone(why);
  }
}

class Stay extends Trip implements Deletable {
  int cancels;

  Stay(String key) {
    super(key);
  }

  @Override
  public boolean cancel() {
    cancels += Request.id().length();
    return super.cancel();
  }
}

class Instantly extends Trip {
  Instantly(String key) {
    super(key);
  }

  @Override
  protected Ending run() {
    throw new Cancelled();
  }
}
