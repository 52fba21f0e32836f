// ! may be refused
/** An array has left its entity's state, but one of the entity's frames still holds it. */
public class Main extends Boxes {
  static class Owner extends Entity {
    final Map<String, int[]> rows = new HashMap<>(Map.of("a", new int[1]));

    Owner(String key) {
      super(key);
    }

    int[] peek() {
      return rows.get("a");
    }

    int[] take() {
      return rows.remove("a");
    }

    int watch(Thief thief) {
      int[] row = peek();
      thief.steal(this);
      return row[0];
    }
  }

  static class Thief extends Entity {
    Thief(String key) {
      super(key);
    }

    void steal(Owner owner) {
      owner.take()[0] = 7;
    }
  }

  // > shares
  @Workflow
  public static int byAnOuterFrame() {
    return new Owner(Request.id()).watch(new Thief(Request.id()));
  }
}
