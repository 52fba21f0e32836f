/** Waits in the middle of expressions, beneath which lie only values that can be made again. */
public class Main extends Boxes {
  @Workflow
  public static void begin() {
    new Sum(Request.id(), a()).start();
  }
}

record Question(int number) implements Effect<Integer> {}

record Line(String name, long base, Integer boxed, TimeUnitLike unit, int amount) {}

enum TimeUnitLike {
  DAYS
}

class Receipt extends Entity {
  final int amount;

  Receipt(String key, int amount) {
    super(key);
    this.amount = amount;
  }
}

class Sum extends Run<List<Object>> {
  final Box box;
  int field;

  Sum(String key, Box box) {
    super(key);
    this.box = box;
  }

  @Override
  protected List<Object> run() {
    List<Object> results = new ArrayList<>();
    String key = key();
    int total = box.tick();
    int[] cells = new int[3];
    field = await("field", ask(new Question(1)));
    total += await("compound", ask(new Question(2)));
    cells[1] = await("element", ask(new Question(3)));
    results.add(await("argument", ask(new Question(4))));
    results.add(new Line(key, total, total, TimeUnitLike.DAYS, await("new", ask(new Question(5)))));
    results.add(new Receipt(key, total % 2 == 0 ? await("branch", ask(new Question(6))) : -1));
    results.add(new Line(key(), 0, 0, TimeUnitLike.DAYS, await("key", ask(new Question(11)))));
    box.add(await("final field", ask(new Question(7))));
    results.add(key + ":" + total + await("text", ask(new Question(8))));
    results.add(twice(total, await("before a call", ask(new Question(9)))));
    total -= await("outer", ask(new Question(await("inner", ask(new Question(10))))));
    results.add(List.of(total, field, cells[1]));
    return results;
  }

  private long twice(long first, int second) {
    try {
      return first * await("in a callee", ask(new Question(box.failIf(second % 2 == 0))));
    } catch (Oops oops) {
      return -first;
    }
  }
}
