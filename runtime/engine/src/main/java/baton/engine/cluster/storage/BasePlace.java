package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Streams;
import java.util.Optional;

/** Where a base lies, with its index and all its layers. */
public enum BasePlace {
  /** As before cluster version 17. Those streams cannot be trimmed past it, so it gets no layer. */
  AMONG_DELTAS,
  OWN_STREAM,
  BUCKET;

  /** Where a cluster of that version writes its bases. */
  public static BasePlace at(int version, boolean hasBucket) {
    return version < ClusterVersion.V0_4_0 ? AMONG_DELTAS : hasBucket ? BUCKET : OWN_STREAM;
  }

  /** Empty if it has neither a full copy nor a layer. */
  public static Optional<BasePlace> of(Snapshot.Base base) {
    return base.lastNumber() == 0 ? Optional.empty() : Optional.of(ofIndex(base.lastIndex()));
  }

  public static BasePlace ofIndex(BlobRef index) {
    return index.isInBucket()
        ? BUCKET
        : index.stream() == Streams.BASES ? OWN_STREAM : AMONG_DELTAS;
  }
}
