package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.List;
import java.util.Set;

/**
 * Deletes from the bucket the bases that no committed snapshot keeps, by the rules of {@link
 * BucketNames}. It also keeps a <em>mark</em> there, a tiny file that is named for a recent
 * snapshot. By that a copy of the log sees that its original has gone on, long before the next
 * layer. It has its own jobs, so that a bucket which is slow or down holds up no trim.
 */
final class BucketKeeper {
  private final long periodMillis;
  private final Telemetry telemetry;
  private final Bucket bucket;
  private final Jobs jobs;
  private final Periodic turn;
  private final Periodic grace;
  private boolean isBusy;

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
      long periodMillis, WorkerClock clock, Telemetry telemetry, Bucket bucket, Jobs jobs) {
    this.periodMillis = periodMillis;
    this.telemetry = telemetry;
    this.bucket = bucket;
    this.jobs = jobs;
    turn = new Periodic(clock);
    grace = new Periodic(clock);
  }

  void committed(Snapshot snapshot, Timeline itsTimeline) {
    if (snapshot.base().lastIndex().isInBucket()) {
      latest = snapshot;
      timeline = itsTimeline;
    }
  }

  void tick() {
    boolean hasWork =
        latest != null
            && (latest.number() > markedNumber || latest.oldestBaseNumber() > sweptNumber);
    if (hasWork && !isBusy && turn.isDue(periodMillis)) {
      isBusy = true;
      Snapshot marked = latest;
      String old = mark;
      jobs.attempt(
          () -> replaceMark(old, marked),
          name -> {
            mark = name;
            markedNumber = marked.number();
            sweep();
          },
          this::rest);
    }
  }

  /** Runs in a job. */
  private String replaceMark(String old, Snapshot marked) {
    String name =
        bucket.write(BucketNames.prefixOf(marked.base().number(), marked) + "mark-", new byte[1]);
    if (old != null) {
      bucket.delete(old);
    }
    return name;
  }

  private void sweep() {
    if (toSweep == null && latest.oldestBaseNumber() > sweptNumber) {
      toSweep = latest;
      grace.restart(BucketNames.GRACE_PERIODS * periodMillis);
    }
    if (toSweep == null || !grace.isDue(0)) {
      rest();
      return;
    }
    String prefix = BucketNames.prefixOf(latest.clusterId());
    jobs.attempt(() -> bucket.sizes(prefix).keySet(), this::deleteUnneeded, this::rest);
  }

  private void deleteUnneeded(Set<String> names) {
    Snapshot earlier = toSweep;
    Snapshot snapshot = latest;
    Timeline itsTimeline = timeline;
    jobs.attempt(
        () -> {
          List<String> old = BucketNames.unneeded(names, earlier, snapshot, itsTimeline);
          old.forEach(bucket::delete);
          return old.size();
        },
        count -> {
          telemetry.count("bucket_files_deleted", count);
          sweptNumber = earlier.oldestBaseNumber();
          toSweep = null;
          rest();
        },
        this::rest);
  }

  private void rest() {
    isBusy = false;
  }
}
