package baton.review.upgrade;

import baton.review.upgrade.CodeGraph.Ref;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.WaitName;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the state itself must be searched for before a deploy is safe, since the code cannot show
 * it.
 *
 * @param droppedKinds the stored classes and constants that the deploy removes or changes, by their
 *     numbers. By their types only dropped fields hold them, but an unchecked cast can make types
 *     lie.
 * @param changedCallbacks the old version's methods that a collection may call, and that have
 *     changed, and the hidden fields of {@link EndedCaches}. If there are any, every entity must
 *     pass the {@link KeyCheck}.
 * @param escapedOrders the old version's types whose stored values must also pass the {@link
 *     OrderProbe}, and with {@link CodeGraph#EQUALITY} those for the {@link EqualityProbe}
 * @param formerSenders the entity classes that stop being senders, and so must have no effect
 *     pending
 */
public record SearchPlan(
    SortedMap<Integer, String> droppedKinds,
    List<Ref> changedCallbacks,
    Set<String> escapedOrders,
    Set<String> formerSenders) {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/search-plan";

  public static final SearchPlan NONE =
      new SearchPlan(Collections.emptySortedMap(), List.of(), Set.of());

  /** In the place of a kind's number, it marks the name of a former sender. */
  private static final int NO_KIND = Integer.MAX_VALUE - 1;

  public SearchPlan(
      SortedMap<Integer, String> droppedKinds,
      List<Ref> changedCallbacks,
      Set<String> escapedOrders) {
    this(droppedKinds, changedCallbacks, escapedOrders, Set.of());
  }

  public boolean isEmpty() {
    return droppedKinds.isEmpty() && changedCallbacks.isEmpty() && formerSenders.isEmpty();
  }

  /** Null stands for a jar that no deploy has added to. */
  public static SearchPlan fromBytes(byte[] bytes) {
    if (bytes == null) {
      return NONE;
    }
    SortedMap<Integer, String> kinds = new TreeMap<>();
    ByteReader in = new ByteReader(bytes);
    List<Ref> changedCallbacks = CodeGraph.read(in);
    Set<String> escapedOrders = CodeGraph.readNames(in);
    Set<String> formerSenders = new TreeSet<>();
    while (in.hasMore()) {
      int kind = in.readBelow(Integer.MAX_VALUE);
      if (kind == NO_KIND) {
        formerSenders.add(in.readString());
      } else {
        kinds.put(kind, in.readString());
      }
    }
    return new SearchPlan(kinds, changedCallbacks, escapedOrders, formerSenders);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    CodeGraph.write(out, changedCallbacks);
    CodeGraph.writeNames(out, escapedOrders);
    droppedKinds.forEach((kind, name) -> out.writeUnsigned(kind).writeString(name));
    formerSenders.forEach(name -> out.writeUnsigned(NO_KIND).writeString(name));
    return out.toByteArray();
  }

  /** The obstacle, as a sentence, if a dropped kind is among those that an entity still uses. */
  public Optional<String> obstacleIn(String entity, BitSet liveKinds) {
    return droppedKinds.entrySet().stream()
        .filter(kind -> liveKinds.get(kind.getKey()))
        .findFirst()
        .map(
            kind ->
                WaitName.ofClass(kind.getValue()).isPresent()
                    ? "%s has begun to wait at %s, in code that the new version cannot keep. Deploy again to see why."
                        .formatted(entity, WaitName.ofClass(kind.getValue()).orElseThrow())
                    : entity.startsWith(HiddenIndex.NODE_TYPE + "/")
                        ? "%s is gone, changed or no longer made, but an index holds one. Keep it as it was, or first take those entries out."
                            .formatted(kind.getValue())
                        : "%s is gone, changed or no longer made, but %s may hold one in a field that remains. Keep it as it was. If only dropped fields hold it, run `baton purge` once they are dropped, and try again."
                            .formatted(kind.getValue(), entity));
  }
}
