// ! may be refused
/** A constant is compared by identity after it was stored or passed. */
public class Main extends Boxes {
  record State(String name) {}

  static final State OPEN = new State("open");

  static class Door extends Entity {
    State state = OPEN;

    Door(String key) {
      super(key);
    }

    boolean isOpen() {
      return state == OPEN;
    }
  }

  // > shares
  @Workflow
  public static boolean stored() {
    return new Door("d").isOpen();
  }

  // > shares
  @Workflow
  public static boolean later() {
    return Entity.get(Door.class, "d").isOpen();
  }

  // > shares
  @Workflow
  public static boolean passed() {
    return a().echo(OPEN) == OPEN;
  }
}
