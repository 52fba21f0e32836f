package baton.engine.cluster.snapshot;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.cluster.storage.BaseFiles;
import baton.engine.cluster.storage.BasePlace;
import baton.engine.cluster.storage.BaseReader;
import baton.engine.cluster.storage.BucketOwnership;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.LayerReader;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message.Report;
import baton.engine.cluster.wire.Message.Task;
import baton.engine.cluster.wire.Message.WriteBase;
import baton.engine.cluster.wire.Message.WriteLayer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Writes this worker's part of a base, which is a full copy of its partitions from its disk, or of
 * a layer, which merges their latest deltas. Either lets the log be trimmed. It goes a few
 * megabytes at a time, at a limited rate.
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

  /** Other appends queue behind one, so each should take between half of this and all of it. */
  private static final long SLOW_APPEND_MILLIS = 600;

  /** Lets what is left of a failed append drain from the link. */
  private static final long PAUSE_MILLIS = 500;

  /** A bucket takes any rate, so there the limit only leaves each worker most of its cores. */
  private static final int WORKERS_THAT_SHARE_A_BUCKETS_RATE = 4;

  private final SnapshotSettings settings;
  private final WorkerClock clock;
  private final Log log;
  private final Disk disk;
  private final Jobs jobs;
  private final LocalSnapshotStore localStore;
  private final ReportAggregator reports;
  private final int version;
  private final int self;
  private final int workerCount;
  private final BitSet owned;
  private final long stepBytes;
  private long appendBytes = MIN_APPEND_BYTES;
  private int failureCount;

  /** Null while there is none. A base takes the place of a layer that is under way. */
  private Writing writing;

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
    version = channel.roster().version();
    self = channel.self();
    workerCount = channel.roster().size();
    owned = channel.roster().assignments().get(self).owned();
    stepBytes = Math.clamp(settings.maxUncutBytes() / STEPS_IN_THE_UNCUT_BYTES, 1, MAX_STEP_BYTES);
  }

  public void write(WriteBase order) {
    writing = new Slice(order);
  }

  public void write(WriteLayer order) {
    writing = new Layer(order);
  }

  /** While it holds layers, none is finished, and so the log keeps the latest deltas. */
  public void tick(boolean holdsLayers) {
    if (writing != null
        && clock.now() >= writing.nextStepAt
        && !(holdsLayers && writing instanceof Layer)) {
      writing.goOn();
    }
  }

  /** Call it when the generation ends. */
  public void close() {
    if (writing instanceof Slice slice && slice.reader != null) {
      slice.reader.cancel();
    }
  }

  private void resize(long bytes) {
    appendBytes = Math.clamp(bytes, MIN_APPEND_BYTES, MAX_STEP_BYTES);
  }

  /** The time in which that many workers may each write a step. */
  private long millisForSteps(int count) {
    return 1_000 * count * stepBytes / settings.baseBytesPerSecond();
  }

  private abstract class Writing {
    final long number;
    final BaseFiles files;
    final List<SnapshotPart> parts = new ArrayList<>();
    long nextStepAt;
    long stepStartedAt;
    private final List<Chunk> unwritten = new ArrayList<>();
    private boolean isLastStep;

    Writing(long number, String filePrefix) {
      this.number = number;
      files = new BaseFiles(log, BasePlace.at(version, !filePrefix.isEmpty()), filePrefix);
    }

    abstract boolean canRead();

    /** Returns the work for a job. */
    abstract Supplier<BaseReader.Step> nextStep();

    abstract long nextStepDueAt();

    abstract Report report();

    void goOn() {
      if (!unwritten.isEmpty()) {
        nextStepAt = NEVER;
        append();
      } else if (canRead()) {
        nextStepAt = NEVER;
        stepStartedAt = clock.now();
        jobs.attempt(
            nextStep(),
            step -> {
              unwritten.addAll(step.chunks());
              isLastStep = step.isLast();
              append();
            },
            () -> nextStepAt = clock.now() + PAUSE_MILLIS);
      }
    }

    private void append() {
      if (writing != this) {
        return;
      } else if (unwritten.isEmpty()) {
        endStep();
        return;
      }
      long mostBytes = files.place() == BasePlace.BUCKET ? MAX_STEP_BYTES : appendBytes;
      int count = 0;
      for (long bytes = 0; count < unwritten.size() && bytes < mostBytes; count++) {
        bytes += unwritten.get(count).bytes().length;
      }
      List<Chunk> chunks = List.copyOf(unwritten.subList(0, count));
      int choice = self + failureCount;
      long startedAt = clock.now();
      Snapshot.Base committed = localStore.base();
      jobs.attempt(
          () -> {
            BucketOwnership.requireNamedBy(committed, log);
            return files.writeParts(chunks, choice);
          },
          written -> {
            parts.addAll(written);
            unwritten.subList(0, chunks.size()).clear();
            long millis = clock.now() - startedAt;
            if (millis > SLOW_APPEND_MILLIS) {
              resize(appendBytes / 2);
            } else if (millis < SLOW_APPEND_MILLIS / 2 && !unwritten.isEmpty()) {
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

    private void endStep() {
      if (isLastStep) {
        writing = null;
        reports.add(self, report());
      } else {
        nextStepAt = nextStepDueAt();
      }
    }
  }

  /** The workers' first steps are staggered, so that they do not all write at once. */
  private final class Slice extends Writing {
    private final BitSet partitions = (BitSet) owned.clone();
    private final int sharerCount;

    /** Null until the first step. */
    private BaseReader reader;

    Slice(WriteBase order) {
      super(order.number(), order.filePrefix());
      partitions.and(order.partitions());
      sharerCount =
          files.place() == BasePlace.BUCKET
              ? Math.min(workerCount, WORKERS_THAT_SHARE_A_BUCKETS_RATE)
              : workerCount;
      nextStepAt = clock.now() + millisForSteps(self % sharerCount);
    }

    @Override
    boolean canRead() {
      return localStore.lowestWatermark(owned) >= number;
    }

    @Override
    Supplier<BaseReader.Step> nextStep() {
      if (reader == null) {
        reader = new BaseReader(disk, partitions, localStore.horizonMillis(), stepBytes);
      }
      return reader::next;
    }

    @Override
    long nextStepDueAt() {
      return stepStartedAt + millisForSteps(sharerCount);
    }

    @Override
    Report report() {
      return new Report(Task.BASE, number, List.copyOf(parts));
    }
  }

  /** It goes at the rate of a base in the log, or faster if it would else fall behind. */
  private final class Layer extends Writing {
    private final LayerReader reader;
    private final long startedAt = clock.now();
    private final long mostMillis;

    Layer(WriteLayer order) {
      super(order.last().number(), order.filePrefix());
      reader =
          new LayerReader(
              log, owned, order.afterNumber(), order.last(), stepBytes, disk.hashSeed());
      mostMillis = order.mostMillis();
      nextStepAt = startedAt + Math.min(millisForSteps(self), mostMillis / 4 * self / workerCount);
    }

    @Override
    boolean canRead() {
      return true;
    }

    @Override
    Supplier<BaseReader.Step> nextStep() {
      return reader::next;
    }

    @Override
    long nextStepDueAt() {
      return Math.min(
          stepStartedAt + millisForSteps(workerCount),
          startedAt + (long) (reader.progress() * mostMillis));
    }

    @Override
    Report report() {
      return new Report(Task.LAYER, number, List.copyOf(parts.reversed()), reader.datedBytes());
    }
  }
}
