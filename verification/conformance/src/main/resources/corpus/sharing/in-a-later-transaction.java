// ! may be refused
/** Two entities keep one list, and one changes it after both were stored. */
public class Main extends Boxes {
  static class Keeper extends Entity {
    Object kept;

    Keeper(String key) {
      super(key);
    }

    void keep(Object thing) {
      kept = thing;
    }

    void share(Keeper other) {
      kept = new ArrayList<>(List.of(1));
      other.keep(kept);
    }

    @SuppressWarnings("unchecked")
    void grow() {
      ((List<Integer>) kept).add(2);
    }

    String show() {
      return "" + kept;
    }
  }

  static Keeper keeper(String key) {
    return Entity.find(Keeper.class, key).orElseGet(() -> new Keeper(key));
  }

  // > shares
  @Workflow
  public static void share() {
    keeper("x").share(keeper("y"));
  }

  // > shares
  @Workflow
  public static String senderChanges() {
    keeper("x").grow();
    return keeper("y").show();
  }

  // > shares
  @Workflow
  public static String receiverChanges() {
    keeper("y").grow();
    return keeper("x").show();
  }
}
