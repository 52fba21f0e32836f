package baton.steps.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Set;
import java.util.TreeSet;

/**
 * What later checks need to know of the deploy that brought a jar.
 *
 * @param isRecompilation whether an earlier compiler had made the replaced jar of the same classes
 */
public record LastDeploy(boolean isRecompilation, Set<String> droppedWaits) {
  /** A deploy adds this to the jar that it logs. */
  public static final String RESOURCE = "META-INF/baton/last-deploy";

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeBoolean(isRecompilation);
    new TreeSet<>(droppedWaits).forEach(out::writeString);
    return out.toByteArray();
  }

  /** Null stands for a jar without the resource. */
  public static LastDeploy fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes == null ? new byte[1] : bytes);
    LastDeploy last = new LastDeploy(in.readBoolean(), new TreeSet<>());
    while (in.hasMore()) {
      last.droppedWaits.add(in.readString());
    }
    return last;
  }
}
