import baton.*;
import com.google.common.collect.*;
import java.util.*;

/** Guava caches its views, which must work on a getter's copy of a collection that changes. */
public class CachesOfGuava {
  static class Line {
    int count;

    @Override
    public String toString() {
      return "line " + count;
    }
  }

  static class Stock {
    final Multimap<String, Integer> byName = ArrayListMultimap.create();
    private transient Integer firstCount;

    Integer firstCount() {
      if (firstCount == null) {
        firstCount = byName.size();
      }
      return firstCount;
    }
  }

  public static class Store extends Entity {
    final Stock stock = new Stock();
    final Multimap<String, Integer> linked = LinkedHashMultimap.create();
    final Multimap<String, Integer> sorted = TreeMultimap.create();
    final Multiset<String> counts = LinkedHashMultiset.create();
    final Multiset<String> sortedCounts = TreeMultiset.create();
    final BiMap<String, Integer> codes = HashBiMap.create();
    final Table<String, String, Integer> table = HashBasedTable.create();
    final RangeSet<Integer> ranges = TreeRangeSet.create();
    final Line line = new Line();
    ImmutableSet<String> names = ImmutableSet.of("a", "b", "c");
    ImmutableMap<String, Line> lines = ImmutableMap.of("a", line, "b", line);
    ImmutableSortedMap<String, Integer> prices = ImmutableSortedMap.of("a", 1, "b", 2);
    ImmutableListMultimap<String, Integer> fixed = ImmutableListMultimap.of("a", 1, "a", 2, "b", 3);
    ImmutableMultiset<String> bag = ImmutableMultiset.of("a", "a", "b");

    Store(String key) {
      super(key);
    }

    @Workflow
    public int change() {
      int n = ++line.count;
      stock.byName.get("tea").add(n);
      linked.put("tea", n);
      sorted.put("tea", n);
      counts.add("tea");
      sortedCounts.add("tea");
      codes.put("tea" + n, n);
      table.put("tea", "cup", n);
      ranges.add(Range.closed(n, n + 1));
      names = ImmutableSet.<String>builder().addAll(names).add("n" + n).build();
      lines = ImmutableMap.<String, Line>builder().putAll(lines).put("n" + n, line).build();
      return stock.firstCount();
    }
  }

  @Workflow
  public static void open() {
    new Store("s");
  }

  @Workflow
  public static int firstCount(Store store) {
    return store.stock.firstCount();
  }

  @Workflow
  public static List<String> views(Store store) {
    List<Object> views = new ArrayList<>();
    for (Multimap<String, Integer> each :
        List.of(store.stock.byName, store.linked, store.sorted, store.fixed)) {
      views.addAll(
          List.of(each.keySet(), each.values(), each.entries(), each.asMap()));
    }
    for (Multiset<String> each : List.of(store.counts, store.sortedCounts, store.bag)) {
      views.addAll(List.of(each.elementSet(), each.entrySet()));
    }
    for (Map<String, ?> each : List.of(store.lines, store.prices)) {
      views.addAll(List.of(each.keySet(), each.values(), each.entrySet()));
    }
    Table<String, String, Integer> table = store.table;
    views.addAll(List.of(table.rowMap(), table.cellSet()));
    views.addAll(List.of(store.codes.inverse(), store.fixed.inverse()));
    views.addAll(List.of(store.ranges.asRanges(), table.rowKeySet()));
    views.addAll(List.of(store.names.asList(), store.bag.asList()));
    return views.stream().map(Object::toString).toList();
  }
}
