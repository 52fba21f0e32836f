package baton.steps.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.BitSet;
import java.util.Collections;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the reviews of earlier deploys hand on to later ones.
 *
 * @param version how many deploys came before this version. Those of 0.2.0 are not counted.
 * @param firstStored for each kind's number, the first version that may have stored it
 * @param inDroppedFields the names of the classes and constants that a dropped field may have held
 */
public record DeployHistory(
    int version, SortedMap<Integer, Integer> firstStored, SortedSet<String> inDroppedFields) {
  /** A deploy adds this to the jar that it logs. The compiler's jars have none. */
  public static final String RESOURCE = "META-INF/baton/history";

  private static final DeployHistory NONE =
      new DeployHistory(0, Collections.emptySortedMap(), Collections.emptySortedSet());

  /** The history of the version that replaces this one, once those kinds have been stored. */
  DeployHistory next(BitSet storedKinds, SortedSet<String> inDroppedFields) {
    SortedMap<Integer, Integer> first = new TreeMap<>(firstStored);
    storedKinds.stream().forEach(kind -> first.putIfAbsent(kind, version));
    return new DeployHistory(version + 1, first, inDroppedFields);
  }

  /** The kinds that had been stored when an earlier version was replaced. */
  BitSet storedUpTo(DeployHistory earlier) {
    BitSet kinds = new BitSet();
    firstStored.forEach((kind, first) -> kinds.set(kind, first <= earlier.version));
    return kinds;
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeUnsigned(version).writeUnsigned(firstStored.size());
    firstStored.forEach((kind, first) -> out.writeUnsigned(kind).writeUnsigned(first));
    inDroppedFields.forEach(out::writeString);
    return out.toByteArray();
  }

  /** Null stands for a jar that no deploy has added to. */
  public static DeployHistory fromBytes(byte[] bytes) {
    if (bytes == null) {
      return NONE;
    }
    ByteReader in = new ByteReader(bytes);
    DeployHistory history =
        new DeployHistory(in.readBelow(Integer.MAX_VALUE), new TreeMap<>(), new TreeSet<>());
    for (int left = in.readCount(); left > 0; left--) {
      history.firstStored.put(in.readBelow(Integer.MAX_VALUE), in.readBelow(Integer.MAX_VALUE));
    }
    while (in.hasMore()) {
      history.inDroppedFields.add(in.readString());
    }
    return history;
  }
}
