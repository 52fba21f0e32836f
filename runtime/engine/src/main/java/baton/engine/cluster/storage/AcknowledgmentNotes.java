package baton.engine.cluster.storage;

import baton.engine.cluster.control.Acknowledgment;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.port.Disk;
import java.util.Optional;

/**
 * The latest acknowledgment that a worker knows of, in memory or on disk. Safe for several threads.
 */
final class AcknowledgmentNotes {
  private final Disk disk;

  /** Null until this process has heard of a manifest. */
  private volatile Acknowledgment heard;

  AcknowledgmentNotes(Disk disk) {
    this.disk = disk;
  }

  /** Does not block. */
  void hear(Acknowledgment latest) {
    heard = latest;
  }

  /** Blocks until the disk has all that was heard before this call. Returns what it has. */
  synchronized Optional<Acknowledgment> sync() {
    Optional<Acknowledgment> latest = latest();
    if (!latest.equals(kept())) {
      disk.writeAcknowledgment(Acknowledgment.CODEC.encode(latest.orElseThrow()));
    }
    return latest;
  }

  /** Does not block. Call it before the log is read, since later ones may follow at any time. */
  Optional<Acknowledgment> latest() {
    return Optional.ofNullable(heard).or(this::kept);
  }

  /** That of another cluster does not count, since a restore may have given it up. */
  static boolean lacks(ControlLogState logState, Acknowledgment known) {
    return known.clusterId() == logState.snapshot().orElseThrow().clusterId()
        && !known.isIn(logState);
  }

  private Optional<Acknowledgment> kept() {
    return disk.acknowledgment().map(Acknowledgment.CODEC::decode);
  }
}
