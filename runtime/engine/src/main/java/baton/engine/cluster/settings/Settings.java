package baton.engine.cluster.settings;

import baton.engine.settings.Agreed;
import baton.engine.settings.InvalidSetting;
import baton.engine.settings.RangeCheck;
import baton.engine.settings.SettingsTable;
import baton.engine.settings.Tuning;
import baton.steps.Limits;
import java.util.Map;
import java.util.Set;

/**
 * All of a worker's settings, grouped by subject. Their names are unique across the groups. A
 * member of a generation uses its leader's values for those that are {@link Agreed}.
 *
 * @param limits of the transactions in the batches that this worker opens while it leads
 */
public record Settings(
    Limits limits,
    Tuning tuning,
    AdmissionSettings admission,
    BatchSettings batches,
    MembershipSettings membership,
    SnapshotSettings snapshots,
    ProcessSettings process) {
  /** How often the process calls {@code Worker.tick}. */
  public static final int TICK_MILLIS = 25;

  /** Settings of earlier releases. They are ignored, so that none stops an upgrade. */
  public static final Set<String> RETIRED = Set.of("commitByMajority");

  public static final Settings DEFAULT =
      new Settings(
          Limits.DEFAULT,
          Tuning.DEFAULT,
          AdmissionSettings.DEFAULT,
          BatchSettings.DEFAULT,
          MembershipSettings.DEFAULT,
          SnapshotSettings.DEFAULT,
          ProcessSettings.DEFAULT);

  public Settings {
    RangeCheck.require(limits);
  }

  /** A copy with another value for the setting of that name, in whichever group it is. */
  public Settings with(String name, Object value) {
    return SettingsTable.with(this, Map.of(name, value.toString()), Long.MAX_VALUE);
  }

  public Settings withTuning(Tuning other) {
    return new Settings(limits, other, admission, batches, membership, snapshots, process);
  }

  public static long minHeapBytesFor(long allocatedBytes) {
    return allocatedBytes / 4 * 5;
  }

  /** Throws {@link InvalidSetting} unless a heap of that size holds the largest transaction. */
  public void requireFitIn(long heapBytes) {
    long minHeapBytes = minHeapBytesFor(limits.allocatedBytes());
    if (heapBytes < minHeapBytes) {
      throw new InvalidSetting(
          "These limits need a heap of %d MB; give more, or lower allocatedBytes with --set."
              .formatted(minHeapBytes >> 20));
    }
  }
}
