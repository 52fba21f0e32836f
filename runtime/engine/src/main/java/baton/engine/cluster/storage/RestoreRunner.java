package baton.engine.cluster.storage;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.port.BucketUnavailable;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Runs one {@link Restore} at a time. Its steps are fetched ahead and written in order. A large one
 * takes minutes, so a failed read costs it only that step, and any read that succeeds resets the
 * timeout after which a worker that cannot use the log leaves its generation.
 */
final class RestoreRunner {
  /** A step that took longer was waiting for the log, so the pause after it is not made longer. */
  private static final long LONGEST_STEP_MILLIS = 250;

  /** A fetch that took less leaves room on the link for another beside it. */
  private static final long QUICK_FETCH_MILLIS = 500;

  /** Well below the time after which a worker that cannot use the log leaves its generation. */
  private static final long BUCKET_PATIENCE_MILLIS = 1_000;

  /** How much of the machine a restore may use. */
  enum Effort {
    /** Somebody is waiting for it, and nothing else runs. */
    ALL_CORES(4, 0),
    ONE_CORE(1, 0),
    /** It rests for twice as long as each step took. */
    THIRD_OF_A_CORE(1, 2);

    private final int stepsAhead;
    private final int restFactor;

    Effort(int stepsAhead, int restFactor) {
      this.stepsAhead = stepsAhead;
      this.restFactor = restFactor;
    }
  }

  /** A step that has been begun, and is not yet on the disk. */
  private static final class Begun {
    final Restore.Step step;
    final long startedAt;
    boolean isFetching;
    Restore.Fetched fetched;

    Begun(Restore.Step step, long startedAt) {
      this.step = step;
      this.startedAt = startedAt;
    }
  }

  private final long maxUncutBytes;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Log log;
  private final Disk disk;
  private final Witness witness;
  private final Jobs jobs;
  private final Consumer<Restore> restored;
  private final Consumer<Restore> dropped;
  private final ArrayDeque<Begun> begun = new ArrayDeque<>();

  /** Null while the fetcher is free. */
  private Restore restore;

  /** Null until the restore has been planned. */
  private ArrayDeque<Restore.Step> unbegun;

  private Effort effort = Effort.ONE_CORE;
  private int readCount;
  private boolean isWriting;
  private boolean hasReadFailed;
  private boolean hasBucketFailed;
  private boolean isUnwanted;
  private int maxReadCount = Effort.ALL_CORES.stepsAhead;
  private long failingSince = NEVER;
  private long lastFailedAt;
  private long restUntil;

  RestoreRunner(
      long maxUncutBytes,
      WorkerClock clock,
      Telemetry telemetry,
      Log log,
      Disk disk,
      Witness witness,
      Jobs jobs,
      Consumer<Restore> restored,
      Consumer<Restore> dropped) {
    this.maxUncutBytes = maxUncutBytes;
    this.clock = clock;
    this.telemetry = telemetry;
    this.log = log;
    this.disk = disk;
    this.witness = witness;
    this.jobs = jobs;
    this.restored = restored;
    this.dropped = dropped;
  }

  boolean isBusy() {
    return restore != null;
  }

  void start(Restore next, Effort firstEffort) {
    restore = next;
    effort = firstEffort;
    restUntil = 0;
    advance();
  }

  /** Ends the pacing of the present restore. */
  void hurry() {
    if (effort == Effort.THIRD_OF_A_CORE) {
      effort = Effort.ONE_CORE;
      restUntil = 0;
    }
  }

  /**
   * The cluster now waits for these partitions. If they are most of the present restore, that goes
   * on at full speed. If they are less, it is dropped, so that they can be restored alone.
   */
  void makeWayFor(BitSet awaited) {
    if (restore != null && restore.partitions.intersects(awaited)) {
      BitSet shared = (BitSet) restore.partitions.clone();
      shared.and(awaited);
      isUnwanted = 2 * shared.cardinality() < restore.partitions.cardinality();
      effort = Effort.ALL_CORES;
      restUntil = 0;
    }
  }

  /**
   * Only these partitions are still awaited. The present restore is dropped if they are under half
   * of what it fetches from nothing, since its other partitions cannot be used before it ends.
   */
  void narrowTo(BitSet awaited) {
    if (restore != null) {
      BitSet kept = (BitSet) restore.fromNothing.clone();
      kept.and(awaited);
      isUnwanted = 2 * kept.cardinality() < restore.fromNothing.cardinality();
    }
  }

  /** Drops a restore that the bucket has failed for a while, and returns its partitions. */
  Optional<BitSet> abandonIfTheBucketFails() {
    if (!hasReadFailed || !hasBucketFailed || troubleMillis() < BUCKET_PATIENCE_MILLIS) {
      return Optional.empty();
    }
    isUnwanted = true;
    forgetTrouble();
    return Optional.of(restore.partitions);
  }

  void tick(Predicate<Restore> isWorthResuming) {
    if (isUnwanted && readCount == 0 && !isWriting) {
      end(dropped);
    }
    if (hasReadFailed && readCount == 0 && !isWriting) {
      hasReadFailed = false;
      if (isWorthResuming.test(restore)) {
        telemetry.count("restores_resumed", 1);
      } else {
        end(dropped);
      }
    }
    if (isBusy()) {
      advance();
    }
  }

  /** A read that is still under way does not count, since on a slow link it takes long. */
  long troubleMillis() {
    return failingSince == NEVER ? 0 : lastFailedAt - failingSince;
  }

  void forgetTrouble() {
    failingSince = NEVER;
  }

  private void advance() {
    if (isUnwanted) {
      return;
    } else if (unbegun == null) {
      if (readCount == 0 && !hasReadFailed) {
        plan();
      }
    } else if (unbegun.isEmpty() && begun.isEmpty()) {
      end(restored);
    } else {
      if (!hasReadFailed) {
        fetchAhead();
      }
      if (!isWriting && begun.peek() instanceof Begun first && first.fetched != null) {
        write(first);
      }
    }
  }

  private void plan() {
    Restore running = restore;
    readCount++;
    jobs.attemptOrTell(
        () -> {
          witness.compare(running.target);
          witness.stamp(running.target);
          return running.plan(log, disk, maxUncutBytes);
        },
        (List<Restore.Step> steps) -> {
          unbegun = new ArrayDeque<>(steps);
          readSucceeded();
        },
        this::readFailed);
  }

  private void fetchAhead() {
    while (begun.size() < effort.stepsAhead && !unbegun.isEmpty() && clock.now() >= restUntil) {
      begun.add(new Begun(unbegun.remove(), clock.now()));
    }
    for (Begun each : begun) {
      if (each.fetched == null && !each.isFetching && readCount < maxReadCount) {
        fetch(each);
      }
    }
  }

  private void fetch(Begun next) {
    next.isFetching = true;
    long startedAt = clock.now();
    readCount++;
    jobs.attemptOrTell(
        () -> next.step.fetch(log),
        fetched -> {
          next.isFetching = false;
          next.fetched = fetched;
          if (clock.now() - startedAt < QUICK_FETCH_MILLIS) {
            maxReadCount = Math.min(Effort.ALL_CORES.stepsAhead, maxReadCount + 1);
          }
          readSucceeded();
        },
        failure -> {
          next.isFetching = false;
          readFailed(failure);
        });
  }

  private void write(Begun first) {
    isWriting = true;
    Restore.Fetched fetched = first.fetched;
    jobs.insist(
        _ -> {
          fetched.writeTo(disk);
          return fetched;
        },
        _ -> {
          isWriting = false;
          begun.remove();
          long stepMillis = Math.min(clock.now() - first.startedAt, LONGEST_STEP_MILLIS);
          restUntil = clock.now() + effort.restFactor * stepMillis;
          advance();
        });
  }

  private void readSucceeded() {
    readCount--;
    forgetTrouble();
    advance();
  }

  private void readFailed(LogUnavailable failure) {
    readCount--;
    hasBucketFailed = failure instanceof BucketUnavailable;
    failingSince = Math.min(failingSince, clock.now());
    lastFailedAt = clock.now();
    maxReadCount = 1;
    hasReadFailed = true;
  }

  private void end(Consumer<Restore> listener) {
    Restore ended = restore;
    restore = null;
    unbegun = null;
    begun.clear();
    hasReadFailed = false;
    isUnwanted = false;
    listener.accept(ended);
  }
}
