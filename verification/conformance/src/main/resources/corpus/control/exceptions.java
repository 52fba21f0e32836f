/**
 * An exception keeps its class, fields, cause and suppressed ones, and undoes nothing if caught.
 */
public class Main extends Boxes {
  static class Detailed extends Exception {
    final Box culprit;
    final List<String> trail = new ArrayList<>();
    int hops;

    Detailed(String message, Throwable cause, Box culprit) {
      super(message, cause);
      this.culprit = culprit;
    }
  }

  static class Computed extends RuntimeException {
    final int code;

    Computed(int code) {
      this.code = code;
    }

    @Override
    public String getMessage() {
      return "code " + code;
    }
  }

  static class Quiet extends RuntimeException {
    Quiet() {
      super("quiet", null, false, false);
    }
  }

  static class Fatal extends Error {
    Fatal() {
      super("fatal");
    }
  }

  static class Relay extends Entity {
    int calls;

    Relay(String key) {
      super(key);
    }

    void relay(int left) throws Detailed {
      calls++;
      if (left == 0) {
        throw new Detailed("deep", new IllegalArgumentException("root", new Oops("rootmost")), a());
      }
      try {
        Entity.get(Relay.class, "r" + left % 2).relay(left - 1);
      } catch (Detailed e) {
        e.hops++;
        e.trail.add(key());
        e.addSuppressed(new Oops(b().name()));
        throw e;
      }
    }

    int raise(int kind) {
      calls++;
      return switch (kind) {
        case 0 -> 1 / kind;
        case 1 -> Integer.parseInt("x");
        case 2 -> List.<Integer>of().iterator().next();
        case 3 -> throw new Computed(calls);
        case 4 -> throw new Fatal();
        case 5 -> throw new AssertionError("claim");
        case 6 -> LocalDate.parse("never").getYear();
        case 7 -> throw new Quiet();
        case 8 -> throw new UnsupportedOperationException();
        case 9 -> Optional.<Integer>empty().orElseThrow();
        case 10 -> Math.addExact(Integer.MAX_VALUE, kind);
        case 11 -> String.format("%d", "s").length();
        case 12 -> "abc".charAt(kind);
        case 13 -> LocalDate.of(2020, 13, 1).getYear();
        default -> throw new IllegalStateException(new Oops("wrapped"));
      };
    }
  }

  static Relay relay() {
    return Entity.find(Relay.class, "r0")
        .orElseGet(
            () -> {
              new Relay("r1");
              return new Relay("r0");
            });
  }

  @Workflow
  public static String belongsToWhoeverCatchesIt() {
    try {
      relay().relay(4);
      return "none";
    } catch (Detailed e) {
      e.trail.add(e.culprit.name());
      return e.hops
          + ""
          + e.trail
          + e.getCause()
          + e.getCause().getCause().getMessage()
          + e.getSuppressed().length;
    }
  }

  @Workflow
  public static List<String> everyKindCrosses() {
    List<String> seen = new ArrayList<>();
    for (int kind = 0; kind < 15; kind++) {
      try {
        relay().raise(kind);
      } catch (NumberFormatException | NoSuchElementException e) {
        seen.add("multi " + (e instanceof NumberFormatException));
      } catch (RuntimeException e) {
        seen.add(e.toString());
      } catch (Throwable e) {
        seen.add("error " + e.getMessage());
      }
    }
    return seen;
  }

  @Workflow
  public static String jdkExceptionKeepsItsDetails() {
    try {
      relay().raise(6);
      return "none";
    } catch (java.time.format.DateTimeParseException e) {
      return e.getParsedString() + e.getErrorIndex();
    }
  }

  @Workflow
  public static int suppressionStaysOff() {
    try {
      return relay().raise(7);
    } catch (Quiet e) {
      e.addSuppressed(new Oops("x"));
      return e.getSuppressed().length;
    }
  }

  @Workflow
  public static String causeCanStillBeSet() {
    try {
      a().fail("open");
      return "none";
    } catch (Oops e) {
      e.initCause(new Oops("late"));
      b().tick();
      return e.getCause().getMessage();
    }
  }

  @Workflow
  public static boolean rethrownIsTheSameObject() {
    Oops mine = new Oops("mine");
    try {
      try {
        a().tick();
        throw mine;
      } finally {
        b().tick();
      }
    } catch (Oops e) {
      return e == mine;
    }
  }

  @Workflow
  public static int caughtKeepsTheCalleesWrites() {
    try {
      relay().raise(0);
    } catch (ArithmeticException e) {
      return relay().calls;
    }
    return -1;
  }

  @SuppressWarnings("unchecked")
  static <E extends Throwable> int sneak(Throwable thrown) throws E {
    a().tick();
    throw (E) thrown;
  }

  // > aborts
  @Workflow
  public static int undeclaredChecked() {
    return Main.<RuntimeException>sneak(new Exception("sneaked " + b().name()));
  }

  // > aborts
  @Workflow
  public static int computedMessage() {
    return relay().raise(3);
  }

  // > aborts
  @Workflow
  public static int error() {
    return relay().raise(4);
  }

  // > aborts
  @Workflow
  public static int noMessage() {
    return relay().raise(8);
  }

  // > aborts
  @Workflow
  public static int messageOfACause() {
    return relay().raise(14);
  }

  // > aborts
  @Workflow
  public static int jdkMessage() {
    return relay().raise(1);
  }

  // > aborts
  @Workflow
  public static void checked() throws Detailed {
    relay().relay(3);
  }
}
