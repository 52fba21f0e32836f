public class Main extends Boxes {
  enum Tier {
    LOW,
    MIDDLE,
    HIGH
  }

  record Key(String name, Tier tier, Box box) {}

  static class Maps extends Entity {
    final Map<String, Integer> hashed = new HashMap<>();
    final LinkedHashMap<String, Integer> linked = new LinkedHashMap<>();
    final LinkedHashMap<String, Integer> recent = new LinkedHashMap<>(4, 0.75f, true);
    final TreeMap<String, Integer> sorted = new TreeMap<>();
    final EnumMap<Tier, List<String>> tiers = new EnumMap<>(Tier.class);
    final Map<Key, Map<Integer, Set<String>>> nested = new HashMap<>();
    final Map<String, Integer> readOnly = Collections.unmodifiableMap(linked);
    Map<String, Integer> fixed = Map.of();

    Maps(String key) {
      super(key);
    }

    @Workflow
    public String churn(boolean fails) {
      for (Map<String, Integer> map : List.of(hashed, linked, recent, sorted)) {
        for (String key : List.of("m", "c", "x", "a", "k" + a().tick())) {
          map.merge(key, 1, Integer::sum);
        }
        map.remove("c");
        map.putIfAbsent("c", 0);
        map.get("m");
        map.replace("x", 9);
        map.keySet().remove("a");
        map.values().removeIf(n -> n == 2);
        map.entrySet().forEach(entry -> entry.setValue(entry.getValue() + 2));
        map.putAll(new TreeMap<>(Map.of("p", 1, "q", 2)));
        map.remove("p", 1);
        map.keySet().retainAll(new ArrayList<>(map.keySet()));
      }
      hashed.put(null, null);
      hashed.remove(null);
      linked.putFirst("q", 5);
      linked.pollLastEntry();
      linked.reversed().putFirst("z", 1);
      sorted.headMap("d").clear();
      sorted.descendingMap().pollFirstEntry();
      sorted.subMap("l", "r").put("n", 4);
      tiers.computeIfAbsent(Tier.values()[a().tick() % 3], _ -> new ArrayList<>()).add(b().name());
      nested
          .computeIfAbsent(new Key("k", Tier.LOW, a()), _ -> new TreeMap<>())
          .computeIfAbsent(1, _ -> new TreeSet<>())
          .add(c().name());
      fixed = Map.copyOf(sorted);
      c().failIf(fails);
      return show();
    }

    @Workflow
    public Integer readingReorders(String key, boolean fails) {
      Integer found = recent.get(key);
      a().failIf(fails);
      return found;
    }

    @Workflow
    public void clearThenFail() {
      List.of(hashed, linked, recent, sorted, tiers, nested).forEach(Map::clear);
      a().fail("cleared");
    }

    @Workflow
    public String show() {
      return new TreeMap<>(hashed)
          + ""
          + readOnly
          + recent
          + sorted
          + tiers
          + nested.get(new Key("k", Tier.LOW, c().next()))
          + fixed.equals(sorted)
          + sorted.floorKey("o")
          + ((Object) hashed instanceof SortedMap);
    }

    @Workflow
    public boolean aHashMapIsNotSequenced() {
      return hashed instanceof SequencedMap || hashed instanceof LinkedHashMap;
    }
  }

  @Workflow
  public static void open() {
    new Maps("m");
  }
  // > aborts Maps/m.churn [true]
  // > Maps/m.churn [false]
  // > aborts Maps/m.readingReorders ["m", true]
  // > Maps/m.show
  // > Maps/m.readingReorders ["m", false]
  // > aborts Maps/m.clearThenFail
  // > Maps/m.show
  // > aborts Maps/m.churn [true]
  // > Maps/m.churn [false]
  // > Maps/m.aHashMapIsNotSequenced
}
