/** What a class inherits from AbstractList and its like also knows a bare object's copy. */
public class Main extends Boxes {
  static class Row extends AbstractList<Object> {
    final Object only;

    Row(Object only) {
      this.only = only;
    }

    @Override
    public Object get(int index) {
      return List.of(only).get(index);
    }

    @Override
    public int size() {
      return 1;
    }
  }

  static class Asking extends AbstractList<Object> {
    final List<Object> parts = new ArrayList<>();

    Asking(Object only) {
      parts.add(only);
    }

    @Override
    public Object get(int index) {
      return parts.get(index);
    }

    @Override
    public Object remove(int index) {
      return parts.remove(index);
    }

    @Override
    public int size() {
      return parts.size();
    }

    @Override
    public boolean contains(Object wanted) {
      return super.contains(wanted);
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }
  }

  static class Bag extends AbstractSet<Object> {
    final List<Object> parts = new ArrayList<>();

    Bag(Object only) {
      parts.add(only);
    }

    @Override
    public Iterator<Object> iterator() {
      return parts.iterator();
    }

    @Override
    public int size() {
      return parts.size();
    }
  }

  static class Table extends AbstractMap<Object, Object> {
    final Map<Object, Object> parts = new LinkedHashMap<>();

    Table(Object key, Object value) {
      parts.put(key, value);
    }

    @Override
    public Object put(Object key, Object value) {
      return parts.put(key, value);
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return parts.entrySet();
    }
  }

  /** It has remove(key, value) from the interface, with no skeleton class between. */
  static class Single implements Map<Object, Object> {
    final Map<Object, Object> parts = new HashMap<>();

    Single(Object value) {
      parts.put(1, value);
    }

    public int size() { return parts.size(); }
    public boolean isEmpty() { return parts.isEmpty(); }
    public boolean containsKey(Object key) { return parts.containsKey(key); }
    public boolean containsValue(Object value) { return parts.containsValue(value); }
    public Object get(Object key) { return parts.get(key); }
    public Object put(Object key, Object value) { return parts.put(key, value); }
    public Object remove(Object key) { return parts.remove(key); }
    public void putAll(Map<?, ?> all) { parts.putAll(all); }
    public void clear() { parts.clear(); }
    public Set<Object> keySet() { return parts.keySet(); }
    public Collection<Object> values() { return parts.values(); }
    public Set<Map.Entry<Object, Object>> entrySet() { return parts.entrySet(); }
  }

  /** Asks about each kind of bare object with its copy, and with another like it. */
  static String ask(BiFunction<Object, Object, Object> question) {
    List<Supplier<Object>> makers = List.of(() -> new int[] {1}, Object::new, IllegalStateException::new);
    String answers = "";
    for (Supplier<Object> maker : makers) {
      Object own = maker.get();
      answers += question.apply(own, a().echo(own)) + "," + question.apply(own, b().echo(maker.get())) + " ";
    }
    return answers;
  }

  @Workflow
  public static String compared() {
    return ask((x, y) -> List.of(
        new Row(x).equals(new Row(y)),
        new Row(x).equals(List.of(y, y)),
        new Row(x).equals("row"),
        new Asking(x).equals(List.of(y)),
        new Bag(x).equals(new Bag(y)),
        new Bag(x).equals(Set.of(y)),
        new Table("k", x).equals(Map.of("k", y)),
        new Table(x, null).equals(new Table(y, null))));
  }

  @Workflow
  public static String searchedInBulk() {
    return ask((x, y) -> List.of(
        new Row(x).containsAll(new Row(y)),
        new Asking(x).containsAll(new Bag(y)),
        new Asking(x).removeAll(new Row(y)),
        new Bag(x).removeAll(new Row(y)),
        new Bag(x).retainAll(new Bag(y)),
        new ArrayList<>(List.of(x)).retainAll(new Row(y))));
  }

  @Workflow
  public static String searched() {
    return ask((x, y) -> List.of(
        new Row(x).indexOf(y),
        new Row(x).lastIndexOf(y),
        new Row(x).contains(null),
        new Bag(x).remove(y),
        new Table(x, 1).getOrDefault(y, 0),
        new Table(1, x).containsValue(y),
        new Table(x, 1).remove(y) != null,
        new Table(1, x).remove(1, y),
                new Single(x).remove(1, y),
                new Single(x).replace(1, y, "z"),
        new Table(1, x).replace(1, y, "z")));
  }

  @Workflow
  public static List<Object> hashed() {
    int[] own = {1};
    return List.of(
        new HashSet<>(List.of(new Row(own))).contains(new Row(a().echo(own))),
        new HashSet<>(List.of(new Bag(own))).contains(new Bag(a().echo(own))),
        new HashSet<>(List.of(new Table(1, own))).contains(new Table(1, a().echo(own))));
  }

  // > shares
  @Workflow
  public static String searchOfTheJdksList() {
    return ask((x, y) -> new Asking(x).removeAll(List.of(y)));
  }

  // > shares
  @Workflow
  public static String comparedWithASingleton() {
    return ask((x, y) -> new Table(x, 1).equals(Collections.singletonMap(y, 1)));
  }
}
