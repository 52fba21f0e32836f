package baton.engine.cluster.storage;

import baton.engine.cluster.control.AcknowledgedState;
import baton.engine.cluster.control.Acknowledgment;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.LostRecords;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Change;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;

/**
 * Keeps what a running worker has seen the log lose: on its disk, so that it refuses the log at its
 * next start, and as an objection in the log, so that the others stop too. Nothing else may show
 * the loss later, since new records take the lost offsets. Every method blocks.
 */
final class SeenLoss {
  private static final byte[] KEY = {(byte) 0xFF, (byte) 0xFF, 'r'};

  /** The log is often still electing leaders. The next start makes up for a failure. */
  private static final int RAISE_ATTEMPTS = 5;

  private final Log log;
  private final Disk disk;
  private final AcknowledgmentNotes notes;

  SeenLoss(Log log, Disk disk, AcknowledgmentNotes notes) {
    this.notes = notes;
    this.log = log;
    this.disk = disk;
  }

  void keep(long clusterId, LostRecords lost, String worker) {
    notes.sync();
    write(clusterId, lost, List.of());
    disk.noteObjection(true);
    for (int attempt = 0; attempt < RAISE_ATTEMPTS; attempt++) {
      try {
        write(clusterId, lost, List.of(Objections.raiseForLoss(clusterId, worker, log)));
        return;
      } catch (LogUnavailable _) {
        // The disk has it already.
      }
    }
  }

  /**
   * The loss that was seen in that cluster's log, unless the records are back. A log that lacks the
   * objection is another copy than the one that lost them. If it lacks them too, this objects anew,
   * and may throw.
   */
  Optional<LostRecords> standingIn(long clusterId, String worker) {
    Optional<LossStamp> found = Optional.ofNullable(disk.read(KEY)).map(LossStamp.CODEC::decode);
    if (found.isEmpty() || found.get().clusterId() != clusterId) {
      return Optional.empty();
    }
    LostRecords lost = found.get().lost();
    List<Long> raised = found.get().objectionOffsets();
    boolean isAnotherCopy =
        !raised.isEmpty() && Objections.lacksOneForLoss(clusterId, worker, raised.getFirst(), log);
    boolean isBack = false;
    if (lost.stream() == Streams.CONTROL || lost.stream() == Streams.OBJECTIONS) {
      isBack = hasAllThatWasAcknowledged();
    } else if (isAnotherCopy || lost.hasSampleOfLastRecord()) {
      requireBackOrObject(clusterId, lost, worker);
      isBack = true;
    }
    if (isBack) {
      disk.writeLasting(new Change(KEY, null));
      return Optional.empty();
    } else if (raised.isEmpty() || isAnotherCopy) {
      keep(clusterId, lost, worker);
    }
    return Optional.of(lost);
  }

  /**
   * No reply rests on a claim, a probe, an objection or a record that was only read. The right log
   * may lack those, as when they went to a wrong copy.
   */
  private boolean hasAllThatWasAcknowledged() {
    Optional<Acknowledgment> acknowledged = notes.latest();
    ControlLogState logState = AcknowledgedState.read(log).whole();
    return acknowledged.filter(each -> AcknowledgmentNotes.lacks(logState, each)).isEmpty();
  }

  /** Only the listener may append to a log that is found to lack records. */
  private void requireBackOrObject(long clusterId, LostRecords lost, String worker) {
    log.onLoss(_ -> keep(clusterId, lost, worker));
    try {
      log.requireBack(lost);
    } finally {
      log.onLoss(_ -> {});
    }
  }

  /** The workers that have seen a loss. This one withdraws if an operator has deleted its store. */
  SortedSet<String> witnessesIn(Snapshot latest, String worker) {
    Objections objections = Objections.forLossIn(latest, log);
    SortedSet<String> witnesses = objections.read();
    if (disk.hasNotedObjection() && disk.read(KEY) == null && witnesses.remove(worker)) {
      objections.withdraw(worker);
      disk.noteObjection(false);
    }
    return witnesses;
  }

  static String describe(SortedSet<String> witnesses) {
    return ("The log has gone back and lost acknowledged records, as %s have seen. Bring the log back, or"
            + " fill a new one with `baton restore`. To give those records up, start each of those"
            + " workers on its data folder, without the folder `store` in it.")
        .formatted(witnesses);
  }

  private void write(long clusterId, LostRecords lost, List<Long> objectionOffsets) {
    LossStamp stamp =
        new LossStamp(clusterId, lost.stream(), lost.endOffset(), objectionOffsets, lost.samples());
    disk.writeLasting(new Change(KEY, LossStamp.CODEC.encode(stamp)));
  }
}
