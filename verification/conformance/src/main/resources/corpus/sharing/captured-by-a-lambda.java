// ! may be refused
/** A lambda carries a mutable object to another entity. */
public class Main extends Boxes {
  static class Caller extends Entity {
    Caller(String key) {
      super(key);
    }

    void call(Runnable body) {
      body.run();
    }

    void each(Consumer<Integer> sink) {
      sink.accept(1);
    }
  }

  // > shares
  @Workflow
  public static int counter() {
    int[] count = {0};
    new Caller(Request.id()).call(() -> count[0]++);
    return count[0];
  }

  // > shares
  @Workflow
  public static int boundReference() {
    List<Integer> seen = new ArrayList<>();
    new Caller(Request.id()).each(seen::add);
    return seen.size();
  }
}
