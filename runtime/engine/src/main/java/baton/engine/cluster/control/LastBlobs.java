package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * For each stream, the last blob that any snapshot or base so far refers to. A stream can lose only
 * its end, so while it has that blob it has the earlier ones too.
 */
@Tag(value = 11, since = ClusterVersion.V0_4_0)
public record LastBlobs(@Tag(1) List<BlobRef> blobs) implements ControlEntry {
  public static final LastBlobs NONE = new LastBlobs(List.of());
}
