package baton.lognode;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Set;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Kafka's files of one replica, but an append syncs only the file of its records. Kafka also syncs
 * two indexes each time, and each sync flushes the whole disk. A start makes the indexes of the
 * last files anew anyway, so they are synced only once, when the next file begins. The gain is in
 * journal page 514.
 */
final class SingleSyncLog extends LocalLog {
  static final int POLL_MILLIS = 500;

  private SingleSyncLog(LocalLog kafkas) {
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
  }

  /** Call it again for new replicas. Until then they are only slower. */
  static void installIn(Set<UnifiedLog> replicas) throws ReflectiveOperationException {
    Field files = RunningKafka.opened(UnifiedLog.class, "localLog");
    for (UnifiedLog replica : replicas) {
      if (files.get(replica) instanceof LocalLog kafkas && !(kafkas instanceof SingleSyncLog)) {
        synchronized (RunningKafka.opened(UnifiedLog.class, "lock").get(replica)) {
          kafkas.checkIfClosed();
          SingleSyncLog ours = new SingleSyncLog(kafkas);
          files.set(replica, ours);
          ours.updateConfig(kafkas.config()); // Kafka changes only that without the lock.
        }
      }
    }
  }

  @Override
  public void flush(long offset) throws IOException {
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
