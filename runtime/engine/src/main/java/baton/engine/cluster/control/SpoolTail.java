package baton.engine.cluster.control;

import java.util.List;

/**
 * All that a leader which has stopped had sent to its spools, and not yet seen copied. No spool can
 * hold more, so if that worker leads next, it need not seal or read any.
 *
 * @param series that of its {@link OpenSpools}
 * @param copiedCount the manifests of lower numbers are left out
 */
public record SpoolTail(long series, long copiedCount, List<SpooledManifest> manifests) {
  public static final SpoolTail NONE = new SpoolTail(0, Long.MAX_VALUE, List.of());

  /** The record that follows it in a spool. */
  SpooledManifest end() {
    long number = manifests.isEmpty() ? copiedCount : manifests.getLast().number() + 1;
    return new SpooledManifest(series, number, List.of());
  }

  /** False if the spools are another leader's, or the control stream has gone back. */
  boolean covers(OpenSpools listed) {
    return listed.series() == series && listed.copiedCount() >= copiedCount;
  }
}
