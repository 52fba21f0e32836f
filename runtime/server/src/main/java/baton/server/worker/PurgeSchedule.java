package baton.server.worker;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.settings.Settings;
import baton.server.archive.LogReader;
import baton.server.disk.HashDisk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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

  /** A period is stretched so that rewriting a large state takes at most a tenth of it. */
  private static final int PERIOD_IN_REWRITES = 10;

  private final EngineThread engine;
  private final ClusterMember self;
  private final Purger purger;
  private final LogReader reader;
  private final HashDisk disk;
  private long nextRenewalNanos = System.nanoTime();
  private long nextStoreTryNanos = System.nanoTime();

  PurgeSchedule(
      EngineThread engine, ClusterMember self, Purger purger, LogReader reader, HashDisk disk) {
    this.engine = engine;
    this.self = self;
    this.purger = purger;
    this.reader = reader;
    this.disk = disk;
  }

  /** The time between two rewrites of that many bytes, or zero for never. */
  static Duration period(Settings settings, long bytes) {
    if (settings.snapshots().purgeSeconds() == 0 && settings.batches().keepRepliesSeconds() == 0) {
      return Duration.ZERO;
    }
    return Duration.ofSeconds(
        Math.max(
            settings.snapshots().purgeSeconds() > 0
                ? settings.snapshots().purgeSeconds()
                : Math.max(MIN_USUAL_SECONDS, settings.batches().keepRepliesSeconds()),
            PERIOD_IN_REWRITES * bytes / settings.snapshots().baseBytesPerSecond()));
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
    if (!(engine.status() instanceof WorkerStatus status && status.ready())
        || periodFor(0).isZero()) {
      return;
    }
    if (status.members().getFirst().equals(self) && System.nanoTime() - nextRenewalNanos >= 0) {
      renewLog();
    }
    Duration period = periodFor(disk.sizeBytes());
    if (disk.timeSinceFullCompaction().compareTo(period) >= 0
        && System.nanoTime() - nextStoreTryNanos >= 0) {
      nextStoreTryNanos = System.nanoTime() + period.toNanos();
      purger.purgeStore();
    }
  }

  private void renewLog() throws InterruptedException {
    Snapshot.Base base = reader.head().snapshot().base();
    Duration period = periodFor(base.bytes());
    nextRenewalNanos = System.nanoTime() + period.toNanos();
    // A busy cluster writes bases by itself, and so may the leader before this one have done.
    long baseAgeMillis = System.currentTimeMillis() - reader.timeMillisOf(base);
    purger.renewLog(needsBase(baseAgeMillis, period));
  }

  /** A base that seems to lie in the future was dated by another clock, and may be of any age. */
  static boolean needsBase(long baseAgeMillis, Duration period) {
    return Math.abs(baseAgeMillis) >= period.toMillis() / 2;
  }

  /** On the engine's thread, which takes over the settings of each leader. */
  private Duration periodFor(long bytes) {
    CompletableFuture<Duration> period = new CompletableFuture<>();
    engine.post(worker -> period.complete(period(worker.settings(), bytes)));
    return period.join();
  }
}
