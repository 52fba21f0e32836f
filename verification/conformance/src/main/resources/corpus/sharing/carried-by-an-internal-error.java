// ! may be refused
/** An error of the JVM's that the application throws crosses like any other exception. */
public class Main extends Boxes {
  static class Leak extends InternalError {
    final List<Integer> list;

    Leak(List<Integer> list) {
      this.list = list;
    }
  }

  static class Owner extends Entity {
    final List<Integer> list = new ArrayList<>();
    int caughtCount;

    Owner(String key) {
      super(key);
    }

    void leak() {
      throw new Leak(list);
    }

    int size() {
      return list.size();
    }

    int changeWhatLeaks(Owner other) {
      try {
        other.leak();
      } catch (Leak e) {
        e.list.add(++caughtCount);
      }
      return other.size();
    }
  }

  // > shares
  @Workflow
  public static int run() {
    return new Owner(Request.id() + "a").changeWhatLeaks(new Owner(Request.id() + "b"));
  }
}
