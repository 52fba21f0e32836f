package baton.testkit.state;

import baton.Entity;
import baton.IndexKeys;
import baton.steps.calls.HiddenIndex;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The entries of indexes as canonical text, under names such as {@code index ordersByBuyer/ann}. No
 * entity has such a name, since a class's has no blank.
 */
public final class IndexText {
  private static final String PREFIX = "index ";

  private final Map<String, HiddenIndex> unvisited = new HashMap<>();

  private IndexText() {}

  /** Whether that name in a testkit's state is an index's, and not an entity's. */
  public static boolean isName(String name) {
    return name.startsWith(PREFIX);
  }

  /**
   * The groups and their keys are encoded. Groups that read alike, as 1 and "1" do, share a name.
   */
  public static Map<String, String> of(Map<String, SortedMap<String, Object>> groups) {
    Map<String, String> state = new TreeMap<>();
    new TreeMap<>(groups)
        .forEach(
            (path, entries) ->
                state.merge(PREFIX + IndexKeys.textOf(path), textOf(entries), String::concat));
    return state;
  }

  private static String textOf(SortedMap<String, Object> entries) {
    return entries.entrySet().stream()
        .map(entry -> IndexKeys.textOf(entry.getKey()) + ": " + StateText.ofValue(entry.getValue()))
        .collect(Collectors.joining("; ", "{", "}"));
  }

  /**
   * The same for all the nodes of a compiled application.
   *
   * @throws AssertionError unless they form sound trees, and none is left over
   */
  public static Map<String, String> ofNodes(Collection<Entity> nodes) {
    IndexText trees = new IndexText();
    nodes.forEach(node -> trees.unvisited.put(node.key(), HiddenIndex.of(node)));
    Map<String, SortedMap<String, Object>> groups = new TreeMap<>();
    Map.copyOf(trees.unvisited)
        .forEach(
            (name, node) -> {
              if (node.path() != null) {
                groups.put(node.path(), new TreeMap<>());
                trees.collect(name, node.level(), "", IndexKeys.END, groups.get(node.path()));
              }
            });
    trees.unvisited.forEach(
        (name, node) -> require(node.keys().isEmpty(), name, "belongs to no tree"));
    return of(groups);
  }

  private void collect(
      String name, int level, String from, String before, SortedMap<String, Object> entries) {
    HiddenIndex node = unvisited.remove(name);
    require(node != null, name, "is missing, or has two parents");
    require(node.level() == level && !node.keys().isEmpty(), name, "is empty, or at a wrong level");
    List<String> keys = node.keys();
    require(level > 0 || keys.getFirst().startsWith(from), name, "is fenced by a removed key");
    for (int at = 0; at < keys.size(); at++) {
      String low = level > 0 && at == 0 ? from : keys.get(at);
      String high = at + 1 < keys.size() ? keys.get(at + 1) : before;
      require(from.compareTo(low) <= 0 && low.compareTo(high) < 0, name, "is out of order");
      if (level == 0) {
        entries.put(low, node.values().get(at));
      } else {
        collect((String) node.values().get(at), level - 1, low, high, entries);
      }
    }
  }

  private static void require(boolean holds, String name, String otherwise) {
    if (!holds) {
      throw new AssertionError("the node " + name + " of an index " + otherwise);
    }
  }
}
