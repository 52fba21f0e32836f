/** Filling a cache is no change to a read, freezes nothing, and never forgets a first value. */
public class Main extends Boxes {
  static class Basket {
    private final List<Integer> prices = new ArrayList<>();
    private transient List<Integer> view;
    private transient Integer total;
    private transient Integer firstCount;
    private int discount;
    private transient Integer firstDiscount;

    void add(int price) {
      prices.add(price);
      total = null;
    }

    List<Integer> view() {
      if (view == null) {
        view = Collections.unmodifiableList(prices);
      }
      return view;
    }

    Integer total() {
      if (total == null) {
        total = prices.stream().mapToInt(price -> price).sum();
      }
      return total;
    }

    Integer firstCount() {
      if (firstCount == null) {
        firstCount = prices.size();
      }
      return firstCount;
    }

    Integer firstDiscount() {
      if (firstDiscount == null) {
        firstDiscount = discount;
      }
      return firstDiscount;
    }
  }

  static class Store extends Entity {
    final Map<String, Integer> stock = Collections.synchronizedMap(new TreeMap<>());
    final Basket basket = new Basket();

    Store(String key) {
      super(key);
    }

    int add() {
      stock.merge("tea", 1, Integer::sum);
      basket.add(5);
      basket.discount++;
      return count() + basket.view().size() + basket.total();
    }

    int count() {
      int count = 0;
      for (int each : stock.values()) {
        count += each;
      }
      return count;
    }

    int firsts() {
      return 100 * basket.firstCount() + basket.firstDiscount();
    }
  }

  static class Name {
    public String text;
    private transient String shouted;

    String shouted() {
      if (shouted == null) {
        shouted = text + "!";
      }
      return shouted;
    }
  }

  // > Main.shout [{"text": "tea"}]
  @Workflow
  public static String shout(Name name) {
    return name.shouted();
  }

  static Store store(String key) {
    return Entity.find(Store.class, key).orElseGet(() -> new Store(key));
  }

  @Workflow
  public static void open(String key) {
    store(key);
  }

  @Workflow
  public static int add(String key) {
    return store(key).add();
  }

  @Workflow
  public static int lookThenAdd(String key, boolean fails) {
    Store store = store(key);
    return (store.stock.containsKey("milk") ? 0 : store.add()) + a().failIf(fails);
  }

  // > Main.lookThenAdd ["s", false]
  // > Main.add ["s"]
  // > Main.open ["t"]
  // > aborts Main.lookThenAdd ["t", true]
  // > Main.add ["t"]

  @Workflow(readOnly = true)
  public static int count(String key) {
    return store(key).count();
  }

  // > Main.open ["u"]
  // > Main.count ["u"]
  // > Main.add ["u"]

  @Workflow
  public static int throughACopy(String key, String cache) {
    Basket basket = store(key).basket;
    return switch (cache) {
      case "view" -> basket.view().size();
      case "total" -> basket.total();
      case "count" -> basket.firstCount();
      default -> basket.firstDiscount();
    };
  }

  @Workflow
  public static int firsts(String key) {
    return store(key).firsts();
  }

  // > Main.throughACopy ["v", "view"]
  // > Main.throughACopy ["v", "total"]
  // > Main.throughACopy ["v", "count"]
  // > Main.throughACopy ["v", "discount"]
  // > Main.add ["v"]
  // > Main.firsts ["v"]
  // > Main.throughACopy ["v", "count"]
}
