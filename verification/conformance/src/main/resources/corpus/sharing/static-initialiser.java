// ! may be refused
/** A static initialiser calls an entity. */
public class Main extends Boxes {
  static class Lazy {
    static final boolean FOUND = Entity.find(Box.class, "a").isPresent();
  }

  // > shares
  @Workflow
  public static boolean run() {
    return Lazy.FOUND;
  }
}
