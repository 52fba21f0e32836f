// ! may be refused
/** An exception carries its thrower's state to the catcher. */
public class Main extends Boxes {
  static class Leak extends RuntimeException {
    final List<Integer> list;

    Leak(List<Integer> list) {
      this.list = list;
    }
  }

  static class Owner extends Entity {
    final List<Integer> list = new ArrayList<>();

    Owner(String key) {
      super(key);
    }

    void leak() {
      throw new Leak(list);
    }

    int grow() {
      list.add(1);
      return list.size();
    }
  }

  // > shares
  @Workflow
  public static int catcherChanges() {
    Owner owner = new Owner(Request.id());
    try {
      owner.leak();
    } catch (Leak e) {
      e.list.add(1);
    }
    return owner.grow();
  }

  // > shares
  @Workflow
  public static int ownerChanges() {
    Owner owner = new Owner(Request.id());
    try {
      owner.leak();
      return -1;
    } catch (Leak e) {
      owner.grow();
      return e.list.size();
    }
  }
}
