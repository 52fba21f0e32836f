import baton.*;

public class Reads {
  static class Shop extends Entity implements Deletable {
    int stock;

    Shop(String key) { super(key); }

    int take(boolean really) {
      if (really) stock--;
      return stock;
    }

    void restock(int count) {
      if (count < 0) throw new IllegalArgumentException();
      stock += count;
    }

    @Workflow(readOnly = true) public int peek() { return take(false) + Request.time().getNano(); }

    @Workflow(readOnly = true) public void empty() { stock = 0; } // B021

    @Workflow(readOnly = true) public void fill() { restock(1); } // B021

    @Workflow(readOnly = true) public void close() { delete(); } // B021

    @Workflow(readOnly = false) public void refill() { restock(1); }
  }

  @Workflow(readOnly = true) public static void open() { new Shop("a"); } // B021

  @Workflow(readOnly = true) public static String name() { return Request.id(); } // B021

  @Workflow(readOnly = true) public static long draw() { return Request.random().nextLong(); } // B021
}
