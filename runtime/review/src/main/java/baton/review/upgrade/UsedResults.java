package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Set;
import java.util.TreeSet;

/** The simple names of the classes of runs with whose results code or a client may compute. */
public record UsedResults(Set<String> runs) {
  public static final String RESOURCE = "META-INF/baton/used-results";

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    CodeGraph.writeNames(out, new TreeSet<>(runs));
    return out.toByteArray();
  }

  /** Null stands for a jar from before 0.4.1. */
  public static UsedResults fromBytes(byte[] bytes) {
    return new UsedResults(bytes == null ? Set.of() : CodeGraph.readNames(new ByteReader(bytes)));
  }
}
