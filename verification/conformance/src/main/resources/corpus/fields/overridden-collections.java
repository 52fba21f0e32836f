/** The JDK's collections do some things through their own methods, which a subclass may override. */
public class Main extends Boxes {
  static class Trimming extends TreeMap<String, Integer> {
    Trimming(Map<String, Integer> entries) {
      super(entries);
    }

    @Override
    public Integer put(String key, Integer value) {
      return super.put(key.trim(), a().pass(value));
    }

    @Override
    public Integer get(Object key) {
      return super.get(((String) key).trim());
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    @Override
    public Integer remove(Object key) {
      return super.remove(((String) key).trim());
    }
  }

  static class Doubling extends EnumMap<DayOfWeek, Integer> {
    Doubling() {
      super(DayOfWeek.class);
    }

    @Override
    public Integer put(DayOfWeek day, Integer value) {
      return super.put(day, 2 * b().pass(value));
    }
  }

  static class Audited extends ArrayList<String> {
    String audit = "";

    @Override
    public String remove(int index) {
      audit += c().note("-" + index);
      return super.remove(index);
    }

    @Override
    public String set(int index, String element) {
      audit += "=" + index;
      return super.set(index, element);
    }

    @Override
    public void add(int index, String element) {
      audit += "+" + index;
      super.add(index, element);
    }
  }

  static class Forgiving extends LinkedList<Integer> {
    @Override
    public Integer removeFirst() {
      return Objects.requireNonNullElse(poll(), 0);
    }
  }

  static class Counting extends ArrayDeque<Integer> {
    int pollCount;

    @Override
    public Integer pollFirst() {
      pollCount++;
      return super.pollFirst();
    }
  }

  @Workflow
  public static String sortedMap() {
    Trimming map = new Trimming(Map.of(" a", 1));
    map.putAll(Map.of(" b", 2));
    map.putAll(Map.of(" c", 3));
    return "" + map + map.getOrDefault("a ", 0) + map.keySet().contains("b ")
        + map.remove("b ", 2) + map.keySet().remove("c ") + map;
  }

  @Workflow
  public static String enumMap() {
    Doubling map = new Doubling();
    map.putAll(Map.of(DayOfWeek.MONDAY, 1));
    map.merge(DayOfWeek.MONDAY, 1, Integer::sum);
    map.putIfAbsent(DayOfWeek.TUESDAY, 1);
    map.computeIfAbsent(DayOfWeek.FRIDAY, _ -> 5);
    map.replace(DayOfWeek.FRIDAY, 7);
    return "" + map;
  }

  @Workflow
  public static String list() {
    Audited list = new Audited();
    list.addAll(List.of("a", "b", "c"));
    list.removeLast();
    ListIterator<String> cursor = list.listIterator();
    cursor.next();
    cursor.set("x");
    cursor.add("y");
    cursor.next();
    cursor.remove();
    return list + list.audit;
  }

  @Workflow
  public static String deques() {
    Forgiving forgiving = new Forgiving();
    forgiving.add(1);
    Counting counting = new Counting();
    counting.addAll(List.of(1, 2, 3));
    return "" + forgiving.removeFirst() + forgiving.removeFirst()
        + counting.pop() + counting.remove() + counting.poll() + counting.pollCount;
  }
}
