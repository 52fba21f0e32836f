/** An owner may change a child that it has shown. Only what could then tell the copy apart aborts. */
public class Main extends Boxes {
  static class Task implements Cloneable {
    final String id;
    int hours;
    String note = "";

    Task(String id) {
      this.id = id;
    }

    Task copy() {
      try {
        return (Task) clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static class Item extends Entity {
    final List<Task> tasks = new ArrayList<>(List.of(new Task("x"), new Task("y")));
    Task adopted;

    Item(String key) {
      super(key);
    }

    List<Task> all() {
      return Collections.unmodifiableList(tasks);
    }

    int estimate(String id) {
      Task task = tasks.stream().filter(each -> each.id.equals(id)).findFirst().orElseThrow();
      task.note += "+";
      return ++task.hours;
    }

    int hoursOf(Task task) {
      return task.hours;
    }

    void adopt(Task task) {
      adopted = task;
    }
  }

  static Item item() {
    return Entity.get(Item.class, "i");
  }

  static Task outdated() {
    Task task = item().all().getFirst();
    item().estimate(task.id);
    return task;
  }

  @Workflow
  public static void open() {
    new Item("i");
    new Item("other");
  }

  @Workflow
  public static String changedAndAskedForAgain() {
    List<Task> before = item().all();
    int hours = item().estimate(before.getFirst().id) + item().estimate(before.getFirst().id);
    Task now = item().all().getFirst();
    return before.getFirst().id + before.getLast().hours + a().pass(hours) + now.hours + now.note;
  }

  // > aborts
  @Workflow
  public static void undone() {
    throw new IllegalStateException(outdated().id);
  }

  // > forbidden
  @Workflow
  public static int read() {
    return outdated().hours;
  }

  // > forbidden
  @Workflow
  public static Task returned() {
    return outdated();
  }

  // > forbidden
  @Workflow
  public static int cloned() {
    return outdated().copy().hours;
  }

  // > forbidden
  @Workflow
  public static int passedBack() {
    return item().hoursOf(outdated());
  }

  // > forbidden
  @Workflow
  public static void stored() {
    Entity.get(Item.class, "other").adopt(outdated());
  }

  // > forbidden
  @Workflow
  public static boolean compared() {
    return outdated() == item().all().getFirst();
  }

  // > forbidden
  @Workflow
  public static boolean lookedUp() {
    Set<Task> seen = new HashSet<>(item().all());
    item().estimate("x");
    return seen.contains(item().all().getFirst());
  }

  // > forbidden
  @Workflow
  public static void givenItsOldValue() {
    Task task = item().all().getFirst();
    int hours = task.hours;
    item().estimate("x");
    Optional.of(task).stream().forEach(each -> each.hours = hours);
  }

  // > forbidden
  @Workflow
  public static void changedOnceStored() {
    Entity.get(Item.class, "other").adopt(item().all().getFirst());
    item().estimate("x");
  }
}
