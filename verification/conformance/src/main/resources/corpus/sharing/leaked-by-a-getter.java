// ! may be refused
/** An entity hands out its own state, and then one side changes it. */
public class Main extends Boxes {
  static class Owner extends Entity {
    final List<Integer> list = new ArrayList<>();

    Owner(String key) {
      super(key);
    }

    List<Integer> list() {
      return list;
    }

    List<Integer> view() {
      return Collections.unmodifiableList(list);
    }

    int grow() {
      list.add(1);
      return list.size();
    }
  }

  // > shares
  @Workflow
  public static int byTheCaller() {
    Owner owner = new Owner(Request.id());
    owner.list().add(5);
    return owner.grow();
  }

  // > shares
  @Workflow
  public static int byTheOwner() {
    Owner owner = new Owner(Request.id());
    List<Integer> seen = owner.list();
    owner.grow();
    return seen.size();
  }

  // > shares
  @Workflow
  public static int behindAView() {
    Owner owner = new Owner(Request.id());
    List<Integer> seen = owner.view();
    owner.grow();
    return seen.size();
  }
}
