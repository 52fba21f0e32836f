package baton.server.worker;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.storage.BucketVouchers;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of this cluster's log, which shares its bucket, from deleting the bases of an idle
 * original. All marks of such an original are of the copy's history too. So an idle leader lists
 * the bucket every {@code trimMillis}, and takes a position if it finds a file of another history.
 * Its next mark then stops the copy, within the {@link BucketNames#GRACE_PERIODS}.
 *
 * <p>It writes no mark itself: a deposed leader's would stop its own successor for good, whereas a
 * position is always of the history of the log that gave it.
 */
final class CopyWatch implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CopyWatch.class);
  private static final long READY_POLL_MILLIS = 1_000;

  private final EngineThread engine;
  private final ClusterMember self;
  private final Purger purger;
  private final LogReader reader;
  private final Bucket bucket;
  private long seenLogTimeMillis;
  private boolean hasWarned;

  CopyWatch(
      EngineThread engine, ClusterMember self, Purger purger, LogReader reader, Bucket bucket) {
    this.engine = engine;
    this.self = self;
    this.purger = purger;
    this.reader = reader;
    this.bucket = bucket;
  }

  @Override
  public void run() {
    try {
      while (true) {
        if (isLeader()) {
          lookIfIdle();
          Thread.sleep(purger.settings().snapshots().trimMillis());
        } else {
          Thread.sleep(READY_POLL_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isLeader() {
    return engine.status() instanceof WorkerStatus status
        && status.ready()
        && status.members().getFirst().equals(self);
  }

  /** A cluster that has had a batch since the last look writes a mark anyway. */
  private void lookIfIdle() throws InterruptedException {
    long before = seenLogTimeMillis;
    seenLogTimeMillis = engine.logTimeMillis();
    if (before != seenLogTimeMillis) {
      return;
    }
    try {
      look();
    } catch (RuntimeException failure) {
      LOG.warn("Cannot look for a copy's files in the bucket: {}", failure.getMessage());
    }
  }

  private void look() throws InterruptedException {
    Snapshot snapshot = reader.poll().snapshot();
    if (!snapshot.base().lastIndex().isInBucket()) {
      return;
    }
    Map<String, Long> sizes = bucket.sizes(BucketNames.prefixOf(snapshot.clusterId()));
    LogHead head = reader.poll();
    Set<String> vouched = BucketVouchers.read(bucket, sizes, head.snapshot(), head.timeline());
    String file =
        BucketNames.firstOfAnotherHistory(sizes.keySet(), head.snapshot(), head.timeline(), vouched)
            .orElse(null);
    if (file != null) {
      if (!hasWarned) {
        LOG.warn(
            "A copy of this cluster's log may have written {}. Give it a bucket of its own.", file);
      }
      var _ = purger.moveHorizon();
    }
    hasWarned = file != null;
  }
}
