package baton.engine.cluster.storage;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.StoredCodec;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * Tells one deploy from any other. A {@link SnapshotStamp} cannot, since deploys come between
 * snapshots.
 *
 * @param number how many came before it
 * @param checksum of its code
 */
public record DeployStamp(@Tag(1) long clusterId, @Tag(2) int number, @Tag(3) int checksum) {
  static final StoredCodec<DeployStamp> CODEC =
      StoredCodec.of(DeployStamp.class, Format14.DEPLOY_STAMP);

  static DeployStamp of(long clusterId, DeployedCode code) {
    return new DeployStamp(clusterId, code.ancestors().size(), code.blobRef().checksum());
  }

  /** Whether it is that code, or one of its ancestors. */
  boolean isIn(DeployedCode code) {
    List<BlobRef> oldestFirst = code.lineageAt(Long.MAX_VALUE).reversed();
    return number < oldestFirst.size() && oldestFirst.get(number).checksum() == checksum;
  }
}
