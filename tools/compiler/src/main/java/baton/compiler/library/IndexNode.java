package baton.compiler.library;

import baton.Deletable;
import baton.Entity;
import baton.abi.run.Indexes;
import baton.abi.run.TimersAndEffects;
import java.util.ArrayList;
import java.util.List;

/**
 * One node of an {@link IndexTree}. A leaf holds keys and values. Any other node holds the names of
 * its children, each with a <em>fence</em>: a prefix of the child's lowest key, which is above all
 * keys of the child before. The first child's is never read. Only a split or the removal of a
 * lowest key writes a parent, and nodes are never merged. {@code HiddenIndex} reads these fields by
 * name.
 *
 * <p>A descent is a chain of tail calls, so it takes one hop for each level. A trial run may meet
 * any node in the place of another, so a descent counts levels, and never waits to meet a leaf:
 * {@code atMost} is the highest level that the node can really have.
 */
public final class IndexNode extends Entity implements Deletable {
  static final int ANY_LEVEL = Integer.MAX_VALUE;

  private static final int MAX_KEYS = 128;

  /** Keys that rise never come back to a node, so it is left fuller than half if they split it. */
  private static final int KEPT_BEHIND_RISING_KEYS = MAX_KEYS * 7 / 8;

  private final ArrayList<String> keys;
  private final ArrayList<Object> values;

  /** Null except in a root that has entries, so that an emptied group leaves only a digest. */
  private String path;

  /** Zero in a leaf. */
  private int level;

  private long namesGiven;

  IndexNode(String name, String path, int level, List<String> keys, List<Object> values) {
    super(name);
    this.path = path;
    this.level = level;
    this.keys = new ArrayList<>(keys);
    this.values = new ArrayList<>(values);
  }

  Object get(String key, int atMost) {
    int height = Math.min(level, atMost);
    if (height > 0) {
      return childAt(childIndex(key, false)).get(key, height - 1);
    }
    int at = countBelow(key);
    return holds(at, key) ? values.get(at) : null;
  }

  boolean putFromRoot(String groupPath, String key, Object value, boolean replaces) {
    if (path == null) {
      path = groupPath;
    }
    return put(key(), 0, key, value, replaces, ANY_LEVEL);
  }

  /** Puts the entry into the node of the target level that covers its key. */
  boolean put(String root, int target, String key, Object value, boolean replaces, int atMost) {
    int height = Math.min(level, atMost);
    if (height > target) {
      return childAt(childIndex(key, false)).put(root, target, key, value, replaces, height - 1);
    }
    int at = countBelow(key);
    if (holds(at, key)) {
      if (replaces) {
        values.set(at, value);
      }
      return replaces;
    }
    keys.add(at, key);
    values.add(at, value);
    if (keys.size() > MAX_KEYS) {
      split(root, target, at == MAX_KEYS ? KEPT_BEHIND_RISING_KEYS : MAX_KEYS / 2);
    }
    return true;
  }

  /**
   * Reads the first leaf of the range. The fence is where this node ends for the scan, or null.
   *
   * @param lowerFence a prefix of this node's lowest key
   */
  IndexSlice scan(String root, IndexScan scan, String fence, String lowerFence, int atMost) {
    int height = Math.min(level, atMost);
    if (height == 0) {
      return read(root, scan, fence, lowerFence);
    }
    int at = childIndex(scan.isReversed() ? scan.before() : scan.from(), scan.isReversed());
    int edge = scan.isReversed() ? at : at + 1;
    String nearer = edge == 0 || edge >= keys.size() ? fence : keys.get(edge);
    return childAt(at).scan(root, scan, nearer, at == 0 ? lowerFence : keys.get(at), height - 1);
  }

  private IndexSlice read(String root, IndexScan scan, String fence, String lowerFence) {
    int start = countBelow(scan.from());
    int end = countBelow(scan.before());
    int count = Math.min(scan.limit(), end - start);
    if (count <= 0) {
      return new IndexSlice(List.of(), null, end > start, fence);
    }
    int low = scan.isReversed() ? end - count : start;
    int last = scan.isReversed() ? low : low + count - 1;
    ArrayList<Object> found = new ArrayList<>(count);
    for (int left = count - 1; left >= 0; left--) {
      found.add(values.get(scan.isReversed() ? last + left : last - left));
    }
    IndexSlice slice =
        new IndexSlice(List.copyOf(found), keys.get(last), count < end - start, fence);
    if (scan.removes()) {
      boolean losesItsFence =
          low == 0
              && !lowerFence.isEmpty()
              && (count == keys.size() || !keys.get(count).startsWith(lowerFence));
      remove(root, 0, low, low + count, slice.lastKey());
      if (losesItsFence) {
        named(root).renewFences(slice.lastKey(), ANY_LEVEL);
      }
    }
    return slice;
  }

  /**
   * Takes each fence on the way to a removed key from a key that remains. Otherwise the fence would
   * keep a part of the removed one, or all of it, where no purge could reach.
   */
  void renewFences(String removedKey, int atMost) {
    int height = Math.min(level, atMost);
    if (height == 0) {
      return;
    }
    int at = childIndex(removedKey, false);
    if (at > 0) {
      renewFence(at, height);
    }
    if (height > 1) {
      childAt(at).renewFences(removedKey, height - 1);
    }
  }

  /**
   * Does so for every fence of this node, and returns whether any changed. A purge calls it, since
   * the code of 0.3.0 renewed none.
   */
  boolean renewAllFences() {
    int height = level;
    boolean hasChanged = height > 0 && !keys.get(0).isEmpty();
    if (hasChanged) {
      keys.set(0, "");
    }
    for (int at = 1; height > 0 && at < keys.size(); at++) {
      hasChanged |= renewFence(at, height);
    }
    return hasChanged;
  }

  private boolean renewFence(int at, int height) {
    String lowest = childAt(at).lowestKey(height - 1);
    boolean isStale = !lowest.startsWith(keys.get(at));
    if (isStale) {
      keys.set(at, shortestAbove(keys.get(at), lowest));
    }
    return isStale;
  }

  String lowestKey(int atMost) {
    int height = Math.min(level, atMost);
    return height == 0 ? keys.get(0) : childAt(0).lowestKey(height - 1);
  }

  /** Takes the child that covers the key out of the node of the target level. */
  void removeChild(String root, int target, String key, int atMost) {
    int height = Math.min(level, atMost);
    int at = childIndex(key, false);
    if (height > target) {
      childAt(at).removeChild(root, target, key, height - 1);
    } else if (at < keys.size()) {
      remove(root, target, at, at + 1, key);
    }
  }

  /** An emptied root stays, since a request may not create a key that it has deleted. */
  private void remove(String root, int ownLevel, int start, int end, String coveredKey) {
    cut(start, end);
    if (!keys.isEmpty()) {
      if (ownLevel > 0 && start == 0) {
        keys.set(0, "");
      }
    } else if (key().equals(root)) {
      level = 0;
      path = null;
    } else {
      named(root).removeChild(root, ownLevel + 1, coveredKey, ANY_LEVEL);
      delete();
    }
  }

  /** The root keeps its name, so it gives both of its parts away. */
  private void split(String root, int ownLevel, int kept) {
    String fence = level > 0 ? keys.get(kept) : shortestAbove(keys.get(kept - 1), keys.get(kept));
    String upper = moveOutFrom(kept);
    if (key().equals(root)) {
      String lower = moveOutFrom(0);
      keys.add("");
      values.add(lower);
      keys.add(fence);
      values.add(upper);
      level++;
    } else {
      named(root).put(root, ownLevel + 1, fence, upper, true, ANY_LEVEL);
    }
  }

  /**
   * The shortest prefix of the upper key that is above the lower, since it seldom needs renewal.
   */
  private static String shortestAbove(String lower, String upper) {
    int common = 0;
    while (common < lower.length()
        && common + 1 < upper.length()
        && lower.charAt(common) == upper.charAt(common)) {
      common++;
    }
    return upper.substring(0, Math.min(common + 1, upper.length()));
  }

  /** A name comes from this node alone, so it needs no shared counter, and is never used again. */
  private String moveOutFrom(int start) {
    String name = Indexes.nameOf("#" + key() + namesGiven++);
    if (level > 0) {
      keys.set(start, "");
    }
    List<String> movedKeys = List.copyOf(keys.subList(start, keys.size()));
    List<Object> movedValues = List.copyOf(values.subList(start, values.size()));
    cut(start, keys.size());
    new IndexNode(name, null, level, movedKeys, movedValues);
    return name;
  }

  private void cut(int start, int end) {
    keys.subList(start, end).clear();
    values.subList(start, end).clear();
  }

  /** The child that covers the key, or else what lies just below the key. */
  private int childIndex(String key, boolean isJustBelow) {
    int at = countBelow(key);
    return !isJustBelow && holds(at, key) ? at : Math.max(0, at - 1);
  }

  private IndexNode childAt(int index) {
    return named((String) values.get(index));
  }

  /** The node is known to exist. {@code Entity.get} would go there and back to make sure. */
  private static IndexNode named(String name) {
    return (IndexNode) Indexes.referenceTo(IndexNode.class, name);
  }

  private boolean holds(int index, String key) {
    return index < keys.size() && keys.get(index).equals(key);
  }

  private int countBelow(String key) {
    int low = 0;
    int high = keys.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keys.get(middle).compareTo(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public void delete() {
    TimersAndEffects.delete();
  }
}
