/** Waits inside each of Java's statements. */
public class Main extends Boxes {
  @Workflow
  public static void begin() {
    for (int kind = 0; kind < 8; kind++) {
      new Flow(Request.id() + "-" + kind, kind).start();
    }
  }

  @Workflow
  public static void meanwhile() {
    a().tick();
  }
}

record Question(int number) implements Effect<Integer> {}

record Notice(String text) implements Effect<Void> {}

sealed interface Shape {}

record Circle(double radius) implements Shape {}

record Square(int side, String name) implements Shape {}

class Guard implements AutoCloseable {
  final Box box;

  Guard(Box box) {
    this.box = box;
    box.note("open");
  }

  @Override
  public void close() {
    box.note("close");
  }
}

class Flow extends Run<String> {
  final int kind;
  final List<String> trace = new ArrayList<>();

  Flow(String key, int kind) {
    super(key);
    this.kind = kind;
  }

  @Override
  protected String run() {
    try {
      return switch (kind) {
        case 0 -> loops();
        case 1 -> handlers();
        case 2 -> resources();
        case 3 -> patterns(key().length() % 2 == 0 ? new Circle(1.5) : new Square(2, "s"));
        case 4 -> everyType();
        case 5 -> locked();
        case 6 -> overloaded(3);
        default -> "no wait at all";
      };
    } finally {
      trace.add("finally");
    }
  }

  private String loops() {
    StringBuilder text = new StringBuilder();
    outer:
    for (int i = 0; i < 3; i++) {
      int j = 0;
      do {
        if (await("loop", ask(new Question(i * 10 + j))) % 3 == 0) {
          continue outer;
        }
        text.append(i).append(j).append(Boxes.a().tick());
      } while (++j < 2);
      while (true) {
        sleep("inner loop", Duration.ZERO);
        if (Boxes.b().odd()) {
          break;
        }
      }
    }
    return text.toString();
  }

  private String handlers() {
    int stage = 0;
    try {
      try {
        stage = 1;
        sleep("try", Duration.ofMillis(30));
        stage = 2;
        return "" + Boxes.a().fail("after a wait");
      } catch (Oops | IllegalStateException caught) {
        await("catch", ask(new Notice(caught.getMessage())));
        throw new IllegalArgumentException("at " + stage, caught);
      } finally {
        trace.add("inner " + stage);
      }
    } catch (RuntimeException outer) {
      sleep("outer catch", Duration.ofNanos(1));
      return outer + " " + outer.getCause() + stage;
    }
  }

  private String resources() {
    try (Guard first = new Guard(Boxes.a());
        Guard second = new Guard(Boxes.b())) {
      sleep("guarded", Duration.ofMillis(-5));
      return first.box.name() + second.box.name();
    }
  }

  private String patterns(Shape shape) {
    if (shape instanceof Square(int side, String name) && await("side", ask(new Question(side))) > 0) {
      sleep("binding", Duration.ZERO);
      trace.add(name + side);
    }
    switch (key().substring(0, 3)) {
      case "req":
        sleep("string switch", Duration.ZERO);
      default:
        trace.add("fell through");
    }
    return switch (shape) {
      case Circle circle -> {
        sleep("circle", Duration.ZERO);
        yield "" + circle.radius();
      }
      case Square(var side, var name) -> name + await("square", ask(new Question(side))) + side;
    };
  }

  private String everyType() {
    boolean flag = Boxes.a().odd();
    byte small = (byte) (200 + Boxes.a().tick());
    char letter = (char) (60_000 + small);
    short medium = (short) (small * 999);
    long wide = Boxes.b().tickWide();
    float single = medium / 3f;
    double twice = Boxes.c().half();
    int[][] grid = {{small}, {medium, letter}};
    Object nothing = null;
    Box box = Boxes.c();
    Flow self = this;
    var day = DayOfWeek.of(1 + (letter & 3));
    Optional<BigDecimal> amount = Optional.of(BigDecimal.valueOf(wide, 2));
    IntSupplier later = () -> grid[1][0] + kind;
    int assignedLater;
    self.sleep("types", Duration.ofMillis(1));
    assignedLater = ++grid[1][0];
    self.trace.add("through a variable");
    return List.of(flag, small, letter, medium, wide, single, twice, day, amount).toString()
        + nothing + box.name() + later.getAsInt() + assignedLater + (self == this);
  }

  private synchronized String locked() {
    synchronized (trace) {
      sleep("locked", Duration.ZERO);
      return "unlocked";
    }
  }

  private String overloaded(int value) {
    String text = overloaded("x" + value);
    return text + value;
  }

  private String overloaded(String value) {
    sleep("same names/in \"two\" methods é", Duration.ZERO);
    return value;
  }
}
