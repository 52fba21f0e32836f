import baton.*;
import java.util.*;

/** Shops that fill the caches of each other's quotes, and pass on each other's entries. */
public class Quotes {
  static class Quote {
    final Map<String, Integer> fees = new TreeMap<>(Map.of("post", 1, "tax", 2));
    int price = 1;
    private transient List<Integer> first;

    List<Integer> first() {
      if (first == null) first = new ArrayList<>(List.of(price, fees.get("tax")));
      return first;
    }
  }

  static class Shop extends Entity {
    Quote quote = new Quote();

    Shop(String key) {
      super(key);
    }

    Quote current() {
      return quote;
    }

    void renew() {
      quote = new Quote();
    }

    int valueOf(Map.Entry<String, Integer> fee) {
      return fee.getValue();
    }

    @Workflow
    public String read(Shop other) {
      return "" + other.current().first();
    }

    @Workflow
    public String readThenRaise(Shop other) {
      return read(other) + other.raise(this);
    }

    @Workflow
    public String take(Shop other) {
      quote = Optional.of(other).map(Shop::current).orElseThrow();
      String first = read(other);
      other.renew();
      return first;
    }

    @Workflow
    public String relay(Shop other) {
      int sum = 0;
      for (Map.Entry<String, Integer> fee : other.current().fees.entrySet()) {
        sum += other.valueOf(fee);
      }
      return sum + other.raise(this);
    }

    @Workflow
    public String raise(Shop unused) {
      quote.price++;
      return quote.fees.merge("tax", 1, Integer::sum) + " " + quote.first();
    }

    @Workflow
    public void clear(Shop unused) {
      quote.first = null;
    }
  }

  @Workflow
  public static void open(int shops) {
    for (int i = 0; i < shops; i++) {
      new Shop("s" + i);
    }
  }
}
