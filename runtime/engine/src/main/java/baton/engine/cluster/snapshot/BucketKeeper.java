package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketFileLost;
import baton.engine.cluster.port.BucketNotOwned;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.storage.BaseScrubber;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.storage.BucketOwnership;
import baton.engine.cluster.storage.BucketVouchers;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.Map;
import java.util.Optional;

/**
 * Deletes from the bucket the bases that no committed snapshot keeps, by the rules of {@link
 * BucketOwnership}. It also keeps a <em>mark</em> there, a tiny file that is named for a recent
 * snapshot. By that a copy of the log sees that its original has gone on, long before the next
 * layer. And it asks for a new base if the bucket has lost a file. It has its own jobs, so that a
 * bucket which is slow or down holds up no trim.
 */
final class BucketKeeper {
  private static final long SCRUB_MILLIS = 60_000;

  private final long periodMillis;
  private final Telemetry telemetry;
  private final Log log;
  private final Bucket bucket;
  private final Jobs jobs;
  private final Periodic turn;
  private final Periodic grace;
  private final Periodic registration;
  private final Periodic scrub;
  private final BaseScrubber scrubber;
  private final BaseScrubber sweepsScrubber;
  private final Runnable needsBase;
  private boolean isMarking;
  private boolean isSweeping;
  private boolean isScrubbing;
  private boolean isRegistering;
  private boolean hasVouched;

  /** The latest, even if an earlier leader has committed it. */
  private Snapshot known;

  /** The latest that this leader has committed, or null. */
  private Snapshot latest;

  private Timeline timeline;

  /** The bucket has been cleared of the bases before this number. */
  private long sweptNumber;

  /** The snapshot whose earlier bases go once the grace is over, or null. */
  private Snapshot toSweep;

  private long markedNumber;

  /** Null until this leader has written one. Those of earlier leaders go with their base. */
  private String mark;

  BucketKeeper(
      long periodMillis,
      WorkerClock clock,
      Telemetry telemetry,
      Log log,
      Jobs jobs,
      Snapshot inherited,
      Runnable needsBase) {
    this.needsBase = needsBase;
    this.periodMillis = periodMillis;
    this.telemetry = telemetry;
    this.log = log;
    bucket = log.bucket().orElseThrow();
    known = inherited;
    registration = new Periodic(clock);
    this.jobs = jobs;
    turn = new Periodic(clock);
    grace = new Periodic(clock);
    scrubber = new BaseScrubber(log);
    sweepsScrubber = new BaseScrubber(log);
    scrub = new Periodic(clock);
    scrub.restart(SCRUB_MILLIS);
  }

  void committed(Snapshot snapshot, Timeline itsTimeline) {
    known = snapshot;
    if (snapshot.base().lastIndex().isInBucket()) {
      latest = snapshot;
      timeline = itsTimeline;
    }
  }

  void tick() {
    if (known.base().lastIndex().isInBucket()
        && !isRegistering
        && registration.isDue(periodMillis)) {
      register();
    }
    if (known.base().lastIndex().isInBucket() && !isScrubbing && scrub.isDue(SCRUB_MILLIS)) {
      scrub();
    }
    boolean hasWork =
        latest != null
            && (latest.number() > markedNumber || latest.oldestBaseNumber() > sweptNumber);
    if (hasWork && !isMarking && turn.isDue(periodMillis)) {
      isMarking = true;
      Snapshot marked = latest;
      String old = mark;
      Optional<Timeline> unvouched = Optional.of(timeline).filter(_ -> !hasVouched);
      jobs.attempt(
          () -> {
            BucketOwnership.requireNamedBy(marked.base(), log);
            unvouched.ifPresent(each -> BucketVouchers.renew(bucket, marked, each));
            return replaceMark(old, marked);
          },
          name -> {
            hasVouched = true;
            mark = name;
            markedNumber = marked.number();
            isMarking = false;
            sweep();
          },
          () -> isMarking = false);
    }
  }

  /** An idle leader does so too, since a copy that has served nothing still needs the bases. */
  private void register() {
    isRegistering = true;
    Snapshot snapshot = known;
    jobs.attempt(
        () -> BucketOwnership.register(log, snapshot),
        _ -> isRegistering = false,
        () -> isRegistering = false);
  }

  private void scrub() {
    isScrubbing = true;
    Snapshot snapshot = known;
    jobs.attemptOrTell(
        () -> {
          scrubber.pass(snapshot);
          return snapshot;
        },
        _ -> isScrubbing = false,
        failure -> {
          isScrubbing = false;
          replaceIfLost(snapshot, failure);
        });
  }

  private void replaceIfLost(Snapshot read, LogUnavailable failure) {
    if (failure instanceof BucketFileLost && known.base().number() == read.base().number()) {
      telemetry.count("bucket_losses_found", 1);
      needsBase.run();
    }
  }

  /** Runs in a job. */
  private String replaceMark(String old, Snapshot marked) {
    String name =
        bucket.write(BucketNames.prefixOf(marked.base().number(), marked) + "mark-", new byte[1]);
    if (old != null && !old.equals(name)) {
      bucket.delete(old);
    }
    return name;
  }

  /** It reads all of the state, so marks go on beside it. */
  private void sweep() {
    if (toSweep == null && latest.oldestBaseNumber() > sweptNumber) {
      toSweep = latest;
      grace.restart(BucketNames.GRACE_PERIODS * periodMillis);
    }
    if (isSweeping || toSweep == null || !grace.isDue(0)) {
      return;
    }
    isSweeping = true;
    String prefix = BucketNames.prefixOf(latest.clusterId());
    jobs.attempt(() -> bucket.sizes(prefix), this::deleteUnneeded, this::rest);
  }

  private void deleteUnneeded(Map<String, Long> sizes) {
    Snapshot earlier = toSweep;
    Snapshot snapshot = latest;
    Timeline itsTimeline = timeline;
    jobs.attemptOrTell(
        () -> BucketOwnership.sweep(log, sweepsScrubber, sizes, earlier, snapshot, itsTimeline),
        count -> {
          telemetry.count("bucket_files_deleted", count);
          sweptNumber = earlier.oldestBaseNumber();
          toSweep = null;
          rest();
        },
        failure -> {
          telemetry.count("bucket_sweeps_refused", failure instanceof BucketNotOwned ? 1 : 0);
          if (failure instanceof BucketNotOwned) {
            toSweep = null; // Bases that are given up later may go.
          }
          replaceIfLost(snapshot, failure);
          rest();
        });
  }

  private void rest() {
    isSweeping = false;
  }
}
