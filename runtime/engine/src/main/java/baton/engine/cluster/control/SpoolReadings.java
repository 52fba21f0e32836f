package baton.engine.cluster.control;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.port.Spool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What has been read of the spools that the control stream lists, and whether that must include
 * every manifest which they have committed. It has no clock and does no I/O.
 */
final class SpoolReadings {
  /** What one connection has shown of a spool, without what the control stream has. */
  record Reading(int node, long epoch, List<SpooledManifest> records) {
    /** Blocks. A node that has restarted may hold the manifests at other offsets (rule 10). */
    static Reading of(OpenSpools listed, Opened opened, Spool spool) {
      long epoch = spool.epoch();
      List<SpooledManifest> uncopied = new ArrayList<>();
      spool.visitFrom(
          epoch == opened.epoch() ? opened.firstOffset() : 0,
          record -> {
            SpooledManifest found = SpooledManifest.from(record);
            if (listed.lacks(found)) {
              uncopied.add(found);
            }
          });
      return new Reading(opened.node(), epoch, uncopied);
    }
  }

  private final OpenSpools listed;
  private final Map<Integer, Reading> byNode = new HashMap<>();

  SpoolReadings(OpenSpools listed) {
    this.listed = listed;
  }

  void add(Reading reading) {
    byNode.put(reading.node(), reading);
  }

  /**
   * Rule 6. Any two spools may have committed a manifest. Of each pair it takes one that has kept
   * its epoch, or else both, since one that has restarted may be on an old disk.
   */
  boolean areEnough() {
    for (Opened one : listed.all()) {
      for (Opened other : listed.all()) {
        if (one.node() < other.node()
            && !isUnbroken(one)
            && !isUnbroken(other)
            && !(isRead(one) && isRead(other))) {
          return false;
        }
      }
    }
    return true;
  }

  /** What follows that entry, which may be later than the one that listed the spools. */
  List<SpooledManifest> after(OpenSpools latest) {
    return latest.runAmong(
        byNode.values().stream().flatMap(reading -> reading.records().stream()).toList());
  }

  /** Whether two spools have it, or may have had it, when they were read. */
  boolean mayHaveCommitted(SpooledManifest manifest) {
    return listed.all().stream()
            .filter(opened -> !isUnbroken(opened) || holds(opened, manifest))
            .count()
        >= SpoolWriter.QUORUM;
  }

  private boolean holds(Opened opened, SpooledManifest manifest) {
    return byNode.get(opened.node()).records().stream()
        .anyMatch(each -> each.number() == manifest.number());
  }

  private boolean isRead(Opened opened) {
    return byNode.containsKey(opened.node());
  }

  private boolean isUnbroken(Opened opened) {
    return isRead(opened) && byNode.get(opened.node()).epoch() == opened.epoch();
  }
}
