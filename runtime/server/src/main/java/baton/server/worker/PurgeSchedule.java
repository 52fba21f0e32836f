package baton.server.worker;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.settings.Settings;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.disk.HashDisk;
import baton.steps.program.Program;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted and expired data from the files periodically. Ordinary compaction and bases
 * happen only after enough writes, which on a quiet cluster may be never. So once a period each
 * worker compacts its store, and the leader starts new log files and a base so that the old files
 * can be trimmed. Unlike {@code baton purge}, that takes nothing from a reader of the feed or a
 * backup that keeps up.
 *
 * <p>The ages of the store and of the base are stored with them, so restarts cannot put it off.
 */
final class PurgeSchedule implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeSchedule.class);
  private static final long POLL_MILLIS = 1_000;

  /** Unless a period is set, since the feed may then keep as little as half of one. */
  private static final int MIN_USUAL_SECONDS = 60;

  /** With no period set and no expiry. */
  private static final Duration DEFAULT_PERIOD = Duration.ofDays(1);

  /** A process begins no purge in this part of a period, since it is busiest just after a start. */
  private static final int PERIOD_IN_WARM_UPS = 1_000;

  /** A period is stretched so that rewriting a large state takes at most a tenth of it. */
  private static final int PERIOD_IN_REWRITES = 10;

  /**
   * The next generation goes on from the last logged horizon, so an idle one logs it this often.
   */
  private static final Duration HORIZON_PERIOD = Duration.ofMinutes(1);

  private final EngineThread engine;
  private final ClusterMember self;
  private final Purger purger;
  private final LogReader reader;
  private final HashDisk disk;
  private final CodeVersions codeVersions;
  private final long startNanos = System.nanoTime();
  private boolean isLogUpgraded;

  /** The last version that needs no more sweeping. */
  private Program sweptFor;

  private long nextSweepNanos = System.nanoTime();

  private long nextHorizonNanos = System.nanoTime() + HORIZON_PERIOD.toNanos();
  private long nextRenewalNanos = System.nanoTime();
  private long nextStoreTryNanos = System.nanoTime();
  private long copiesPurgedNanos = System.nanoTime();

  PurgeSchedule(
      EngineThread engine,
      ClusterMember self,
      Purger purger,
      LogReader reader,
      HashDisk disk,
      CodeVersions codeVersions) {
    this.engine = engine;
    this.self = self;
    this.purger = purger;
    this.reader = reader;
    this.disk = disk;
    this.codeVersions = codeVersions;
  }

  /** The time between two rewrites of that many bytes. */
  static Duration period(Settings settings, long bytes) {
    long seconds = settings.snapshots().purgeSeconds();
    if (seconds == 0) {
      int keptSeconds = settings.batches().keepRepliesSeconds();
      seconds =
          keptSeconds == 0 ? DEFAULT_PERIOD.toSeconds() : Math.max(MIN_USUAL_SECONDS, keptSeconds);
    }
    return Duration.ofSeconds(
        Math.max(seconds, PERIOD_IN_REWRITES * bytes / settings.snapshots().baseBytesPerSecond()));
  }

  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(POLL_MILLIS);
        try {
          doWhatIsDue();
        } catch (RuntimeException failure) {
          LOG.warn("A periodic purge failed, and will be tried again: {}", failure.getMessage());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void doWhatIsDue() throws InterruptedException {
    if (!(engine.status() instanceof WorkerStatus status && status.ready())) {
      return;
    }
    boolean isLeader = status.members().getFirst().equals(self);
    if (isLeader && !isLogUpgraded) {
      isLogUpgraded = purger.finishUpgrade();
    }
    if (isLeader
        && codeVersions.program() instanceof Program program
        && program != sweptFor
        && System.nanoTime() - nextSweepNanos >= 0) {
      sweep(program);
    }
    if (isLeader && System.nanoTime() - nextHorizonNanos >= 0) {
      nextHorizonNanos = System.nanoTime() + HORIZON_PERIOD.toNanos();
      if (purger.settings().batches().keepRepliesSeconds() > 0) {
        var _ = purger.moveHorizon();
      }
    }
    if (System.nanoTime() - startNanos < periodFor(0).toNanos() / PERIOD_IN_WARM_UPS) {
      return;
    }
    if (isLeader && System.nanoTime() - nextRenewalNanos >= 0) {
      renewLog();
    }
    Duration period = periodFor(disk.sizeBytes());
    // By a clock of its own, since a store that compacts by itself is never due.
    if (System.nanoTime() - copiesPurgedNanos >= period.toNanos()) {
      purger.purgeCopies();
      copiesPurgedNanos = System.nanoTime();
    }
    if (disk.timeSinceFullCompaction().compareTo(period) >= 0
        && System.nanoTime() - nextStoreTryNanos >= 0) {
      nextStoreTryNanos = System.nanoTime() + period.toNanos();
      purger.purgeStore();
    }
  }

  /**
   * Each try reads all of the state, so one that fails is followed by a pause as long as itself.
   */
  private void sweep(Program program) throws InterruptedException {
    long began = System.nanoTime();
    try {
      purger.sweepFor(program, () -> !hasAnotherLeader());
      sweptFor = program;
    } catch (CancellationException _) {
      // The new leader sweeps what is left.
    } finally {
      nextSweepNanos = sweptFor == program ? began : 2 * System.nanoTime() - began;
    }
  }

  /** A change of generation often keeps the leader, so that alone ends no sweep. */
  private boolean hasAnotherLeader() {
    return engine.status() instanceof WorkerStatus status
        && status.ready()
        && !status.members().getFirst().equals(self);
  }

  private void renewLog() throws InterruptedException {
    LogHead head = reader.head();
    Snapshot.Base base = head.snapshot().base();
    Duration period = periodFor(base.totalBytes());
    Duration wait = timeUntilFirstPurge(head, period, System.currentTimeMillis());
    if (wait.isPositive()) {
      nextRenewalNanos = System.nanoTime() + wait.toNanos();
      return;
    }
    nextRenewalNanos = System.nanoTime() + period.toNanos();
    // A busy cluster writes bases by itself, and so may the leader before this one have done.
    purger.renewLog(needsBase(System.currentTimeMillis() - timeMillisOf(base), period), period);
  }

  /** One that cannot be read counts as old, so that a new one replaces it. */
  private long timeMillisOf(Snapshot.Base base) {
    try {
      return reader.timeMillisOf(base);
    } catch (LogUnavailable _) {
      return 0;
    }
  }

  /** A cluster has nothing to purge until its first batch is half a period old. */
  static Duration timeUntilFirstPurge(LogHead head, Duration period, long nowMillis) {
    List<Timeline.Epoch> epochs = head.timeline().epochs();
    Duration half = period.dividedBy(2);
    if (head.nextPosition() == 0) {
      return half;
    } else if (epochs.isEmpty() || epochs.getFirst().firstPosition() > 0) {
      return Duration.ZERO; // It is older than its timeline.
    }
    return half.minusMillis(Math.abs(nowMillis - epochs.getFirst().firstTimeMillis()));
  }

  /** A base that seems to lie in the future was dated by another clock, and may be of any age. */
  static boolean needsBase(long baseAgeMillis, Duration period) {
    return Math.abs(baseAgeMillis) >= period.toMillis() / 2;
  }

  private Duration periodFor(long bytes) {
    return period(purger.settings(), bytes);
  }
}
