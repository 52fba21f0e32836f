/** An object that changes one of its parts need only clear its own cache. */
public class Main extends Boxes {
  static class Line {
    long price = 1;
  }

  static class Order {
    final List<Line> lines = List.of(new Line(), new Line());
    private transient Long total;

    Long total() {
      if (total == null) total = lines.getFirst().price + lines.getLast().price;
      return total;
    }

    void raise(int line) {
      lines.get(line).price++;
      total = null;
    }
  }

  static class Shop extends Entity {
    final Order order = new Order();

    Shop(String key) {
      super(key);
    }

    @Workflow
    public void raise() {
      order.raise(0);
    }
  }

  @Workflow
  public static void open(String key) {
    new Shop(key);
  }

  @Workflow
  public static long read(Shop shop) {
    return shop.order.total();
  }

  // > Main.open ["s"]
  // > Main.read ["s"]
  // > Shop/s.raise []
  // > Main.read ["s"]
}
