/** Java's left-to-right order, short circuits, and when an operation's own exception comes. */
public class Main extends Boxes {
  @Workflow
  public static boolean shortCircuits() {
    return a().odd() && b().odd() || !c().odd() && (a().odd() | b().odd()) ^ c().odd();
  }

  @Workflow
  public static int conditionals() {
    return 1
        + (a().odd() ? b().odd() ? a().tick() : b().tick() : c().tick())
            * (a().odd() ? 2 : c().tick());
  }

  @Workflow
  public static String nullReceiverFailsAfterItsArguments() {
    Box none = a().echo(null);
    try {
      none.add(b().tick());
      return "called";
    } catch (NullPointerException e) {
      return "null after " + b().get();
    }
  }

  @Workflow
  public static String nullOwnerFailsAfterTheValue() {
    Box none = a().echo(null);
    try {
      none.value = b().tick();
      return "stored";
    } catch (NullPointerException e) {
      return "null after " + b().get();
    }
  }

  @Workflow
  public static String nullOwnerFailsBeforeACompoundValue() {
    Box none = a().echo(null);
    try {
      none.value += b().tick();
      return "stored";
    } catch (NullPointerException e) {
      return "null at " + b().get();
    }
  }

  @Workflow
  public static String badIndexFailsAfterTheValue() {
    int[] cells = new int[1];
    try {
      cells[a().pass(5)] = b().tick();
    } catch (ArrayIndexOutOfBoundsException e) {
      a().note("store " + b().get());
    }
    try {
      cells[a().pass(5)] += b().tick();
    } catch (ArrayIndexOutOfBoundsException e) {
      return "compound " + b().get();
    }
    return "none";
  }

  @Workflow
  public static String divisionFailsBetweenCalls() {
    try {
      return "" + (a().tick() / b().pass(0) + c().tick());
    } catch (ArithmeticException e) {
      return a().get() + " " + c().get();
    }
  }

  @Workflow
  public static String castFailsBetweenCalls() {
    try {
      return (String) a().<Object>echo(1) + b().name();
    } catch (ClassCastException e) {
      return "cast " + b().get();
    }
  }

  @Workflow
  public static String unboxingFailsBetweenCalls() {
    try {
      return "" + (a().<Integer>echo(null) + b().tick());
    } catch (NullPointerException e) {
      return "unbox " + b().get();
    }
  }

  @Workflow
  public static String laterArgumentsAreSkipped() {
    try {
      return "" + Math.max(a().fail("first"), b().tick());
    } catch (Oops e) {
      return e.getMessage() + b().get();
    }
  }

  @Workflow
  public static int staticThroughAnExpression() {
    return make().constant() + a().get();
  }

  static Main make() {
    a().tick();
    return null;
  }

  static int constant() {
    return 7;
  }

  @Workflow
  public static int anAssertionThatHoldsSkipsItsMessage() {
    assert a().tick() != 0 : b().name();
    return a().get();
  }

  // > aborts
  @Workflow
  public static int anAssertionThatFails() {
    assert a().tick() < 0 : b().name();
    return a().get();
  }
}
