/** The abort's message is itself computed by a call to an entity. */
public class Main extends Boxes {
  static class Late extends RuntimeException {
    final Box box;

    Late(Box box) {
      this.box = box;
    }

    @Override
    public String getMessage() {
      return "was " + box.get();
    }
  }

  @Workflow
  public static String caught() {
    try {
      throw new Late(a());
    } catch (Late e) {
      a().tick();
      return e.getMessage() + e + new RuntimeException(e).getMessage();
    }
  }

  // > aborts
  @Workflow
  public static void uncaught() {
    a().add(5);
    throw new Late(a());
  }
}
