package baton.review.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Set;
import java.util.TreeSet;

/**
 * What later checks need to know of the deploy that brought a jar.
 *
 * @param isRecompilation whether an earlier compiler had made the replaced jar of the same classes
 * @param keptComparisons the statics that the replaced code compared too, with the same values
 */
public record LastDeploy(
    boolean isRecompilation, Set<String> keptComparisons, Set<String> droppedWaits) {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/last-deploy";

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeBoolean(isRecompilation);
    CodeGraph.writeNames(out, new TreeSet<>(keptComparisons));
    new TreeSet<>(droppedWaits).forEach(out::writeString);
    return out.toByteArray();
  }

  /** Null stands for a jar without the resource. */
  public static LastDeploy fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes == null ? new byte[2] : bytes);
    LastDeploy last = new LastDeploy(in.readBoolean(), CodeGraph.readNames(in), new TreeSet<>());
    while (in.hasMore()) {
      last.droppedWaits.add(in.readString());
    }
    return last;
  }
}
