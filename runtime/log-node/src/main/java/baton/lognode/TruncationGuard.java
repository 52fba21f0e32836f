package baton.lognode;

import baton.lognode.folder.Salvage;
import java.io.IOException;
import java.io.UncheckedIOException;
import kafka.server.BrokerBlockingSender;
import kafka.server.BrokerServer;
import kafka.server.OffsetTruncationState;
import kafka.server.RemoteLeaderEndPoint;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/**
 * Kafka's followers, but before one drops records that it knows to be committed, it keeps a copy of
 * them for the operator. That takes a leader which lacks them, as after {@code baton trust-disk} on
 * an old disk, or an unclean election by hand. They also copy no gap, and use {@link FetchBackoffs}
 * and a {@link LeaderConnection}.
 */
final class TruncationGuard extends ReplicaFetcherManager {
  private static final Logger LOG = LoggerFactory.getLogger(TruncationGuard.class);

  private final BrokerServer broker;
  private final Salvage salvage;

  private TruncationGuard(BrokerServer broker, Salvage salvage) {
    super(
        broker.config(),
        broker.replicaManager(),
        broker.metrics(),
        broker.time(),
        broker.quotaManagers().follower(),
        () -> broker.metadataCache().metadataVersion(),
        () -> broker.lifecycleManager().brokerEpoch());
    this.broker = broker;
    this.salvage = salvage;
  }

  /**
   * Starts the broker with the guard in place, or halts. Kafka makes its replica manager half-way
   * through the start, before the broker registers and can learn of a leader.
   */
  static void installDuring(Runnable start, BrokerServer broker, Salvage salvage) {
    new StartHook(() -> broker.replicaManager() != null, () -> install(broker, salvage))
        .during(start, broker.metrics());
  }

  private static void install(BrokerServer broker, Salvage salvage)
      throws ReflectiveOperationException {
    ReplicaManager replicas = broker.replicaManager();
    synchronized (
        RunningKafka.opened(ReplicaManager.class, "replicaStateChangeLock").get(replicas)) {
      if (broker.brokerMetadataPublisher() != null) {
        throw new IllegalStateException("The broker may already follow a leader.");
      }
      RunningKafka.opened(ReplicaManager.class, "replicaFetcherManager")
          .set(replicas, new TruncationGuard(broker, salvage));
    }
    if (!(replicas.replicaFetcherManager() instanceof TruncationGuard)) {
      throw new IllegalStateException("The broker would drop committed records without a copy.");
    }
  }

  @Override
  public ReplicaFetcherThread createFetcherThread(int fetcherId, BrokerEndPoint source) {
    String name = "ReplicaFetcherThread-%d-%d".formatted(fetcherId, source.id());
    String clientId = "broker-%d-fetcher-%d".formatted(broker.config().nodeId(), fetcherId);
    LogContext context = new LogContext("[" + name + "] ");
    var connection =
        new LeaderConnection(
            broker.config().replicaSocketTimeoutMs(),
            metrics ->
                new BrokerBlockingSender(
                    source, broker.config(), metrics, broker.time(), fetcherId, clientId, context));
    var leader =
        new RemoteLeaderEndPoint(
            context.logPrefix(),
            connection,
            new FetchSessionHandler(context, source.id()),
            broker.config(),
            replicaManager(),
            broker.quotaManagers().follower(),
            () -> broker.metadataCache().metadataVersion(),
            () -> broker.lifecycleManager().brokerEpoch());
    return new ReplicaFetcherThread(
        name,
        leader,
        broker.config(),
        failedPartitions(),
        replicaManager(),
        broker.quotaManagers().follower(),
        context.logPrefix()) {
      private final FetchBackoffs backoffs = new FetchBackoffs(this);

      @Override
      public void doWork() {
        backoffs.endThoseFromTheFuture();
        super.doWork();
      }

      @Override
      public Option<LogAppendInfo> processPartitionData(
          TopicPartition partition, long fetchOffset, int leaderEpoch, PartitionData answer) {
        requireNoGap(fetchOffset, answer);
        return super.processPartitionData(partition, fetchOffset, leaderEpoch, answer);
      }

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

  /**
   * Streams have no gaps, so the leader's index or a base offset is damaged. Kafka would copy that,
   * but after this exception it asks again, as it does for a wrong checksum.
   */
  private static void requireNoGap(long fetchOffset, PartitionData answer) {
    long next = fetchOffset;
    for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
      if (batch.baseOffset() > next) {
        throw new CorruptRecordException("The leader's answer would leave a gap at offset " + next);
      }
      next = batch.nextOffset();
    }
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
