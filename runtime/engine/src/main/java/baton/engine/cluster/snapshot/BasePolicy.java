package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Layers;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.cluster.storage.BasePlace;

/**
 * Says when the sizes call for a base or a layer. Both rules make what is written a multiple of
 * what has changed, however much is stored.
 *
 * @param place where this leader has them written
 * @param lastingBytes about how large the state is, by the latest delta's reports
 */
record BasePolicy(
    SnapshotSettings settings, BasePlace place, Snapshot snapshot, long lastingBytes) {
  /** How many times larger than a base, or a layer in the log, what it replaces must be. */
  private static final int MIN_GAIN = 3;

  /**
   * A log that has the whole state loses little by keeping this part of it in deltas too, and those
   * who read all of it then have time to finish.
   */
  private static final int STATE_IN_UNMERGED_DELTAS = 4;

  /** Bounds the indexes that a restore reads. Without a base for days, it would be reached. */
  private static final int MAX_LAYERS = 4096;

  /** Whether a layer on the base would let the log be trimmed. */
  boolean allowsLayer() {
    return place != BasePlace.AMONG_DELTAS
        && BasePlace.of(snapshot.base()).orElse(place) == place
        && snapshot.base().layers().map(Layers::count).orElse(0) < MAX_LAYERS;
  }

  /**
   * Writing a base costs the size of the state, and saves a restore only the outdated values. So
   * none is written while the changes are mostly new keys, however many they are. The exception is
   * one that lets the state go on moving to a bucket.
   */
  boolean isBaseDue() {
    long readBytes = snapshot.base().bytes() + layerBytes() + snapshot.unmergedBytes();
    return snapshot.bytesSinceBase() >= settings.minBytesBetweenBases()
        && (readBytes >= MIN_GAIN * stateBytes() || (place == BasePlace.BUCKET && !allowsLayer()));
  }

  /** Deltas of new keys are as good as a layer, so in the log they stay as they are. */
  boolean isLayerDue() {
    long unmergedBytes = snapshot.unmergedBytes();
    long likelyBytes = Math.max(layerBytes(), lastingBytes - snapshot.base().bytes());
    return allowsLayer()
        && unmergedBytes >= settings.minBytesBetweenBases()
        && (place == BasePlace.BUCKET
            || unmergedBytes
                >= Math.max(MIN_GAIN * likelyBytes, stateBytes() / STATE_IN_UNMERGED_DELTAS));
  }

  private long layerBytes() {
    return snapshot.base().layers().map(Layers::bytes).orElse(0L);
  }

  /** Disks do not count the records of dated IDs, but while none expires those last too. */
  private long stateBytes() {
    long datedBytes = snapshot.base().layers().map(Layers::datedBytes).orElse(0L);
    return Math.max(snapshot.base().bytes(), lastingBytes)
        + (snapshot.horizonMillis() == 0 ? datedBytes : 0);
  }
}
