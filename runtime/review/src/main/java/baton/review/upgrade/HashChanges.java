package baton.review.upgrade;

import static baton.review.upgrade.GenericTypes.nameOf;

import baton.abi.codec.StoredTypes;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Objects to a change in any hash code that has escaped: something other than Baton's own tables
 * asked for it, or the class keeps it in a field. A number that was computed from it may then be
 * stored anywhere, and nothing shows where. It does not matter whether the class itself is stored.
 */
public final class HashChanges {
  /**
   * A deploy adds this to the jar that it logs. It names the classes that count whatever the stored
   * kinds say, since they have had another name, or are older than the record.
   */
  public static final String RESOURCE = "META-INF/baton/escaped-hashes";

  private final List<String> sentences = new ArrayList<>();
  private final List<String> obstacles = new ArrayList<>();
  private final SortedSet<String> handedOn = new TreeSet<>();
  private final CodeGraph nextGraph;

  HashChanges(Version old, StoredTypes stored, GraphChanges changes, AcceptedLosses consent) {
    Set<String> seen = new TreeSet<>(stored.escapedHashes());
    // No constructor runs again, so a stored object would lack a hash code that is kept from now
    // on.
    for (Class<?> type : stored.classes()) {
      if (changes.successorOf(type.getName()) instanceof Class<?> successor
          && changes.precomputesHashCode(successor)) {
        seen.add(type.getName());
      }
    }
    SortedSet<String> escaped = new TreeSet<>(old.escapedHashes());
    escaped.addAll(seen);
    if (!old.codecs().recordsEscapedHashes()) {
      old.codecs().classes().stream()
          .filter(type -> !ClassMapping.isNumbered(type))
          .forEach(type -> escaped.add(type.getName()));
    }
    List<String> gone = new ArrayList<>();
    for (String name : escaped) {
      Class<?> successor = changes.successorOf(name);
      if (successor == null) {
        gone.add(name);
      } else if (changes.changesHashCode(name, successor)) {
        noteChange(successor, seen.contains(name), consent);
      } else {
        handedOn.add(successor.getName());
      }
    }
    handedOn.addAll(gone);
    nextGraph = changes.nextGraphWith(gone);
  }

  private void noteChange(Class<?> type, boolean wasSeen, AcceptedLosses consent) {
    String name = nameOf(type).replace('$', '.');
    if (consent.allowsDropping(name + ".hashCode")) {
      sentences.add(
          "Changes the hash code of %s. What was computed from the old one no longer fits."
              .formatted(name));
    } else {
      obstacles.add(
          "%s has changed its hash code, but the old one %s, as in a library's hash table, a Bloom filter or a field that caches it. Leave it as it was, and add a new class. If nothing stored depends on it, deploy with --drop %s.hashCode."
              .formatted(
                  name,
                  wasSeen ? "has been used and may be stored" : "may be in older data",
                  name));
    }
  }

  public List<String> sentences() {
    return List.copyOf(sentences);
  }

  public List<String> obstacles() {
    return List.copyOf(obstacles);
  }

  /** The graph that the next version must hand on to the reviews of later ones. */
  public CodeGraph nextGraph() {
    return nextGraph;
  }

  /** The next version's {@link #RESOURCE}. */
  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    handedOn.forEach(out::writeString);
    return out.toByteArray();
  }

  /** Null stands for a jar that no deploy has added to. */
  public static Set<String> namesIn(byte[] resource) {
    Set<String> names = new TreeSet<>();
    ByteReader in = new ByteReader(resource == null ? new byte[0] : resource);
    while (in.hasMore()) {
      names.add(in.readString());
    }
    return names;
  }
}
