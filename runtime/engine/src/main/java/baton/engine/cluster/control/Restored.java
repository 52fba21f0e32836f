package baton.engine.cluster.control;

import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;

/**
 * Begins a log, whether it is new or was filled from a backup. It stands in for a roster, since
 * such a log has code but no members yet.
 *
 * @param version the {@link ClusterVersion} that the cluster begins with
 */
@Tag(4)
public record Restored(@Tag(1) DeployedCode code, @Tag(2) int version) implements ControlEntry {
  public Restored(DeployedCode code) {
    this(code, ClusterVersion.NEWEST);
  }
}
