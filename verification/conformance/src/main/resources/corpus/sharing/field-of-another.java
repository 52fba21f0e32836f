// ! may be refused
/** Another entity's list is changed through its field. */
public class Main extends Boxes {
  static class Owner extends Entity {
    final List<Integer> list = new ArrayList<>();
    final int[] cells = new int[1];

    Owner(String key) {
      super(key);
    }

    int size() {
      return list.size() + cells[0];
    }
  }

  // > shares
  @Workflow
  public static int list() {
    Owner owner = new Owner(Request.id());
    owner.list.add(1);
    return owner.size();
  }

  // > shares
  @Workflow
  public static int array() {
    Owner owner = new Owner(Request.id());
    owner.cells[0]++;
    return owner.size();
  }
}
