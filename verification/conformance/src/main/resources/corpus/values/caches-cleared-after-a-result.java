/** Finding out whether a call has changed a cache's input must not show, nor miss a null. */
public class Main extends Boxes {
  static class Prices extends TreeMap<String, Long> {
    int questions;

    @Override
    public boolean containsKey(Object key) {
      questions++;
      return super.containsKey(key);
    }
  }

  static class Counting implements Comparator<String> {
    int questions;

    @Override
    public int compare(String one, String other) {
      questions++;
      return one.compareTo(other);
    }
  }

  static class Order {
    final Counting byName = new Counting();
    final Map<String, Long> sorted = new TreeMap<>(byName);
    final Prices prices = new Prices();
    final Map<String, Long> fixed = Map.of("tea", 1L);
    final Set<String> tags = new TreeSet<>();
    final Queue<String> waiting = new LinkedList<>(Collections.singleton(null));
    private transient String text;

    String text() {
      if (text == null) text = "" + sorted + prices + fixed + tags + waiting;
      return text;
    }

    void change(String how) {
      switch (how) {
        case "own map" -> prices.remove("tea");
        case "own order" -> {
          sorted.put("tea", 1L);
          sorted.remove("tea");
        }
        case "fixed map" -> fixed.remove(null);
        default -> serve();
      }
      text = null;
    }

    private void serve() {
      if (waiting.poll() == null) throw new IllegalStateException("nobody");
    }

    void drain() {
      waiting.clear();
      text = null;
    }

    void tagNumbers(List<String> names) {
      boolean hasChanged = false;
      for (String name : names) {
        try {
          hasChanged |= tags.add("#" + Long.parseLong(name));
        } catch (RuntimeException e) {
          if (name.equals("stop")) return;
        }
      }
      if (hasChanged) text = null;
    }
  }

  static class Shop extends Entity {
    final Order order = new Order();

    Shop(String key) {
      super(key);
    }

    String change(String how) {
      try {
        order.change(how);
        return order.prices.questions + order.byName.questions + " questions";
      } catch (RuntimeException e) {
        return e.getClass().getName();
      }
    }

    void drain() {
      order.drain();
    }

    void tag(List<String> names) {
      order.tagNumbers(names);
    }
  }

  @Workflow
  public static void open(String key) {
    new Shop(key);
  }

  @Workflow
  public static String read(Shop shop) {
    return shop.order.text();
  }

  @Workflow
  public static String change(Shop shop, String how) {
    return shop.change(how);
  }

  @Workflow
  public static void drain(Shop shop) {
    shop.drain();
  }

  @Workflow
  public static void tag(Shop shop, List<String> names) {
    shop.tag(names);
  }

  // > Main.open ["s"]
  // > Main.change ["s", "own map"]
  // > Main.change ["s", "own order"]
  // > Main.change ["s", "fixed map"]
  // > Main.read ["s"]
  // > Main.change ["s", "serve"]
  // > Main.read ["s"]
  // > Main.drain ["s"]
  // > Main.change ["s", "serve"]
  // > Main.read ["s"]
  // > Main.tag ["s", ["1", "dear", "2"]]
  // > Main.read ["s"]
  // > Main.tag ["s", ["3", "stop"]]
  // > Main.read ["s"]
}
