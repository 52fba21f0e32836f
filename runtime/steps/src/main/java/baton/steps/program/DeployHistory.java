package baton.steps.program;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.Catalogue;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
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
 * @param loggedWorkflows each {@code Class.method} that was not read-only in some earlier version
 */
public record DeployHistory(
    int version,
    SortedMap<Integer, Integer> firstStored,
    SortedSet<String> inDroppedFields,
    SortedSet<String> loggedWorkflows) {
  /** A deploy adds this to the jar that it logs. The compiler's jars have none. */
  public static final String RESOURCE = "META-INF/baton/history";

  private static final DeployHistory NONE =
      new DeployHistory(
          0,
          Collections.emptySortedMap(),
          Collections.emptySortedSet(),
          Collections.emptySortedSet());

  /** The history of the version that replaces this one, once those kinds have been stored. */
  public DeployHistory next(
      BitSet storedKinds, SortedSet<String> inDroppedFields, Catalogue replaced) {
    SortedMap<Integer, Integer> first = new TreeMap<>(firstStored);
    storedKinds.stream().forEach(kind -> first.putIfAbsent(kind, version));
    SortedSet<String> logged = new TreeSet<>(loggedWorkflows);
    logged.addAll(loggedWorkflowsOf(replaced));
    return new DeployHistory(version + 1, first, inDroppedFields, logged);
  }

  /** Each {@code Class.method} of that version that is not read-only. */
  public static List<String> loggedWorkflowsOf(Catalogue catalogue) {
    return catalogue.workflows().stream()
        .filter(workflow -> !workflow.isReadOnly())
        .map(workflow -> workflow.owner().getSimpleName() + "." + workflow.method().getName())
        .toList();
  }

  /** The kinds that had been stored when an earlier version was replaced. */
  public BitSet storedUpTo(DeployHistory earlier) {
    BitSet kinds = new BitSet();
    firstStored.forEach((kind, first) -> kinds.set(kind, first <= earlier.version));
    return kinds;
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeUnsigned(version).writeUnsigned(firstStored.size());
    firstStored.forEach((kind, first) -> out.writeUnsigned(kind).writeUnsigned(first));
    for (SortedSet<String> names : List.of(inDroppedFields, loggedWorkflows)) {
      out.writeUnsigned(names.size());
      names.forEach(out::writeString);
    }
    return out.toByteArray();
  }

  /** Null stands for a jar that no deploy has added to. */
  public static DeployHistory fromBytes(byte[] bytes) {
    if (bytes == null) {
      return NONE;
    }
    ByteReader in = new ByteReader(bytes);
    DeployHistory history =
        new DeployHistory(
            in.readBelow(Integer.MAX_VALUE), new TreeMap<>(), new TreeSet<>(), new TreeSet<>());
    for (int left = in.readCount(); left > 0; left--) {
      history.firstStored.put(in.readBelow(Integer.MAX_VALUE), in.readBelow(Integer.MAX_VALUE));
    }
    for (SortedSet<String> names : List.of(history.inDroppedFields, history.loggedWorkflows)) {
      for (int left = in.readCount(); left > 0; left--) {
        names.add(in.readString());
      }
    }
    return history;
  }
}
