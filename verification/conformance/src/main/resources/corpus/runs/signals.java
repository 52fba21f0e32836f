/** Every way of changing a run has its condition tested again. */
public class Main extends Boxes {
  @Workflow
  public static void begin() {
    if (Entity.find(Gate.class, "g").isEmpty()) {
      new Gate("g").start();
    }
    new Eager(Request.id());
    new Late(Request.id()).startAndSignal();
  }

  static Gate gate() {
    return Entity.get(Gate.class, "g");
  }

  @Workflow
  public static void byField() {
    gate().number++;
  }

  @Workflow
  public static void byList() {
    gate().add("item");
  }

  @Workflow
  public static void byNestedObject() {
    gate().deep();
  }

  @Workflow
  public static void byDefaultMethod() {
    gate().poke();
  }

  @Workflow
  public static int beforeATailCall() {
    return gate().setThenCall();
  }

  @Workflow
  public static void byLambda() {
    gate().setter().run();
  }

  @Workflow
  public static void byAliasOfAVariable() {
    gate().fillShared();
  }

  // > aborts
  @Workflow
  public static void undone() {
    gate().add("never");
    a().fail("no");
  }

  // > Gate/g.look []
}

interface Pokeable {
  int[] cells();

  default void poke() {
    cells()[0]++;
  }
}

class Part {
  int depth;
  private transient String label;

  String label() {
    if (label == null) {
      label = "".repeat(3);
    }
    return label;
  }
}

class Gate extends Run<Void> implements Pokeable {
  int number;
  boolean flag;
  boolean byLambda;
  final List<String> items = new ArrayList<>();
  final Part part = new Part();
  final int[] cells = new int[1];
  List<Integer> shared;

  Gate(String key) {
    super(key);
  }

  @Override
  protected Void run() {
    List<Integer> local = new ArrayList<>();
    shared = local;
    await("field", () -> number > 0);
    await("list", () -> items.stream().anyMatch(item -> item.startsWith("i")));
    await("nested", this::isDeep);
    await("cached", () -> summary().length() > 1 && part.label().isEmpty());
    await("default", () -> cells[0] > 0);
    await("tail", () -> flag);
    await("lambda", () -> byLambda);
    await("alias", () -> !local.isEmpty());
    Optional<Boolean> boxed = Optional.of(true);
    await("a reference to a generic method", boxed::get);
    Collection<String> none = List.of();
    await("a reference to a method of an interface", none::isEmpty);
    return null;
  }

  private transient String summary;

  String summary() {
    if (summary == null) {
      summary = key() + "!";
    }
    return summary;
  }

  /** These have the names of private methods of the class that takes the place of Run. */
  void settle(boolean isOver) {
    number = -1;
  }

  String nameOfWait() {
    return "mine";
  }

  boolean isDeep() {
    return part.depth > 0;
  }

  @Override
  public int[] cells() {
    return cells;
  }

  void add(String item) {
    items.add(item);
  }

  void deep() {
    deepen(part);
  }

  static void deepen(Part part) {
    part.depth++;
  }

  int setThenCall() {
    flag = true;
    return Boxes.b().tick();
  }

  Runnable setter() {
    return () -> byLambda = true;
  }

  void fillShared() {
    shared.add(1);
  }

  @Workflow(readOnly = true)
  public String look() {
    return waitingAt() + items.stream().sorted().toList();
  }
}

class Eager extends Run<Integer> {
  int value;

  Eager(String key) {
    super(key);
    start();
    value = 7;
  }

  @Override
  protected Integer run() {
    await("constructor", () -> value > 0);
    return value;
  }
}

class Late extends Run<Integer> {
  int value;

  Late(String key) {
    super(key);
  }

  void startAndSignal() {
    start();
    value = 8;
  }

  @Override
  protected Integer run() {
    await("after the start", () -> value > 0);
    return value;
  }
}
