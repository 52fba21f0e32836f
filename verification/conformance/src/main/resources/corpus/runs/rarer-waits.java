/** Generic, nested and local classes of runs, and waits in odd places or with odd arguments. */
public class Main extends Boxes {
  @Workflow
  public static void begin() {
    for (int kind = 0; kind < 6; kind++) {
      new Odd(Request.id() + "-" + kind, kind).start();
    }
    new Outer.Nested(Request.id()).start();
    new Generic<>(Request.id(), "seed").start();
  }

  @Workflow
  public static void local() {
    class Local extends Run<Long> {
      Local(String key) {
        super(key);
      }

      @Override
      protected Long run() {
        long kept = key().length();
        sleep("", Duration.ZERO);
        sleep(" ", Duration.ZERO);
        sleep("_0020", Duration.ZERO);
        return kept;
      }
    }
    new Local(Request.id()).start();
  }
}

record Question(int number) implements Effect<Integer> {}

class Checked extends Exception {
  final int code;

  Checked(int code) {
    super("checked " + code);
    this.code = code;
  }
}

class Outer {
  private record Hidden(int number) {}

  static class Nested extends Run<int[]> {
    class Inner {
      Answer<Integer> question() {
        return ask(new Question(3));
      }
    }

    Nested(String key) {
      super(key);
    }

    @Override
    protected int[] run() {
      Hidden hidden = new Hidden(2);
      Inner inner = new Inner();
      var anonymous =
          new Object() {
            int count = 4;
          };
      int answer = await("inner", inner.question());
      anonymous.count++;
      return new int[] {hidden.number, answer, anonymous.count, inner.question().isReady() ? 1 : 0};
    }
  }
}

class Generic<T extends Comparable<T>> extends Run<List<T>> {
  final T seed;

  Generic(String key, T seed) {
    super(key);
    this.seed = seed;
  }

  @Override
  protected List<T> run() {
    T copy = seed;
    List<T> all = new ArrayList<>();
    all.addAll(call(new Question(1)) > 0 ? List.of(copy) : List.of());
    return all;
  }

  private <A> A call(Effect<A> effect) {
    Answer<A> answer = ask(effect);
    return await("call", answer);
  }
}

class Odd extends Run<Object> {
  static final String CONSTANT = "constant";

  final int kind;
  final Answer<Integer> early = ask(new Question(0));
  int count;

  Odd(String key, int kind) {
    super(key);
    this.kind = kind;
  }

  @Override
  protected Object run() {
    return switch (kind) {
      case 0 -> guards(Boxes.a().odd() ? "text" : List.of());
      case 1 -> spilled();
      case 2 -> checked();
      case 3 -> narrowing();
      case 4 -> badArguments();
      default -> forever();
    };
  }

  private int guards(Object value) {
    return switch (value) {
      case String text when await("guard", Instant.EPOCH, text::isEmpty) -> 1;
      case List<?> list when await("later guard", Request.time().plusMillis(5), list::isEmpty) -> 2;
      default -> {
        if (!(value instanceof String hoisted)) {
          yield 3;
        }
        sleep(CONSTANT, Duration.ZERO);
        yield hoisted.length();
      }
    };
  }

  /** javac moves the operands beneath this switch into locals that have no names. */
  private int spilled() {
    int base = Boxes.b().tick();
    return base
        + switch (base % 2) {
          default -> {
            try {
              yield await("in a switch", early);
            } finally {
              count++;
            }
          }
        };
  }

  private String checked() {
    try {
      thrower();
      return "nothing";
    } catch (Checked thrown) {
      await("final field", early::isReady);
      return thrown.code + thrown.getMessage();
    }
  }

  private void thrower() throws Checked {
    sleep("before throwing", Duration.ZERO);
    throw new Checked(Boxes.a().tick());
  }

  private String narrowing() {
    char letter = 'x';
    long wide = 1L << 40;
    letter += await("char", early);
    wide <<= await("long", early) % 3;
    return letter + " " + wide;
  }

  private String badArguments() {
    try {
      await("no answer", (Answer<Integer>) null);
    } catch (NullPointerException thrown) {
      count++;
    }
    try {
      await("no deadline", null, () -> true);
    } catch (NullPointerException thrown) {
      count++;
    }
    try {
      sleep("too long", Duration.ofSeconds(Long.MAX_VALUE));
    } catch (ArithmeticException | DateTimeException thrown) {
      count++;
    }
    return await("past", Instant.MIN, () -> false) ? "" : "" + lastDeadline();
  }

  private boolean lastDeadline() {
    return await("end of time", Instant.MAX, early::isReady);
  }

  private Object forever() {
    while (true) {
      sleep("for ever", Duration.ofMillis(300));
      count++;
    }
  }
}
