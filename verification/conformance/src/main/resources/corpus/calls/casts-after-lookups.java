/** The cast after a look-up is the compiler's own, unless the class is not known until run time. */
public class Main extends Boxes {
  static class Crate extends Entity {
    Crate(String key) {
      super(key);
    }

    int weight() {
      return 3;
    }
  }

  static Object asCrate(Class<? extends Entity> type, String key) {
    return (Crate) Entity.get(type, key);
  }

  static <T extends Box> T load(Class<T> type, String key) {
    return Entity.get(type, key);
  }

  // > aborts
  @Workflow
  public static String inATailCall() {
    return "" + asCrate(Box.class, "a");
  }

  // > aborts
  @Workflow
  public static int ofAMissingEntity() {
    Class<? extends Entity> type = Box.class;
    return ((Crate) Entity.get(type, "missing")).weight();
  }

  @Workflow
  public static int thatFits() {
    return 7 + load(Box.class, "a").tick();
  }
}
