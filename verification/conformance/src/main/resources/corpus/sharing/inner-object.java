// ! may be refused
/** An inner object that belongs to an entity leaves it. */
public class Main extends Boxes {
  static class Owner extends Entity {
    int total;

    class Handle {
      int uses;

      int use() {
        return ++uses + ++total;
      }
    }

    final Handle handle = new Handle();

    Owner(String key) {
      super(key);
    }

    Handle handle() {
      return handle;
    }

    int uses() {
      return handle.uses;
    }
  }

  // > shares
  @Workflow
  public static int run() {
    Owner owner = new Owner(Request.id());
    return owner.handle().use() + owner.uses();
  }
}
