/** An entity changes what it has shown, while a copy is still in use or has been stored. */
public class Main extends Boxes {
  static class Counted extends ArrayList<Integer> {
    int adds;
  }

  static class Item {
    int count;
  }

  static class Owner extends Entity {
    final List<Integer> list = new ArrayList<>();
    final Map<String, Integer> map = new HashMap<>(Map.of("k", 0));
    final Map<String, Integer> empty = new LinkedHashMap<>();
    final NavigableMap<String, Integer> tree = new TreeMap<>(Map.of("k", 0));
    final Set<Integer> set = new HashSet<>();
    final Queue<Integer> queue = new PriorityQueue<>();
    final Counted counted = new Counted();
    final Item item = new Item();
    Object kept;

    Owner(String key) {
      super(key);
    }

    void grow() {
      list.add(1);
      map.merge("k", 1, Integer::sum);
      empty.put("k", 1);
      tree.merge("k", 1, Integer::sum);
      set.add(set.size());
      queue.add(1);
    }

    void count() {
      counted.add(1);
      counted.adds++;
    }

    void bump() {
      item.count++;
    }

    void keep(Object thing) {
      kept = thing;
    }

    void keepInAnArray(Object thing) {
      kept = new Object[] {List.of(thing)};
    }

    boolean isList(Object thing) {
      return thing == list;
    }

    String show() {
      return kept instanceof Object[] array ? Arrays.toString(array) : "" + kept;
    }

    int keptCount() {
      return ((Item) kept).count;
    }

    @Workflow
    public void keepsALiveEntry() {
      kept = map.entrySet().iterator().next();
    }
  }

  static Owner owner(String key) {
    return Entity.find(Owner.class, key).orElseGet(() -> new Owner(key));
  }

  static String afterGrowing(Function<Owner, Supplier<?>> look) {
    Owner owner = owner(Request.id());
    Supplier<?> later = look.apply(owner);
    owner.grow();
    return "" + later.get();
  }

  @Workflow
  public static String use(String way) {
    return afterGrowing(
        owner ->
            switch (way) {
              case "list" -> owner.list::size;
              case "range" -> owner.list.subList(0, 0)::isEmpty;
              case "stream" -> owner.list.stream()::count;
              case "cursor" -> owner.list.iterator()::hasNext;
              case "values" -> owner.map.values()::toString;
              case "entry" -> owner.map.entrySet().iterator().next()::getValue;
              case "tree entry" -> owner.tree.entrySet().iterator().next()::toString;
              case "tree" -> owner.tree.headMap("z")::toString;
              case "set" -> owner.set::isEmpty;
              case "queue" -> owner.queue::peek;
              default -> held(way, owner, owner.list, owner.empty);
            });
  }

  static Supplier<?> held(String way, Owner owner, List<Integer> list, Map<String, Integer> empty) {
    return switch (way) {
      case "get" -> () -> empty.get("k");
      case "walk" -> () -> empty.keySet().iterator().hasNext();
      case "copy" -> () -> new ArrayList<>(list);
      case "same" -> () -> list == owner.list;
      case "passed" -> () -> owner.isList(list);
      default -> () -> a().echo(new IllegalStateException("" + a().echo(list)));
    };
  }

  // > shares Main.use ["list"]
  // > shares Main.use ["range"]
  // > shares Main.use ["stream"]
  // > shares Main.use ["cursor"]
  // > shares Main.use ["values"]
  // > shares Main.use ["entry"]
  // > shares Main.use ["tree entry"]
  // > shares Main.use ["tree"]
  // > shares Main.use ["set"]
  // > shares Main.use ["queue"]
  // > shares Main.use ["get"]
  // > shares Main.use ["walk"]
  // > shares Main.use ["copy"]
  // > shares Main.use ["same"]
  // > shares Main.use ["passed"]
  // > shares Main.use ["echoed"]

  @Workflow
  public static int fields(boolean ofASubclass) {
    Owner owner = owner(Request.id());
    Counted counted = owner.counted;
    Item item = owner.item;
    if (ofASubclass) {
      owner.count();
    } else {
      owner.bump();
    }
    return counted.adds + item.count;
  }

  // > shares Main.fields [true]
  // > shares Main.fields [false]

  /** Others show things before and after, so that the pin has several workers to go to. */
  @Workflow
  public static void store(String from, String to, String way) {
    int sizes = owner("before").list.size();
    Owner owner = owner(from);
    switch (way) {
      case "list" -> owner(to).keep(owner.list);
      case "set" -> owner(to).keep(owner.set);
      case "view" -> owner(to).keep(owner.map.values());
      case "array" -> owner(to).keepInAnArray(owner.tree);
      default -> owner(to).keep(owner.item);
    }
    a().add(sizes + owner("after").list.size());
  }

  @Workflow
  public static String change(String from, String to) {
    owner(from).grow();
    return owner(to).show();
  }

  @Workflow
  public static String storeAndChange(String from, String to) {
    store(from, to, "list");
    return change(from, to);
  }

  @Workflow
  public static int changeTheItem(String from, String to) {
    owner(from).bump();
    return owner(to).keptCount();
  }

  // > Main.store ["p", "q", "list"]
  // > shares Main.change ["p", "q"]
  // > Main.store ["r", "q", "set"]
  // > shares Main.change ["r", "q"]
  // > Main.store ["s", "q", "view"]
  // > shares Main.change ["s", "q"]
  // > Main.store ["t", "q", "array"]
  // > shares Main.change ["t", "q"]
  // > Main.store ["u", "u", "list"]
  // > shares Main.change ["u", "u"]
  // > Main.store ["v", "w", "item"]
  // > shares Main.changeTheItem ["v", "w"]
  // > shares Main.storeAndChange ["x", "y"]
  // > Main.change ["before", "after"]
  // > Main.change ["after", "before"]
  // > shares Owner/q.keepsALiveEntry
  // > shares Owner/q.keepsALiveEntry
}
