package baton.steps.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.BitSet;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The stored classes and constants that a deploy removes or changes, since by their types only
 * dropped fields hold them. An unchecked cast can make types lie, so the deploy is safe only once
 * the state itself has been searched for them.
 *
 * @param names by the kinds' numbers
 * @param searchedThrough the number of the snapshot whose state was searched in the review
 */
public record DroppedKinds(SortedMap<Integer, String> names, long searchedThrough) {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/dropped-kinds";

  public static final DroppedKinds NONE = new DroppedKinds(Collections.emptySortedMap(), 0);

  /** Null stands for a jar that no deploy has added to. */
  public static DroppedKinds fromBytes(byte[] bytes) {
    if (bytes == null) {
      return NONE;
    }
    SortedMap<Integer, String> names = new TreeMap<>();
    ByteReader in = new ByteReader(bytes);
    long searchedThrough = in.readLong();
    while (in.hasMore()) {
      names.put(in.readBelow(Integer.MAX_VALUE), in.readString());
    }
    return new DroppedKinds(names, searchedThrough);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeLong(names.isEmpty() ? 0 : searchedThrough);
    names.forEach((kind, name) -> out.writeUnsigned(kind).writeString(name));
    return out.toByteArray();
  }

  /** The obstacle, as a sentence, if one of them is among the kinds that an entity still uses. */
  public Optional<String> obstacleIn(String entity, BitSet liveKinds) {
    return names.entrySet().stream()
        .filter(kind -> liveKinds.get(kind.getKey()))
        .findFirst()
        .map(
            kind ->
                "%s is gone, changed or no longer made, but %s may hold one in a field that remains. Keep it as it was. If only dropped fields hold it, run `baton purge` once they are dropped, and try again."
                    .formatted(kind.getValue(), entity));
  }
}
