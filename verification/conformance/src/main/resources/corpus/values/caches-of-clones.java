/** The clone of a constant may have inherited its caches. Here that never makes a difference. */
public class Main extends Boxes {
  static class Quote implements Cloneable {
    int price = 1;
    String note = "";
    private transient int first;
    private transient List<Integer> prices;

    int first() {
      if (first == 0) {
        first = price;
      }
      return first;
    }

    List<Integer> prices() {
      if (prices == null) {
        prices = new ArrayList<>(List.of(price));
      }
      return prices;
    }

    String text() {
      return first() + note + prices();
    }

    Quote copy() {
      try {
        return (Quote) clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static final Quote STANDARD = new Quote();

  static class Shop extends Entity {
    Quote quote = STANDARD.copy();

    Shop(String key) {
      super(key);
    }

    void renew(String note) {
      quote = STANDARD.copy();
      quote.note = note;
    }

    void raise(boolean clears) {
      quote.text();
      quote.price++;
      if (clears) {
        quote.first = 0;
        quote.prices = null;
      }
    }
  }

  static Shop shop(String key) {
    return Entity.find(Shop.class, key).orElseGet(() -> new Shop(key));
  }

  @Workflow
  public static String throughCopies() {
    return shop("a").quote.text() + shop("b").quote.copy().text() + shop("a").quote.text();
  }

  @Workflow
  public static String ofTheConstant() {
    return STANDARD.text() + STANDARD.copy().text();
  }

  @Workflow
  public static String renewed() {
    shop("a").renew("n");
    shop("b").renew("m");
    return shop("b").quote.text();
  }

  // > aborts
  @Workflow
  public static void undone() {
    shop("a").quote.text();
    shop("b").raise(true);
    throw new IllegalStateException("no");
  }

  @Workflow
  public static String raised() {
    shop("a").raise(false);
    shop("b").raise(true);
    return shop("a").quote.text() + shop("b").quote.text();
  }
}
