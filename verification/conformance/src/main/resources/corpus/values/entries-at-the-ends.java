/** The JDK copies the first and last entries of a reversed map, but not of a reversed entry set. */
public class Main extends Boxes {
  static class Ledger extends Entity {
    final LinkedHashMap<String, Integer> map = new LinkedHashMap<>();
    final List<SequencedSet<Map.Entry<String, Integer>>> views = viewsOf(map);

    Ledger(String key) {
      super(key);
    }

    String ends() {
      return endsOf(map, views);
    }
  }

  static List<SequencedSet<Map.Entry<String, Integer>>> viewsOf(LinkedHashMap<String, Integer> map) {
    return List.of(
        map.sequencedEntrySet(),
        map.sequencedEntrySet().reversed(),
        map.reversed().sequencedEntrySet(),
        map.reversed().sequencedEntrySet().reversed(),
        map.reversed().sequencedEntrySet().reversed().reversed(),
        map.reversed().reversed().sequencedEntrySet());
  }

  static String endsOf(SequencedMap<String, Integer> map, List<SequencedSet<Map.Entry<String, Integer>>> views) {
    StringBuilder text = new StringBuilder();
    for (var view : views) {
      map.put("a", 1);
      map.put("b", 2);
      var taken = List.of(view.getFirst(), view.getLast(), view.iterator().next());
      map.replaceAll((_, value) -> value * 10);
      text.append(taken);
      for (var removed : List.of(view.removeFirst(), view.removeLast())) {
        try {
          text.append(removed.setValue(0));
        } catch (UnsupportedOperationException e) {
          text.append("fixed");
        }
      }
    }
    return text.toString();
  }

  @Workflow
  public static String ofLinkedMap() {
    LinkedHashMap<String, Integer> map = new LinkedHashMap<>();
    return endsOf(map, viewsOf(map));
  }

  @Workflow
  public static String ofTreeMap() {
    TreeMap<String, Integer> map = new TreeMap<>();
    return endsOf(map, List.of(map.sequencedEntrySet(), map.sequencedEntrySet().reversed(), map.reversed().sequencedEntrySet()));
  }

  @Workflow
  public static String ofStoredViews() {
    return Entity.find(Ledger.class, "l").orElseGet(() -> new Ledger("l")).ends();
  }
}
