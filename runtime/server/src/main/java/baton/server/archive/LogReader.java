package baton.server.archive;

import baton.engine.cluster.control.AcknowledgedState;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StateIndexes;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads a running cluster's log from outside the engine, for the feed, exports and backups. It
 * retries through Kafka's failovers, and tells when what it wants has been trimmed. Threads may
 * share one.
 */
public final class LogReader {
  private static final long POLL_MILLIS = 100;
  private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Log log;
  private final Duration timeout;
  private final Object programLock = new Object();
  private ControlLogState logState;
  private long readAtNanos;
  private BlobRef loadedCode;
  private Program program;
  private BlobRef replacedCode;
  private WeakReference<Program> replacedProgram;

  /** Its methods throw {@link LogUnavailable} once the log has failed them for that long. */
  public LogReader(Log log, Duration timeout) {
    this.log = log;
    this.timeout = timeout;
  }

  /** It holds all that was acknowledged before this call. */
  public LogHead head() {
    long askedAtNanos = System.nanoTime();
    return insist(() -> wholeHeadSince(askedAtNanos));
  }

  /**
   * Waits a moment and reads the head, without the manifests that only spools hold. However many
   * threads poll, the log is asked as by one.
   */
  public LogHead poll() {
    long askedAtNanos = System.nanoTime();
    pause();
    return insist(() -> headSince(askedAtNanos));
  }

  /**
   * Waits for a snapshot that holds all that was acknowledged before this call. Empty if none
   * comes, as when no worker runs.
   */
  public Optional<LogHead> awaitSnapshot() {
    LogHead head = head();
    long startNanos = System.nanoTime(); // The first head may take long, and is no wait.
    for (long wanted = head.nextPosition();
        head.snapshot().position() < wanted || !head.isSnapshotChecked();
        head = poll()) {
      if (System.nanoTime() - startNanos > SNAPSHOT_TIMEOUT_NANOS) {
        return Optional.empty();
      }
    }
    return Optional.of(head);
  }

  /**
   * Waits until all that was acknowledged before this call is settled, and returns a head with
   * nothing else. If that does not come, as when no worker runs, the head has unsettled batches.
   */
  public LogHead awaitSettled() {
    LogHead head = head();
    long startNanos = System.nanoTime(); // The first head may take long, and is no wait.
    for (long wanted = head.nextPosition(); head.endPosition() < wanted; head = poll()) {
      if (System.nanoTime() - startNanos > Math.min(timeout.toNanos(), SNAPSHOT_TIMEOUT_NANOS)) {
        return head();
      }
    }
    return head.withoutUnsettled();
  }

  /**
   * Whether a base that began before that snapshot was under way at the last head that was read.
   */
  public synchronized boolean isWritingBaseBefore(long number) {
    return logState.unfinishedBase().filter(base -> base.start().number() < number).isPresent();
  }

  /** Keeps the log from dropping a record of the last head whose append was never acknowledged. */
  public void secureHead() {
    try {
      log.secureEnd(Streams.CONTROL, new ControlRecord.LeaderProbe().toBytes());
    } catch (LogUnavailable _) {
      // A log that takes no appends must still be readable. Nothing acknowledged is at stake.
    }
  }

  /** See {@link ControlLogState#tailOfCheckedSnapshot}. It is as of the last head that was read. */
  public synchronized Optional<ControlLogState.Tail> tailOfCheckedSnapshot() {
    return logState.tailOfCheckedSnapshot();
  }

  /** Keeps the last that it loaded, which is for the latest code. */
  public Program program(DeployedCode code) {
    synchronized (programLock) {
      if (!code.blobRef().equals(loadedCode)) {
        program = Programs.load(code(code.blobRef()));
        loadedCode = code.blobRef();
      }
      return program;
    }
  }

  /** Readers cross a deploy at about one time, so they share the last that was asked for. */
  public Program replacedProgram(BlobRef blobRef) {
    synchronized (programLock) {
      Program loaded = blobRef.equals(replacedCode) ? replacedProgram.get() : null;
      if (loaded == null) {
        loaded = Programs.load(code(blobRef));
        replacedProgram = new WeakReference<>(loaded);
        replacedCode = blobRef;
      }
      return loaded;
    }
  }

  public byte[] code(BlobRef blobRef) {
    return insist(() -> Blobs.read(log, blobRef));
  }

  /** Reads an index or a part of the delta of that number. Throws {@link LogTrimmed}. */
  public byte[] state(long number, BlobRef blobRef) {
    return state(number, List.of(blobRef)).getFirst();
  }

  /** Likewise for several, of that delta and later ones. */
  List<byte[]> state(long number, List<BlobRef> blobRefs) {
    return unlessTrimmed(
        latest -> number >= latest.oldestKeptNumber(), () -> Blobs.read(log, blobRefs));
  }

  /** Reads a part of a delta, a base or a layer. Throws {@link LogTrimmed}. */
  public byte[] part(SnapshotIndex index, SnapshotPart part) {
    return unlessTrimmed(index::isKeptAt, () -> Blobs.read(log, part.blobRef()));
  }

  /** Likewise for several, which belong to those indexes. */
  List<byte[]> parts(List<SnapshotIndex> indexes, List<BlobRef> blobRefs) {
    return unlessTrimmed(
        latest -> indexes.stream().allMatch(index -> index.isKeptAt(latest)),
        () -> Blobs.read(log, blobRefs));
  }

  /** The index of a base's full copy, which must not be empty. Throws {@link LogTrimmed}. */
  public SnapshotIndex fullCopyOf(Snapshot.Base base) {
    return unlessTrimmed(keeps(base), () -> StateIndexes.read(log, base.index()));
  }

  /** As {@link StateIndexes#layersAfter}. Throws {@link LogTrimmed}. */
  public List<SnapshotIndex> layersAfter(long number, Snapshot.Base base) {
    return unlessTrimmed(keeps(base), () -> StateIndexes.layersAfter(log, number, base));
  }

  private static Predicate<Snapshot> keeps(Snapshot.Base base) {
    return latest -> base.number() >= latest.oldestBaseNumber();
  }

  /**
   * The log's time when that base was begun, or zero for the empty one. Throws {@link LogTrimmed}.
   */
  public long timeMillisOf(Snapshot.Base base) {
    return base.number() == 0 ? 0 : fullCopyOf(base).previous().timeMillis();
  }

  /**
   * A batch after the snapshot of that number, with its parts inline. Throws {@link LogTrimmed}.
   */
  public LoggedBatch input(long afterNumber, LoggedBatch logged) {
    return input(afterNumber, List.of(logged)).getFirst();
  }

  /** Likewise for several, with one read of each stream. */
  public List<LoggedBatch> input(long afterNumber, List<LoggedBatch> batches) {
    List<BlobRef> apart =
        batches.stream().flatMap(each -> partsOf(each, BlobRef.class).stream()).toList();
    Iterator<byte[]> read =
        unlessTrimmed(
                latest -> afterNumber >= latest.oldestInputNumber(), () -> Blobs.read(log, apart))
            .iterator();
    List<LoggedBatch> whole = new ArrayList<>();
    for (LoggedBatch each : batches) {
      List<Payload> parts = new ArrayList<>(partsOf(each, Payload.InlinePayload.class));
      partsOf(each, BlobRef.class).forEach(_ -> parts.add(new Payload.InlinePayload(read.next())));
      whole.add(each.withParts(parts));
    }
    return whole;
  }

  private static <T extends Payload> List<T> partsOf(LoggedBatch batch, Class<T> kind) {
    return batch.parts().stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** A read of a trimmed record fails like any other, so only the latest snapshot can tell. */
  private <T> T unlessTrimmed(Predicate<Snapshot> isKeptAt, Supplier<T> read) {
    return insist(
        () -> {
          try {
            return read.get();
          } catch (LogUnavailable failure) {
            if (!isKeptAt.test(headSince(System.nanoTime()).snapshot())) {
              throw new LogTrimmed("the log was trimmed faster than it was read");
            }
            throw failure;
          }
        });
  }

  private synchronized LogHead headSince(long nanos) {
    if (logState == null || readAtNanos - nanos < 0) {
      long startNanos = System.nanoTime();
      log.confirmEnd(Streams.CONTROL);
      logState = logState == null ? ControlLogState.read(log) : logState.readOn(log);
      readAtNanos = startNanos;
    }
    if (logState.snapshot().isEmpty()) {
      throw new LogUnavailable("no cluster has run on this log");
    }
    return headOf(new AcknowledgedState(logState, logState));
  }

  private synchronized LogHead wholeHeadSince(long nanos) {
    var _ = headSince(nanos);
    AcknowledgedState state = AcknowledgedState.after(logState, log);
    logState = state.copied();
    return headOf(state);
  }

  /** What only spools hold counts as unsettled, so that no reader takes it for final. */
  private static LogHead headOf(AcknowledgedState state) {
    ControlLogState whole = state.whole();
    List<LoggedBatch> settled = List.copyOf(state.copied().batches());
    return new LogHead(
        whole.snapshot().orElseThrow(),
        whole.code().orElseThrow(),
        settled,
        Stream.concat(
                whole.batches().stream().skip(settled.size()), whole.unsettledBatches().stream())
            .toList(),
        whole.timeline(),
        whole.version());
  }

  private <T> T insist(Supplier<T> work) {
    for (long startNanos = System.nanoTime(); ; pause()) {
      try {
        return work.get();
      } catch (LogUnavailable failure) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw failure;
        }
      }
    }
  }

  private static void pause() {
    try {
      Thread.sleep(POLL_MILLIS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interrupted);
    }
  }
}
