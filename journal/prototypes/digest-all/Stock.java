import baton.*;
import java.util.*;

public class Stock extends Entity {
  private final Map<String, Integer> counts = new HashMap<>();
  private long total;

  Stock(String key) { super(key); }

  @Workflow public static void open(String key, int items) {
    new Stock(key).fill(items);
  }
  void fill(int items) { for (int i = 0; i < items; i++) counts.put("item-" + i, 0); }

  @Workflow public static long sell(Stock stock, int item) { return stock.add(item); }
  long add(int item) { counts.merge("item-" + item, 1, Integer::sum); return ++total; }
}
