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

    void add(String line) { lines.add(7L); Long.parseLong(line); text = null; }
    void addToBoth(Order next, String line) { try { lines.add(8L); next.add(line); } finally { text = null; } }
  }

  static class Shop extends Entity {
    final Order order = new Order();
    final Order other = new Order();

    Shop(String key) {
      super(key);
    }

    void change(String line) {
      other.addToBoth(order, line);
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
