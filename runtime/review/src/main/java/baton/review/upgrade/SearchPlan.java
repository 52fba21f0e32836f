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
 * @param heldValues the refusals of {@link HeldValues}, by the kinds that no entity may hold
 * @param heldResults its refusals by the classes of runs of which none may have a result
 * @param migratedCopies the next version's classes that must pass {@link MigratedCopies}
 */
public record SearchPlan(
    SortedMap<Integer, String> droppedKinds,
    List<Ref> changedCallbacks,
    Set<String> escapedOrders,
    Set<String> formerSenders,
    SortedMap<Integer, String> heldValues,
    SortedMap<String, String> heldResults,
    Set<String> migratedCopies) {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/search-plan";

  public static final SearchPlan NONE =
      new SearchPlan(Collections.emptySortedMap(), List.of(), Set.of());

  // In the place of a kind's number, these say what else follows.
  private static final int FORMER_SENDER = Integer.MAX_VALUE - 1;
  private static final int HELD_VALUES = Integer.MAX_VALUE - 2;
  private static final int MIGRATED_COPIES = Integer.MAX_VALUE - 3;
  private static final int HELD_RESULTS = Integer.MAX_VALUE - 4;

  public SearchPlan(
      SortedMap<Integer, String> droppedKinds,
      List<Ref> changedCallbacks,
      Set<String> escapedOrders) {
    this(
        droppedKinds,
        changedCallbacks,
        escapedOrders,
        Set.of(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        Set.of());
  }

  SearchPlan with(SortedMap<Integer, String> kinds, List<Ref> callbacks) {
    return new SearchPlan(
        kinds, callbacks, escapedOrders, formerSenders, heldValues, heldResults, migratedCopies);
  }

  public boolean isEmpty() {
    return droppedKinds.isEmpty()
        && changedCallbacks.isEmpty()
        && formerSenders.isEmpty()
        && heldValues.isEmpty()
        && heldResults.isEmpty();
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
    SortedMap<Integer, String> heldValues = new TreeMap<>();
    SortedMap<String, String> heldResults = new TreeMap<>();
    Set<String> migratedCopies = new TreeSet<>();
    while (in.hasMore()) {
      int kind = in.readBelow(Integer.MAX_VALUE);
      switch (kind) {
        case FORMER_SENDER -> formerSenders.add(in.readString());
        case HELD_VALUES -> heldValues.put(in.readBelow(Integer.MAX_VALUE), in.readString());
        case HELD_RESULTS -> heldResults.put(in.readString(), in.readString());
        case MIGRATED_COPIES -> migratedCopies.add(in.readString());
        default -> kinds.put(kind, in.readString());
      }
    }
    return new SearchPlan(
        kinds,
        changedCallbacks,
        escapedOrders,
        formerSenders,
        heldValues,
        heldResults,
        migratedCopies);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    CodeGraph.write(out, changedCallbacks);
    CodeGraph.writeNames(out, escapedOrders);
    droppedKinds.forEach((kind, name) -> out.writeUnsigned(kind).writeString(name));
    formerSenders.forEach(name -> out.writeUnsigned(FORMER_SENDER).writeString(name));
    heldValues.forEach(
        (kind, why) -> out.writeUnsigned(HELD_VALUES).writeUnsigned(kind).writeString(why));
    heldResults.forEach(
        (run, why) -> out.writeUnsigned(HELD_RESULTS).writeString(run).writeString(why));
    migratedCopies.forEach(name -> out.writeUnsigned(MIGRATED_COPIES).writeString(name));
    return out.toByteArray();
  }

  /** The obstacle, as a sentence, if a refused kind is among those that an entity still uses. */
  public Optional<String> obstacleIn(String entity, BitSet liveKinds) {
    return droppedKindIn(entity, liveKinds)
        .or(
            () ->
                heldValues.entrySet().stream()
                    .filter(kind -> liveKinds.get(kind.getKey()))
                    .findFirst()
                    .map(kind -> entity + " " + kind.getValue()));
  }

  private Optional<String> droppedKindIn(String entity, BitSet liveKinds) {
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
