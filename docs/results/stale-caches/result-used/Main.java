import baton.*;
import java.util.*;

public class Main {
  static class Order {
    final List<Long> lines = new ArrayList<>();
    private transient String text;

    String text() {
      if (text == null) text = lines.toString();
      return text;
    }

    void add(String line) { append(); text = null; }
    private void append() { boolean added = lines.add(7L); if (added) throw new IllegalStateException("too many"); }
  }

  static class Shop extends Entity {
    final Order order = new Order();
    final Order other = new Order();

    Shop(String key) {
      super(key);
    }

    void change(String line) {
      order.add(line);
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
  public static int attempt(Shop shop, String line) {
    try {
      shop.change(line);
      return 0;
    } catch (RuntimeException e) {
      return 1;
    }
  }
}
