/** An entity may show what it holds, and go on changing it, wherever nobody could tell. */
public class Main extends Boxes {
  static class Item {
    final String name;
    int count;

    Item(String name) {
      this.name = name;
    }
  }

  record Line(String name, int count) {}

  static class Cart extends Entity {
    final List<Line> lines = new ArrayList<>();
    final List<Item> items = new LinkedList<>();
    final Set<Item> marked = new HashSet<>();
    final Map<String, Integer> counts = new LinkedHashMap<>();
    final TreeMap<String, Integer> sorted = new TreeMap<>();
    final Set<Cart> friends = new LinkedHashSet<>();
    final Deque<String> recent = new ArrayDeque<>();
    final int[] totals = new int[2];

    Cart(String key) {
      super(key);
    }

    List<Line> lines() {
      return lines;
    }

    List<Item> items() {
      return Collections.unmodifiableList(items);
    }

    Map<String, Integer> counts() {
      return counts;
    }

    List<Map.Entry<String, Integer>> entries() {
      return new ArrayList<>(counts.entrySet());
    }

    Set<Cart> friends() {
      return friends;
    }

    int[] totals() {
      return totals;
    }

    Item first() {
      return items.getFirst();
    }

    boolean isMarked(Item item) {
      return marked.contains(item);
    }

    void markFirst() {
      marked.add(first());
    }

    void befriend(Cart other) {
      friends.add(other);
    }

    void note(String name) {
      lines.add(new Line(name, lines.size()));
      items.add(new Item(name));
      counts.merge(name, 1, Integer::sum);
      sorted.merge(name, 1, Integer::sum);
      recent.push(name);
    }

    @Workflow
    public String add(String name) {
      note(name);
      items.forEach(item -> item.count++);
      totals[0]++;
      return lines + "" + counts + sorted + recent + marked.contains(first()) + first().count;
    }

    void empty() {
      lines.clear();
    }

    @Workflow
    public int passesItsListAndGoesOn() {
      int size = ((List<?>) a().echo(Optional.of(lines).get())).size();
      note("after");
      return size + lines.size();
    }
  }

  static class Order extends Entity {
    final List<?> kept;

    Order(String key, List<?> kept) {
      super(key);
      this.kept = kept;
    }
  }

  static Cart cart(String key) {
    return Entity.get(Cart.class, key);
  }

  @Workflow
  public static void open() {
    for (String key : List.of("c", "d", "e")) {
      new Cart(key).note(key);
    }
  }

  @Workflow
  public static String looks() {
    Cart cart = cart("c");
    return "" + cart.lines() + cart.items().size() + cart.counts() + cart.totals()[0]
        + cart.sorted + cart.recent + cart.entries() + cart.first().count;
  }

  // > Cart/c.add ["c"]

  @Workflow
  public static String looksThenChanges() {
    Cart cart = cart("c");
    String before = "" + cart.lines() + cart.items().size() + cart.counts() + cart.sorted + cart.recent;
    cart.note("c");
    return before + cart.lines() + cart.items().size() + cart.counts() + cart.sorted + cart.recent;
  }

  @Workflow
  public static String checksOut() {
    Cart cart = cart("c");
    int total = 0;
    for (Line line : cart.lines()) {
      total += a().add(line.count());
    }
    Order order = new Order(Request.id(), List.copyOf(cart.lines()));
    cart.empty();
    return total + "" + order.kept + cart.lines();
  }

  // > Cart/c.add ["x"]
  // > Cart/c.passesItsListAndGoesOn

  @Workflow
  public static String identitySurvives() {
    Cart cart = cart("c");
    Item first = cart.first();
    boolean wasMarked = cart.isMarked(first);
    a().tick();
    cart.markFirst();
    return "" + wasMarked + (first == cart.items().getFirst()) + cart.isMarked(first)
        + (cart.lines() == cart.lines()) + (cart.lines() == cart("d").lines());
  }

  // > Cart/c.add ["y"]

  @Workflow
  public static int friendsOfFriends() {
    cart("c").befriend(cart("d"));
    cart("d").befriend(cart("e"));
    int count = 0;
    for (Cart friend : cart("c").friends()) {
      for (Cart distant : friend.friends()) {
        count += distant.friends().size() + 1;
        distant.befriend(distant);
      }
    }
    return count;
  }

  /** The items are now shared for good, but the lists that they came from are not. */
  @Workflow
  public static int storesOnlyTheElements() {
    List<Item> both = new ArrayList<>(cart("d").items());
    both.addAll(cart("e").items());
    return new Order(Request.id(), both).kept.size();
  }

  @Workflow
  public static int theListsStillGrow() {
    cart("d").note("more");
    cart("e").note("more");
    return cart("d").items().size();
  }

  // > aborts
  @Workflow
  public static void storesAndAborts() {
    new Order(Request.id(), cart("c").lines());
    a().fail("undone");
  }

  // > Cart/c.add ["z"]
}
