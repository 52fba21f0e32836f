package baton.engine.cluster.snapshot;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.cluster.storage.BaseReader;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message.Report;
import baton.engine.cluster.wire.Message.Task;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Writes this worker's part of a base, which is a full copy of the state that lets the log be
 * trimmed. It copies the partitions from its disk to the log a few megabytes at a time, at a
 * limited rate.
 *
 * <p>The log may take far less than that rate. So the size of an append follows how long the last
 * one took, and a failure costs only that append. It is no sign that the worker is cut off: batches
 * and deltas show that.
 */
public final class BaseWriter {
  private static final int MAX_STEP_BYTES = 8 << 20;

  /** A step's worth is always in memory, so a worker with little room for changes takes less. */
  private static final int STEPS_IN_THE_UNCUT_BYTES = 4;

  private static final long MIN_APPEND_BYTES = 256 << 10;

  /** Deltas queue behind an append, so each should take between half of this and all of it. */
  private static final long SLOW_APPEND_MILLIS = 600;

  /** Lets what is left of a failed append drain from the link. */
  private static final long PAUSE_MILLIS = 500;

  private final SnapshotSettings settings;
  private final WorkerClock clock;
  private final Log log;
  private final Disk disk;
  private final Jobs jobs;
  private final LocalSnapshotStore localStore;
  private final ReportAggregator reports;
  private final int self;
  private final int workerCount;
  private final BitSet owned;
  private final long stepBytes;
  private final List<SnapshotPart> parts = new ArrayList<>();
  private final List<Chunk> unappended = new ArrayList<>();
  private long appendBytes = MIN_APPEND_BYTES;
  private int failureCount;
  private boolean isLastStep;
  private long stepStartedAt;
  private long number;
  private BitSet slice;
  private long nextStepAt = NEVER;

  /** Null until the first step of a slice. */
  private BaseReader reader;

  public BaseWriter(
      SnapshotSettings settings,
      WorkerClock clock,
      Log log,
      Disk disk,
      Jobs jobs,
      MemberChannel channel,
      LocalSnapshotStore localStore,
      ReportAggregator reports) {
    this.settings = settings;
    this.clock = clock;
    this.log = log;
    this.disk = disk;
    this.jobs = jobs;
    this.localStore = localStore;
    this.reports = reports;
    self = channel.self();
    workerCount = channel.roster().size();
    owned = channel.roster().assignments().get(self).owned();
    stepBytes = Math.clamp(settings.maxUncutBytes() / STEPS_IN_THE_UNCUT_BYTES, 1, MAX_STEP_BYTES);
  }

  /**
   * Starts a slice of a base. The workers' first steps are staggered, so that they do not all write
   * at once.
   */
  public void write(long snapshotNumber, BitSet partitions) {
    slice = (BitSet) owned.clone();
    slice.and(partitions);
    number = snapshotNumber;
    nextStepAt = clock.now() + millisFor(self * stepBytes);
  }

  public void tick() {
    if (clock.now() < nextStepAt || localStore.lowestWatermark(owned) < number) {
      return;
    }
    nextStepAt = NEVER;
    if (!unappended.isEmpty()) {
      append();
      return;
    }
    if (reader == null) {
      reader = new BaseReader(disk, slice, localStore.horizonMillis(), stepBytes);
    }
    BaseReader running = reader;
    long startedAt = clock.now();
    jobs.insist(
        _ -> running.next(),
        step -> {
          unappended.addAll(step.chunks());
          isLastStep = step.isLast();
          stepStartedAt = startedAt;
          append();
        });
  }

  /** Call it when the generation ends. */
  public void close() {
    if (reader != null) {
      reader.cancel();
    }
  }

  private void append() {
    if (unappended.isEmpty()) {
      endStep();
      return;
    }
    int count = 0;
    for (long bytes = 0; count < unappended.size() && bytes < appendBytes; count++) {
      bytes += unappended.get(count).bytes().length;
    }
    List<Chunk> chunks = List.copyOf(unappended.subList(0, count));
    int stream = Streams.state(self + failureCount);
    long startedAt = clock.now();
    jobs.attempt(
        () -> Chunk.appendAll(log, stream, chunks),
        written -> {
          parts.addAll(written);
          unappended.subList(0, chunks.size()).clear();
          long millis = clock.now() - startedAt;
          if (millis > SLOW_APPEND_MILLIS) {
            resize(appendBytes / 2);
          } else if (millis < SLOW_APPEND_MILLIS / 2 && !unappended.isEmpty()) {
            resize(2 * appendBytes);
          }
          append();
        },
        () -> {
          failureCount++;
          resize(appendBytes / 2);
          nextStepAt = clock.now() + PAUSE_MILLIS;
        });
  }

  private void resize(long bytes) {
    appendBytes = Math.clamp(bytes, MIN_APPEND_BYTES, MAX_STEP_BYTES);
  }

  private void endStep() {
    if (isLastStep) {
      reports.add(self, new Report(Task.BASE, number, List.copyOf(parts)));
      parts.clear();
      reader = null;
    } else {
      nextStepAt = stepStartedAt + millisFor(workerCount * stepBytes);
    }
  }

  private long millisFor(long bytes) {
    return 1_000 * bytes / settings.baseBytesPerSecond();
  }
}
