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

    private int turns;
    private transient String turnsText;
    String turnsText() { if (turnsText == null) turnsText = "turn " + turns; return turnsText; }
    void add(String line) { lines.add(7L); Long.parseLong(line); text = null; }
    void turn(String line) { try { turns++; add(line); } finally { turnsText = null; } }
  }

  static class Shop extends Entity {
    final Order order = new Order();
    final Order other = new Order();

    Shop(String key) {
      super(key);
    }

    void change(String line) {
      order.turn(line);
    }
  }

  @Workflow
  public static void open(String key) {
    new Shop(key);
  }

  @Workflow
  public static String read(Shop shop) {
    return shop.order.text() + shop.order.turnsText();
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
