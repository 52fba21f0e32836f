/** What each collection looks like when a callback throws half way, looks at it, or adds to it. */
public class Main extends Boxes {
  static List<Collection<Integer>> collections() {
    List<Integer> base = List.of(4, 1, 3, 2);
    return List.of(
        new ArrayList<>(base),
        new LinkedList<>(base),
        new Vector<>(base),
        new ArrayDeque<>(base),
        new PriorityQueue<>(base),
        new LinkedHashSet<>(base),
        new TreeSet<>(base),
        new ArrayList<>(base).subList(0, 4),
        new TreeMap<>(Map.of(1, 4, 2, 1, 3, 3, 4, 2)).values());
  }

  static List<Collection<Integer>> failingFast() {
    List<Integer> base = List.of(4, 1, 3, 2);
    return List.of(
        new ArrayList<>(base),
        new LinkedList<>(base),
        new LinkedHashSet<>(base),
        new TreeSet<>(base));
  }

  static List<String> each(
      List<Collection<Integer>> collections, BiConsumer<Collection<Integer>, List<Object>> action) {
    List<String> seen = new ArrayList<>();
    for (Collection<Integer> collection : collections) {
      List<Object> trail = new ArrayList<>();
      try {
        action.accept(collection, trail);
      } catch (RuntimeException e) {
        trail.add(e.getClass().getSimpleName());
      }
      seen.add(new ArrayList<>(collection) + " " + trail);
    }
    return seen;
  }

  @Workflow
  public static List<String> removeIfThrows() {
    return each(
        collections(),
        (all, trail) ->
            all.removeIf(n -> trail.add(all.size()) && a().failIf(trail.size() == 3) > 0));
  }

  @Workflow
  public static List<String> sortThrows() {
    return each(
        collections(),
        (all, trail) ->
            ((List<Integer>) all)
                .sort((x, y) -> a().failIf(trail.add(x) && trail.size() == 4) * 0 + x - y));
  }

  @Workflow
  public static List<String> replaceAllThrows() {
    return each(
        collections(), (all, trail) -> ((List<Integer>) all).replaceAll(n -> a().failIf(n == 3)));
  }

  @Workflow
  public static List<String> removeIfAdds() {
    return each(
        failingFast(), (all, trail) -> all.removeIf(n -> trail.add(n) && n == 1 && !all.add(9)));
  }

  @Workflow
  public static List<String> forEachAddsAtTheEnd() {
    return each(
        failingFast(),
        (all, trail) ->
            all.forEach(
                n -> {
                  if (trail.add(a().pass(n)) && trail.size() == 4) {
                    all.add(9);
                  }
                }));
  }

  @Workflow
  public static List<String> forEachRemovesTheSecondLast() {
    return each(
        failingFast(),
        (all, trail) ->
            all.forEach(
                n -> {
                  if (trail.add(a().pass(n)) && trail.size() == 3) {
                    all.remove(n);
                  }
                }));
  }

  @Workflow
  public static List<String> streamAddsAtItsLastElement() {
    return each(
        failingFast(),
        (all, trail) ->
            all.stream()
                .limit(2)
                .forEach(
                    n -> {
                      if (trail.add(a().pass(n)) && trail.size() == 2) {
                        all.add(9);
                      }
                    }));
  }

  @Workflow
  public static List<String> streamAddsEarly() {
    return each(
        failingFast().subList(0, 3),
        (all, trail) ->
            all.stream()
                .forEach(
                    n -> {
                      if (trail.add(a().pass(n)) && trail.size() == 1) {
                        all.add(9);
                      }
                    }));
  }

  @Workflow
  public static List<String> mapsChangedByTheirOwnCallbacks() {
    List<String> seen = new ArrayList<>();
    for (int kind = 0; kind < 5; kind++) {
      for (Map<Integer, Integer> map :
          List.<Map<Integer, Integer>>of(new LinkedHashMap<>(), new TreeMap<>())) {
        map.put(1, 1);
        map.put(2, 2);
        try {
          switch (kind) {
            case 0 -> map.compute(1, (k, v) -> map.put(a().pass(3), 3));
            case 1 -> map.merge(1, 1, (v, w) -> map.remove(a().pass(2)));
            case 2 -> map.computeIfAbsent(5, k -> map.put(a().pass(1), 7));
            case 3 -> map.forEach((k, v) -> map.putIfAbsent(a().pass(k == 2 ? 9 : 1), 0));
            default -> map.replaceAll((k, v) -> a().failIf(k == 2));
          }
          seen.add("" + map);
        } catch (RuntimeException e) {
          seen.add(e.getClass().getSimpleName() + map);
        }
      }
    }
    return seen;
  }
}
