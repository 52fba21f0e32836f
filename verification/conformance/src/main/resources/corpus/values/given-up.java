/** An entity hands over what it has collected, and starts afresh. */
public class Main extends Boxes {
  static class Outbox extends Entity {
    List<Integer> pending;

    Outbox(String key, List<Integer> pending) {
      super(key);
      this.pending = pending;
    }

    int add() {
      pending.add(1);
      return pending.size();
    }

    List<Integer> drain() {
      List<Integer> all = pending;
      pending = new ArrayList<>();
      return all;
    }
  }

  @Workflow
  public static int drain() {
    Outbox outbox = new Outbox(a().name(), new ArrayList<>(List.of(1)));
    outbox.add();
    List<Integer> drained = outbox.drain();
    return drained.size() + outbox.add() + drained.size();
  }
}
