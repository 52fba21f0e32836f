package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Set;

/**
 * The functions that one version may give to a sorted collection, as its comparator or a part of
 * that. They are stored with the collection, where no declared type names them.
 *
 * @param names of classes and constants. All lambdas of one method share a name without a number.
 */
public record CollectionComparators(Set<String> names) {
  public static final String RESOURCE = "META-INF/baton/collection-comparators";

  boolean include(String storedName) {
    return names.contains(storedName.replaceFirst("(\\$\\$Lambda\\$.*\\$)[0-9]+.*", "$1"));
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    CodeGraph.writeNames(out, names);
    return out.toByteArray();
  }

  /** Null stands for a jar from before 0.3.1, which notes none. */
  public static CollectionComparators fromBytes(byte[] bytes) {
    return new CollectionComparators(
        bytes == null ? Set.of() : CodeGraph.readNames(new ByteReader(bytes)));
  }
}
