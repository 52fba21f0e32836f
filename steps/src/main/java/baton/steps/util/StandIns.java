package baton.steps.util;

import baton.steps.codec.Coded;
import java.util.AbstractCollection;
import java.util.AbstractSequentialList;
import java.util.AbstractSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lists the stand-ins that can be stored, and answers for the JDK's classes that they do not
 * extend.
 */
public final class StandIns {
  private StandIns() {}

  /** The compiler puts each of these three in place of an {@code instanceof}. */
  public static boolean isAbstractCollection(Object value) {
    return Views.extendsSkeleton(
        value, AbstractCollection.class, value instanceof AbstractCollection);
  }

  public static boolean isAbstractSet(Object value) {
    return Views.extendsSkeleton(
        value, AbstractSet.class, value instanceof AbstractSet || value instanceof MapSet);
  }

  public static boolean isAbstractSequentialList(Object value) {
    return value instanceof AbstractSequentialList || value instanceof LinkedList;
  }

  /**
   * Makes a blank of each. Stored state knows them by their place here. Their range of tags is
   * full, so another needs one of the gaps in {@code BuiltIns}.
   */
  public static List<Supplier<? extends Coded>> blanks() {
    return List.of(
        Sequence::new,
        ArrayList::new,
        LinkedList::new,
        Vector::new,
        Stack::new,
        ArrayDeque::new,
        PriorityQueue::new,
        HashMap::new,
        LinkedHashMap::new,
        TreeMap::new,
        EnumMap::new,
        HashSet::new,
        LinkedHashSet::new,
        TreeSet::new,
        EnumSet::new,
        BitSet::new,
        StringBuilder::new,
        Node::new,
        SimpleEntry::new,
        ListView::new,
        ArrayView::new,
        Keys::new,
        MapValues::new,
        Entries::new,
        ReversedMap::new,
        ReadOnlyCollection::new,
        ReadOnlySet::new,
        ReadOnlyMap::new,
        Composed.Ordering::new,
        Composed.Operation::new,
        SetFromMap::new,
        LastInFirstOut::new);
  }
}
