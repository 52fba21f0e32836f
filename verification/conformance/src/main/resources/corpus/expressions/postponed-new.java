/** An object that is allocated but not yet constructed waits across a call. */
public class Main extends Boxes {
  record Pair(Object left, Object right) {}

  static class Base {
    final int number;

    Base(int number) {
      this.number = number;
    }
  }

  static class Derived extends Base {
    final long more;

    Derived(Box box) {
      this(box.tick(), box.next().tickWide());
    }

    Derived(int number, long more) {
      super(number + new Base(a().tick()).number);
      this.more = more;
    }
  }

  @Workflow
  public static String nested() {
    return new Pair(new Pair(a().tick(), new Pair(1L, b().tickWide())), new Pair(c().name(), null))
        .toString();
  }

  @Workflow
  public static String conditionalArguments() {
    return new Pair(
            a().odd() ? new Pair(b().tick(), 1) : "none",
            b().odd() && c().odd() ? a().name() : new Pair(2, c().half()))
        .toString();
  }

  @Workflow
  public static String switchWithTryInsideArguments() {
    return new Pair(
            1,
            switch (a().tick() % 2) {
              case 0 -> {
                try {
                  yield b().fail("x");
                } catch (Oops e) {
                  yield new Pair(e.getMessage(), c().tick());
                }
              }
              default -> {
                int sum = 0;
                for (Box box : all()) {
                  sum += box.tick();
                }
                yield sum;
              }
            })
        .toString();
  }

  @Workflow
  public static String jdkClasses() {
    return new StringBuilder(a().name())
        .append(new BigDecimal(b().tick()).add(new BigDecimal(new String(c().name().substring(1)))))
        .toString();
  }

  @Workflow
  public static long superAndThisArguments() {
    Derived made = new Derived(b());
    return made.number + made.more;
  }

  @Workflow
  public static int discarded() {
    new Base(a().tick());
    return a().get();
  }

  @Workflow
  public static String throwingArgument() {
    try {
      return new Pair(a().tick(), new Pair(b().fail("inner"), c().tick())).toString();
    } catch (Oops e) {
      return e.getMessage() + c().get();
    }
  }

  // > aborts
  @Workflow
  public static void thrownAtOnce() {
    throw new IllegalStateException(a().name() + b().name(), new Oops(c().name()));
  }
}
