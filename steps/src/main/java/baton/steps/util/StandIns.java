package baton.steps.util;

import baton.steps.codec.Coded;
import java.util.AbstractCollection;
import java.util.AbstractSequentialList;
import java.util.AbstractSet;
import java.util.List;
import java.util.function.Supplier;

/** The stand-ins that can be stored. */
public final class StandIns {
  private StandIns() {}

  public static boolean isAbstractCollection(Object value) {
    return value instanceof AbstractCollection;
  }

  public static boolean isAbstractSet(Object value) {
    return value instanceof AbstractSet || value instanceof MapSet;
  }

  public static boolean isAbstractSequentialList(Object value) {
    return value instanceof AbstractSequentialList || value instanceof LinkedList;
  }

  /** Makes a blank of each. Stored state knows them by their place here, so only ever append. */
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
