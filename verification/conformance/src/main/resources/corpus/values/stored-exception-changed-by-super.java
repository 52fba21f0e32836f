/** A change to a stored exception cannot be undone, so it aborts even by way of super. */
public class Main extends Boxes {
  static class Own extends RuntimeException {
    void change(boolean givesCause) {
      if (givesCause) {
        super.initCause(new Oops("cause"));
      } else {
        super.addSuppressed(new Oops("beside"));
      }
    }
  }

  static class Keeper extends Entity {
    final Own held = new Own();

    Keeper(String key) {
      super(key);
    }

    void change(boolean givesCause) {
      held.change(givesCause);
    }
  }

  @Workflow
  public static void open() {
    new Keeper("k");
  }

  // > shares
  @Workflow
  public static void cause() {
    Entity.get(Keeper.class, "k").change(true);
    throw new Oops("undo");
  }

  // > shares
  @Workflow
  public static void suppressed() {
    Entity.get(Keeper.class, "k").change(false);
    throw new Oops("undo");
  }
}
