import static java.util.stream.Collectors.partitioningBy;

/** An entry shows what its map has now, or else the request aborts. */
public class Main extends Boxes {
  static class Prices extends Entity {
    Map<String, Integer> cents = new TreeMap<>(Map.of("milk", 5, "tea", 1));
    Map.Entry<?, ?> kept;

    Prices(String key) {
      super(key);
    }

    @Workflow
    public void set(String name, int price) {
      cents.put(name, price);
    }

    Map.Entry<String, Integer> lastOf(Prices other) {
      return last(other.cents);
    }

    Map.Entry<String, Integer> viewed() {
      return last(Collections.unmodifiableMap(cents));
    }

    void keep(Map.Entry<?, ?> entry) {
      kept = entry;
    }

    void keepFixed() {
      kept = last(Map.of("tea", 1));
      kept = last(Collections.unmodifiableMap(Map.of("tea", 1)));
      kept = last(Collections.unmodifiableMap(new java.util.concurrent.ConcurrentHashMap<>(cents)));
      kept = last(cents.values().stream().collect(partitioningBy(price -> price > 1)));
    }

    void replace(Map<String, Integer> given) {
      cents = Stream.ofNullable(given).findFirst().orElse(null); // The compiler cannot follow it.
    }

    Map<String, Integer> release() {
      Map<String, Integer> all = cents;
      cents = null;
      return all;
    }

    void takeFrom(Prices other) {
      cents = other.release();
    }

    @Workflow
    public String kept() {
      return "" + kept;
    }

    @Workflow
    @SuppressWarnings("unchecked")
    public void change() {
      ((Map.Entry<?, Integer>) kept).setValue(7);
    }
  }

  static <K, V> Map.Entry<K, V> last(Map<K, V> map) {
    return map.entrySet().stream().reduce((_, next) -> next).orElseThrow();
  }

  static Prices prices() {
    return new Prices("p" + a().tick());
  }

  @Workflow
  public static List<Object> throughViews() {
    TreeMap<String, Integer> cents = new TreeMap<>(Map.of("milk", 5, "tea", 1));
    List<Object> seen = new ArrayList<>();
    for (Map<String, Integer> view :
        List.of(
            Collections.unmodifiableMap(cents),
            Collections.unmodifiableSortedMap(cents),
            Collections.unmodifiableNavigableMap(cents).descendingMap(),
            Collections.unmodifiableSequencedMap(cents).reversed(),
            Collections.unmodifiableMap(Collections.synchronizedMap(cents)))) {
      for (Map.Entry<String, Integer> entry : view.entrySet()) {
        cents.put(entry.getKey(), entry.getValue() * 2);
        Map.Entry<String, Integer> fixed = Map.entry(entry.getKey(), cents.get(entry.getKey()));
        seen.add(entry + " " + entry.equals(fixed) + fixed.equals(entry) + entry.hashCode());
      }
      seen.add(last(view));
    }
    return seen;
  }

  @Workflow
  public static int loopThenPut() {
    Prices prices = prices();
    int total = 0;
    for (Map.Entry<String, Integer> entry : prices.cents.entrySet()) {
      total += b().echo(entry).getValue();
    }
    total += prices.viewed().getValue();
    prices.set("tea", total);
    return prices.viewed().getValue();
  }

  @Workflow
  public static int putOfAnotherKey() {
    Prices prices = prices();
    Map.Entry<String, Integer> entry = prices().lastOf(prices);
    prices.set("milk", 2);
    return entry.getValue();
  }

  @Workflow
  public static int readAfterAPut(boolean isViewed) {
    Prices prices = prices();
    Map.Entry<String, Integer> entry = isViewed ? prices.viewed() : prices().lastOf(prices);
    prices.set("tea", 2);
    return entry.getValue();
  }

  // > shares Main.readAfterAPut [false]
  // > shares Main.readAfterAPut [true]

  @Workflow
  public static void fixedEntriesAreStored() {
    prices().keepFixed();
  }

  @Workflow
  public static void store(String how) {
    Prices owner = new Prices(how);
    Map.Entry<String, Integer> entry = last(owner.cents);
    new Prices(how + "-keeper").keep(how.equals("fixed") ? Map.entry("tea", entry.getValue()) : entry);
    switch (how) {
      case "dropped" -> owner.replace(null);
      case "moved" -> new Prices("heir").takeFrom(owner);
      case "another" -> {
        prices().replace(prices().cents);
        owner.replace(null);
      }
      default -> {}
    }
  }

  // > Main.store ["live"]
  // > Prices/live.set ["milk", 2]
  // > shares Prices/live.set ["tea", 2]
  // > Prices/live-keeper.kept []
  // > Main.store ["fixed"]
  // > Prices/fixed.set ["tea", 2]
  // > Prices/fixed-keeper.kept []
  // > Main.store ["dropped"]
  // > Prices/dropped-keeper.change []
  // > Main.store ["another"]
  // > Prices/another-keeper.change []
  // > Main.store ["moved"]
  // > shares Prices/moved-keeper.change []
  // > shares Prices/heir.set ["tea", 2]
  // > Prices/moved-keeper.kept []

  @Workflow
  public static void share(String key) {
    new Prices(key + " too").replace(new Prices(key).cents);
  }

  @Workflow
  public static void storeAndDrop(Prices owner) {
    new Prices("last-keeper").keep(last(owner.cents));
    owner.replace(null);
  }

  // > Main.share ["pinned"]
  // > Main.storeAndDrop ["pinned"]
  // > shares Prices/last-keeper.change []

  enum Size {
    SMALL
  }

  @Workflow
  public static String anEnumMapPutsCopiesIntoAnArray() {
    Map<Size, Integer> stock = new EnumMap<>(Map.of(Size.SMALL, 1));
    Map<Size, Integer> view = Collections.unmodifiableMap(stock);
    List<Object> before =
        List.of(
            new ArrayList<>(stock.entrySet()),
            List.copyOf(view.entrySet()),
            view.entrySet().toArray(new Object[2])[0],
            view.entrySet().iterator().next());
    stock.put(Size.SMALL, 2);
    return "" + before;
  }

  static final Map<String, Integer> TARIFF =
      Collections.unmodifiableMap(new TreeMap<>(Map.of("tea", 1)));

  static class Till extends Entity {
    final Object cheapest = Collections.min(TARIFF.entrySet(), Map.Entry.comparingByValue());

    Till(String key) {
      super(key);
    }
  }

  @Workflow
  public static String anEntryOfAConstantViewMayBeStored() {
    return "" + new Till("t" + a().tick()).cheapest;
  }
}
