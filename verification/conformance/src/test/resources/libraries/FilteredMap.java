import baton.*;
import com.google.common.collect.Maps;
import java.util.*;

/** An abort must be undone in the map, and not through a view that hides some of its entries. */
public class FilteredMap extends Entity {
  final Map<String, Integer> all = new TreeMap<>(Map.of("tea", 1, "rice", 0));
  final Map<String, Integer> inStock = Maps.filterValues(all, count -> count > 0);

  FilteredMap(String key) {
    super(key);
  }

  @Workflow
  public static void open() {
    new FilteredMap("m");
  }

  @Workflow
  public void fail() {
    inStock.put("salt", 4);
    inStock.remove("tea");
    throw new IllegalStateException("no");
  }

  @Workflow
  public String show() {
    return all + " " + inStock;
  }
}
