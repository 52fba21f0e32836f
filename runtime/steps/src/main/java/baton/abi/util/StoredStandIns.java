package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.StandInProvider;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lists the stand-ins that can be stored. Their order gives their tags, so it never changes. Their
 * range of tags is full, so the last has one of the gaps in {@code BuiltInCodecs}, as another must.
 */
public final class StoredStandIns implements StandInProvider {
  @Override
  public List<Supplier<? extends Encodable>> blanks() {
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
        LastInFirstOut::new,
        ReadOnlyEntry::new);
  }
}
