package baton.compiler.library;

import baton.Entity;
import baton.IndexKeys;
import baton.Page;
import baton.abi.run.Indexes;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes the place of {@code baton.IndexStore}. Each group of an index is a B+ tree of {@link
 * IndexNode}s, whose root is named by a digest of the group's path. A group that was never written
 * has no root.
 */
public final class IndexTree {
  private IndexTree() {}

  public static Object get(String path, String key) {
    IndexNode root = rootOf(path);
    return root == null ? null : root.get(key, IndexNode.ANY_LEVEL);
  }

  public static boolean put(String path, String key, Object value, boolean replaces) {
    Indexes.checkPut(value);
    String name = Indexes.nameOf(path);
    IndexNode root = Entity.find(IndexNode.class, name).orElse(null);
    if (root != null) {
      return root.putFromRoot(path, key, value, replaces);
    }
    new IndexNode(name, path, 0, List.of(key), List.of(value));
    return true;
  }

  public static Page<Object> page(
      String path, String from, String before, boolean isReversed, int limit) {
    IndexSlice found = scan(path, new IndexScan(from, before, isReversed, limit, false));
    return new Page<>(found.values(), found.hasMore() ? IndexKeys.toCursor(found.lastKey()) : null);
  }

  public static List<Object> take(
      String path, String from, String before, boolean isReversed, int limit) {
    return scan(path, new IndexScan(from, before, isReversed, limit, true)).values();
  }

  /**
   * Leaves have no links, which a split would have to write, so each is found from the root. Once a
   * page is full, the scan goes on only to see whether anything follows.
   */
  private static IndexSlice scan(String path, IndexScan whole) {
    IndexNode root = rootOf(path);
    IndexSlice found = new IndexSlice(List.of(), null, false, null);
    for (IndexScan rest = whole; root != null && !rest.isOver() && !found.hasMore(); ) {
      IndexSlice leaf = root.scan(root.key(), rest, null, "", IndexNode.ANY_LEVEL);
      found = joined(found, leaf);
      rest = rest.after(leaf);
    }
    return found;
  }

  private static IndexSlice joined(IndexSlice first, IndexSlice second) {
    if (first.values().isEmpty()) {
      return second;
    }
    ArrayList<Object> values = new ArrayList<>(first.values());
    values.addAll(second.values());
    String lastKey = second.values().isEmpty() ? first.lastKey() : second.lastKey();
    return new IndexSlice(List.copyOf(values), lastKey, second.hasMore(), second.fence());
  }

  private static IndexNode rootOf(String path) {
    return Entity.find(IndexNode.class, Indexes.nameOf(path)).orElse(null);
  }
}
