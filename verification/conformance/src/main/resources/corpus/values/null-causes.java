/** An exception that was given null as its cause refuses another, and so do its copies. */
public class Main extends Boxes {
  static class Wrapped extends RuntimeException {
    Wrapped(Throwable cause) {
      super(new RuntimeException("inner", null).getMessage(), cause);
    }

    Wrapped(boolean settles) {
      if (settles) {
        super.initCause(null);
      }
    }
  }

  static class Thrower extends Entity {
    Thrower(String key) {
      super(key);
    }

    void fail(int kind) {
      RuntimeException failure =
          switch (kind) {
            case 0 -> new IllegalArgumentException("null", null);
            case 1 -> new IllegalArgumentException("none");
            case 2 -> new Wrapped(null);
            case 3 -> new Wrapped(new Oops("first"));
            case 4 -> new Wrapped(true);
            case 5 -> new Wrapped(false);
            case 6 -> (Oops) new Oops("settled").initCause(null);
            case 7 -> new RuntimeException(a().name(), a().echo((Throwable) null));
            case 8 -> new java.time.format.DateTimeParseException("bad", "x", 0, null);
            default -> new RuntimeException((Throwable) null);
          };
      failure.addSuppressed(new Oops("beside"));
      throw failure;
    }

    void relay(int kind) {
      thrower("far").fail(kind);
    }
  }

  static Thrower thrower(String key) {
    return Entity.find(Thrower.class, key).orElseGet(() -> new Thrower(key));
  }

  static String giveCause(Throwable caught) {
    try {
      return caught.initCause(new Oops("late")).getCause().getMessage();
    } catch (IllegalStateException refused) {
      return "refused " + (caught.getCause() == null) + caught.getSuppressed().length;
    }
  }

  @Workflow
  public static List<String> thrownTwice() {
    List<String> answers = new ArrayList<>();
    for (int kind = 0; kind < 10; kind++) {
      try {
        thrower("near").relay(kind);
      } catch (RuntimeException caught) {
        answers.add(giveCause(caught));
      }
    }
    return answers;
  }

  @Workflow
  public static String heldAcrossACall() {
    Throwable settled = new Error("e", null);
    Throwable open = new Error("e");
    return a().name() + b().name() + giveCause(settled) + giveCause(open);
  }
}
