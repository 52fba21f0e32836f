import baton.Entity;
import baton.Workflow;
import java.util.*;
import java.util.function.Function;

/** Reads a cache through a copy, before and after a change that the test fills in. */
public class CachedText {
  static class Order {
    final Set<String> tags = new TreeSet<>(Set.of("old"));
    final Map<String, Long> prices = new TreeMap<>();
    final Queue<Integer> unordered = new PriorityQueue<>(Order::compare);
    final Function<Order, Set<String>> lookUp = order -> order.tags;
    private transient String text;

    Order() {
      unordered.addAll(List.of(0, 1, 2));
    }

    private static int compare(int one, int other) {
      if (one * other != 0) throw new IllegalStateException("only 0 is in order");
      return one - other;
    }

    String text() {
      if (text == null) text = "" + tags + prices + unordered;
      return text;
    }

    void change() {
      // The test's change.
    }

    private void putThenRemove() {
      prices.put("tea", 1L);
      if (!prices.isEmpty()) {
        prices.remove("tea");
        throw new IllegalStateException("too many");
      }
    }

    private void checkClearAndFail() {
      Objects.requireNonNull(tags);
      text = null;
      Long.parseLong("dear");
    }

    void addAndFail() {
      tags.add("new");
      Long.parseLong("dear");
      text = null;
    }
  }

  static class Shop extends Entity {
    final Order order = new Order();

    Shop(String key) {
      super(key);
    }

    void change() {
      try {
        order.change();
      } catch (RuntimeException e) {
        // The request goes on.
      }
    }
  }

  @Workflow
  public static String run() {
    Shop shop = new Shop("s");
    String before = shop.order.text();
    shop.change();
    return before.equals(shop.order.text()) ? "is the same" : "has changed";
  }
}
