package baton.lognode;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Kafka's files of one replica, but an append syncs only the file of its records. Kafka also syncs
 * two indexes each time, and each sync flushes the whole disk. A start makes the indexes of the
 * last files anew anyway, so they are synced only once, when the next file begins. The gain is in
 * journal page 514.
 *
 * <p>Kafka wakes the followers only after the leader's sync, so a commit would take two in a row.
 * Here they are woken before it. Nothing commits sooner than it is synced: Kafka holds the
 * replica's lock during the sync, and needs that to raise the high watermark (journal page 681).
 */
final class SingleSyncLog extends LocalLog {
  static final int POLL_MILLIS = 500;

  private final Consumer<TopicPartition> beforeSync;

  private SingleSyncLog(LocalLog kafkas, Consumer<TopicPartition> beforeSync) {
    super(
        kafkas.dir(),
        kafkas.config(),
        kafkas.segments(),
        kafkas.recoveryPoint(),
        kafkas.nextOffsetMetadata(),
        kafkas.scheduler(),
        kafkas.time(),
        kafkas.topicPartition(),
        kafkas.logDirFailureChannel());
    this.beforeSync = beforeSync;
  }

  /**
   * Call it again for new replicas. Until then they are only slower.
   *
   * @param beforeSync runs under the replica's lock, so it must not block
   */
  static void installIn(Set<UnifiedLog> replicas, Consumer<TopicPartition> beforeSync)
      throws ReflectiveOperationException {
    Field files = RunningKafka.opened(UnifiedLog.class, "localLog");
    for (UnifiedLog replica : replicas) {
      if (files.get(replica) instanceof LocalLog kafkas && !(kafkas instanceof SingleSyncLog)) {
        synchronized (RunningKafka.opened(UnifiedLog.class, "lock").get(replica)) {
          kafkas.checkIfClosed();
          SingleSyncLog ours = new SingleSyncLog(kafkas, beforeSync);
          files.set(replica, ours);
          ours.updateConfig(kafkas.config()); // Kafka changes only that without the lock.
        }
      }
    }
  }

  @Override
  public void flush(long offset) throws IOException {
    beforeSync.accept(topicPartition());
    LogSegment last = segments().activeSegment();
    if (last.baseOffset() < recoveryPoint()) {
      last.log().flush(); // All earlier files, and this one's name, have been synced.
    } else {
      super.flush(offset);
    }
  }

  @Override
  public LogSegment roll(Long expectedNextOffset) {
    try {
      segments().activeSegment().flush();
    } catch (IOException failure) {
      logDirFailureChannel().maybeAddOfflineLogDir(parentDir(), "Cannot sync " + name(), failure);
      throw new KafkaStorageException(failure);
    }
    return super.roll(expectedNextOffset);
  }
}
