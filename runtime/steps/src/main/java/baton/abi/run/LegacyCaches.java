package baton.abi.run;

import baton.abi.journal.Leaves;
import baton.abi.journal.MarkWord;
import baton.abi.values.Context;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/**
 * The methods of {@link FieldCaches} that only a {@linkplain Context#isLegacy legacy} jar calls. It
 * drops what a copy caches, and aborts a request that may leave a cache stale. A replay must abort
 * the same requests as the logged run.
 */
abstract class LegacyCaches {
  private static final Set<String> PLAIN_MAPS =
      Set.of(
          "baton.abi.util.HashMap",
          "baton.abi.util.LinkedHashMap",
          "baton.abi.util.TreeMap",
          "baton.abi.util.EnumMap",
          "baton.library.ConcurrentHashMap",
          "baton.library.ConcurrentSkipListMap");

  /**
   * Whether to skip the write. If the entity has changed a part of the owner since passing it, the
   * result may hold that part, and so must not be frozen. The write then goes ahead, and ends the
   * owner's borrow too.
   */
  public static boolean isFrozen(Object owner) {
    return MarkWord.isFrozen(MarkWord.of(owner))
        && !(Context.current() instanceof Context context && context.values.hasThawedPart(owner));
  }

  /**
   * The same, for a cache that is not cleared whenever its inputs change. A borrowed object may
   * change later, and must then still give its first value. So the write goes ahead, which aborts
   * on a copy. Nothing that a read, which has no ID, stores would stay in any case.
   */
  public static boolean isFrozenForGood(Object owner) {
    return isFrozen(owner)
        && !(Context.current() instanceof Execution execution
            && execution.values.borrows.isBorrowed(MarkWord.of(owner))
            && !execution.transaction.requestId.isEmpty());
  }

  /** Follows a change to a cache's input. The request cannot commit until the cache is cleared. */
  public static void enterGap() {
    if (Context.current() instanceof Execution execution) {
      execution.transaction.openCacheGaps++;
    }
  }

  /** Goes with that clearing. */
  public static void leaveGap() {
    if (Context.current() instanceof Execution execution) {
      execution.transaction.openCacheGaps--;
    }
  }

  /** Follows a change to a cache's input in a method that leaves the clearing to its callers. */
  public static void countChange() {
    if (Context.current() instanceof Execution execution) {
      execution.transaction.cacheInputChanges++;
    }
  }

  /**
   * The same, for a change that takes back the one which brought the count to that number. It is a
   * change like any other if that was not the last, or if the number is 0, for none.
   */
  public static void countUndoing(int count) {
    if (Context.current() instanceof Execution execution) {
      execution.transaction.cacheInputChanges += count > 0 && count == changes() ? -1 : 1;
    }
  }

  /** How many such changes the request has made. */
  public static int changes() {
    return Context.current() instanceof Execution execution
        ? execution.transaction.cacheInputChanges
        : 0;
  }

  /**
   * Only a plain map is asked. The application made no such call, and could see it in a map, a
   * comparator or a key of its own, or in one that throws something else for the key than for the
   * change.
   */
  public static boolean mayHaveKey(Object map, Object key) {
    return map == null
        || !PLAIN_MAPS.contains(map.getClass().getName())
        || (map instanceof SortedMap<?, ?> sorted && sorted.comparator() != null)
        || !(Leaves.isLeaf(key) || key instanceof Record)
        || ((Map<?, ?>) map).containsKey(key);
  }

  /** Whether {@code poll} may return null and still have taken an element out. */
  public static boolean mayPollNull(Object queue) {
    return queue instanceof baton.abi.util.LinkedList<?> list
        && (list.getClass() != baton.abi.util.LinkedList.class || !list.isEmpty());
  }

  /** Only code from an earlier compiler calls this and {@link #restoreGaps}. */
  public static int openGaps() {
    return Context.current() instanceof Execution execution
        ? execution.transaction.openCacheGaps
        : 0;
  }

  /** Forgets the exceptions since the count was taken, as the cache is cleared in spite of them. */
  public static void restoreGaps(int count) {
    if (Context.current() instanceof Execution execution) {
      execution.transaction.openCacheGaps = count;
    }
  }
}
