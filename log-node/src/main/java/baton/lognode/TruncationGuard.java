package baton.lognode;

import baton.lognode.folder.Salvage;
import java.io.IOException;
import java.io.UncheckedIOException;
import kafka.server.BrokerServer;
import kafka.server.OffsetTruncationState;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's followers, with one change: before one drops records that it knows to be committed, it
 * keeps a copy of them for the operator. That takes a leader which lacks them, as after {@code
 * --trust-disk} on an old disk, or an unclean election by hand.
 */
final class TruncationGuard extends ReplicaFetcherManager {
  private static final Logger LOG = LoggerFactory.getLogger(TruncationGuard.class);
  private static final int POLL_MILLIS = 2;

  private final BrokerServer broker;
  private final Salvage salvage;

  private TruncationGuard(BrokerServer broker, Salvage salvage) {
    super(
        broker.config(),
        broker.replicaManager(),
        broker.metrics(),
        Time.SYSTEM,
        broker.quotaManagers().follower(),
        () -> broker.metadataCache().metadataVersion(),
        () -> broker.lifecycleManager().brokerEpoch());
    this.broker = broker;
    this.salvage = salvage;
  }

  /**
   * Kafka makes its replica manager half-way through the broker's start, which has no hook. It then
   * registers and loads every replica before it follows a leader, which leaves ample time.
   */
  static void installSoon(BrokerServer broker, Salvage salvage) {
    Runnable install =
        () -> {
          try {
            while (broker.replicaManager() == null) {
              Thread.sleep(POLL_MILLIS);
            }
            install(broker, salvage);
          } catch (ReflectiveOperationException | InterruptedException | RuntimeException failure) {
            LOG.error("This node will keep no copy of records that a leader has it drop", failure);
          }
        };
    Thread.ofPlatform().name("truncation-guard").daemon().start(install);
  }

  private static void install(BrokerServer broker, Salvage salvage)
      throws ReflectiveOperationException {
    ReplicaManager replicas = broker.replicaManager();
    synchronized (
        RunningKafka.opened(ReplicaManager.class, "replicaStateChangeLock").get(replicas)) {
      if (replicas.replicaFetcherManager().fetcherThreadMap().nonEmpty()) {
        throw new IllegalStateException("The broker already follows a leader.");
      }
      RunningKafka.opened(ReplicaManager.class, "replicaFetcherManager")
          .set(replicas, new TruncationGuard(broker, salvage));
    }
  }

  @Override
  public ReplicaFetcherThread createFetcherThread(int fetcherId, BrokerEndPoint source) {
    // Never started. It is the one way to have Kafka set up the connection to the leader.
    ReplicaFetcherThread plain = super.createFetcherThread(fetcherId, source);
    return new ReplicaFetcherThread(
        plain.getName(),
        plain.leader(),
        broker.config(),
        failedPartitions(),
        replicaManager(),
        broker.quotaManagers().follower(),
        plain.logIdent()) {
      @Override
      public void truncate(TopicPartition partition, OffsetTruncationState state) {
        keepIfCommitted(replicaManager().localLogOrException(partition), state.offset());
        super.truncate(partition, state);
      }

      @Override
      public void truncateFullyAndStartAt(TopicPartition partition, long offset) {
        keepIfCommitted(replicaManager().localLogOrException(partition), offset);
        super.truncateFullyAndStartAt(partition, offset);
      }
    };
  }

  /** If no copy can be made, Kafka stops following that stream, and drops nothing. */
  private void keepIfCommitted(UnifiedLog log, long fromOffset) {
    if (fromOffset >= log.highWatermark()) {
      return;
    }
    try {
      LOG.error(
          "The leader of {} lacks the committed records from offset {} to {}. They are kept in {}",
          log.topicPartition(),
          fromOffset,
          log.highWatermark(),
          salvage.keepCopy(log.dir().toPath(), fromOffset));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
