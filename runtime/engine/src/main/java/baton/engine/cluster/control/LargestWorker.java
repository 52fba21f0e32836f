package baton.engine.cluster.control;

import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;

/**
 * The worker with the largest {@code budgetBytes}, in a cluster whose workers have differed. It may
 * be away, and a request that fits no member must then not abort, since it may fit that one.
 */
@Tag(value = 10, since = ClusterVersion.V0_3_1)
public record LargestWorker(@Tag(1) String name, @Tag(2) long budgetBytes) implements ControlEntry {
  public static final LargestWorker NONE = new LargestWorker("", 0);
}
