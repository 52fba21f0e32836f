package baton.engine.cluster.control;

import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Spool;
import baton.steps.bytes.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The spools that may hold committed manifests which the control stream lacks. While there are any,
 * each record of a leader of 0.4.0 ends with this entry, so no trim can hide it.
 *
 * @param series a random number that marks the manifests of the leader who opened them
 * @param copiedCount how many of those are in the control stream, with this record's
 */
@Tag(value = 12, since = ClusterVersion.V0_4_0)
public record OpenSpools(@Tag(1) long series, @Tag(2) long copiedCount, @Tag(3) List<Opened> all)
    implements ControlEntry {
  public static final OpenSpools NONE = new OpenSpools(0, 0, List.of());

  /**
   * @param node the log node that has the spool
   * @param epoch the {@link Spool#epoch} of the leader's connection
   * @param firstOffset every manifest before it has been copied
   */
  public record Opened(@Tag(1) int node, @Tag(2) long epoch, @Tag(3) long firstOffset) {}

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /**
   * The unbroken run of this series that follows what is copied. A leader sends a manifest only
   * once the last is committed, so all but the last of them are.
   */
  List<SpooledManifest> runAmong(List<SpooledManifest> found) {
    Map<Long, SpooledManifest> byNumber = new HashMap<>();
    found.stream().filter(this::lacks).forEach(each -> byNumber.put(each.number(), each));
    List<SpooledManifest> run = new ArrayList<>();
    while (byNumber.get(copiedCount + run.size()) instanceof SpooledManifest next) {
      run.add(next);
    }
    return run;
  }

  /** Whether it is of these spools, and not yet copied. */
  boolean lacks(SpooledManifest manifest) {
    return !isEmpty()
        && manifest.series() == series
        && !manifest.entries().isEmpty()
        && manifest.number() >= copiedCount;
  }
}
