package baton.engine.cluster.storage;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.LastBlobs;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Jobs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A leader's check that the log still has what its snapshots refer to. An offset counts only with
 * the {@linkplain Log#epochs epoch} that gave it, since old disks can take a stream back, and other
 * records then get the same offsets. So a blob is read back if its stream's epoch has changed since
 * before it was written, and so is the last blob that had passed in that stream.
 *
 * <p>While no epoch changes, nothing is read. The reasons are in journal page 435.
 */
public final class ReferenceCheck {
  /** Equal to no epoch of any log. */
  public static final List<Long> UNKNOWN_EPOCHS = Collections.nCopies(Streams.COUNT, -1L);

  /** Blobs of one stream, which it is known to have held in that epoch. */
  private static final class Held {
    final List<BlobRef> blobs;
    long epoch;

    Held(List<BlobRef> blobs, long epoch) {
      this.blobs = blobs;
      this.epoch = epoch;
    }

    int stream() {
      return blobs.getFirst().stream();
    }
  }

  private final Log log;
  private final Inherited inheritedState;
  private final Inherited inheritedCode;
  private final SortedMap<Integer, Held> lastByStream = new TreeMap<>();

  private volatile List<Long> epochs = UNKNOWN_EPOCHS;
  private volatile LastBlobs lastBlobs = LastBlobs.NONE;

  public ReferenceCheck(Log log, ControlLogState logState) {
    this.log = log;
    inheritedState =
        new Inherited(new StreamEndsCheck(log, logState, stream -> stream != Streams.CODE));
    inheritedCode =
        new Inherited(new StreamEndsCheck(log, logState, stream -> stream == Streams.CODE));
  }

  /** Does not block. Take them before a write is ordered, for its {@link #checkOf check}. */
  public List<Long> knownEpochs() {
    return epochs;
  }

  /** Does not block. It covers every check that has passed. */
  public LastBlobs lastBlobs() {
    return lastBlobs;
  }

  /**
   * Does not block, and returns what a job must run before the control stream may refer to those
   * blobs. That throws {@link FatalException} if the log has lost any of them, or any that passed
   * before. After a failure to read, it goes on from there.
   */
  public Runnable checkOf(List<BlobRef> blobs, List<Long> epochsBefore) {
    List<Held> written =
        Blobs.inReads(blobs).stream()
            .map(some -> new Held(some, epochsBefore.get(some.getFirst().stream())))
            .toList();
    return () -> check(written, false);
  }

  /** Runs that check in a job, and calls back once it has passed. */
  public void insist(Jobs jobs, List<BlobRef> blobs, List<Long> epochsBefore, Runnable passed) {
    Runnable check = checkOf(blobs, epochsBefore);
    jobs.insist(
        _ -> {
          check.run();
          return passed;
        },
        Runnable::run);
  }

  /** Blocks, and checks likewise all that has passed before, and the code. */
  void checkAll() {
    check(List.of(), true);
  }

  /** One at a time, so that all which a stream's last blob stands for was there in one epoch. */
  private synchronized void check(List<Held> written, boolean includesCode) {
    epochs = log.epochs();
    inheritedState.check();
    // No snapshot refers to the code, so none waits for it.
    List<Held> all = new ArrayList<>(written);
    lastByStream.values().stream()
        .filter(last -> last.stream() != Streams.CODE || includesCode)
        .sorted(Comparator.comparing(last -> last.stream() == Streams.CODE))
        .forEach(all::add);
    for (Held held : all) {
      if (held.epoch != epochs.get(held.stream())) {
        Blobs.requireKept(log, held.blobs);
        held.epoch = epochs.get(held.stream());
      }
    }
    if (includesCode) {
      inheritedCode.check();
    }
    written.forEach(held -> held.blobs.forEach(blob -> note(blob, held.epoch)));
    lastBlobs =
        new LastBlobs(lastByStream.values().stream().map(last -> last.blobs.getFirst()).toList());
  }

  /** What earlier leaders refer to in some streams, which is checked once. */
  private final class Inherited {
    private final StreamEndsCheck ends;
    private boolean hasPassed;

    /** From before the first try. */
    private List<Long> firstEpochs = UNKNOWN_EPOCHS;

    Inherited(StreamEndsCheck ends) {
      this.ends = ends;
    }

    void check() {
      if (!hasPassed) {
        firstEpochs = firstEpochs.equals(UNKNOWN_EPOCHS) ? epochs : firstEpochs;
        ends.run();
        ends.lastBlobs().forEach(blob -> note(blob, firstEpochs.get(blob.stream())));
        hasPassed = true;
      }
    }
  }

  private void note(BlobRef blob, long epoch) {
    Held last = lastByStream.get(blob.stream());
    if (last == null || last.blobs.getFirst().endOffset() < blob.endOffset()) {
      lastByStream.put(blob.stream(), new Held(List.of(blob), epoch));
    }
  }
}
