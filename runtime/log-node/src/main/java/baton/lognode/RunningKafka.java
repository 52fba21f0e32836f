package baton.lognode;

import baton.engine.cluster.port.Streams;
import baton.lognode.folder.Salvage;
import baton.server.kafka.MonotonicTime;
import baton.server.kafka.ResponseLimit;
import baton.server.kafka.SpoolTopic;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import baton.server.output.ProcessOutput;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.controller.ControllerRequestContext;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.RaftClient;
import org.apache.kafka.server.BrokerLifecycleManager;
import org.apache.kafka.server.purgatory.TopicPartitionOperationKey;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.Option;
import scala.jdk.javaapi.OptionConverters;

/**
 * The Kafka broker and controller in this process. It also does what Kafka has no public API for,
 * such as fencing a broker, through Kafka's internal classes and reflection.
 */
final class RunningKafka {
  private static final Duration LONGEST_STOP = Duration.ofSeconds(20);
  private static final Duration STALE_METADATA = Duration.ofSeconds(2);

  /** It may drop a task, since Kafka wakes the followers too, after the sync. */
  private final Executor waker =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(Streams.COUNT),
          Thread.ofPlatform().name("follower-waker").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final KafkaRaftServer server;
  private final BrokerServer broker;
  private final ControllerServer controller;
  private final Field readyToUnfence;
  private final Field leadershipLock;
  private final ClientConnections clients = new ClientConnections();
  private final int self;
  private long metadataOffset = Long.MIN_VALUE;
  private long metadataNanos;

  /**
   * Starts nothing yet.
   *
   * @param beforeStop runs when the process is told to end, and then Kafka stops
   */
  RunningKafka(KafkaConfig config, Runnable beforeStop) throws ReflectiveOperationException {
    self = config.nodeId();
    readyToUnfence = opened(BrokerLifecycleManager.class, "readyToUnfence");
    leadershipLock = opened(Partition.class, "leaderIsrUpdateLock");
    server = new KafkaRaftServer(config, MonotonicTime.INSTANCE);
    broker = (BrokerServer) part("broker");
    controller = (ControllerServer) part("controller");
    ResponseLimit.applyTo(broker.sharedServer().metrics()).addReporter(clients);
    Runnable stop =
        () -> {
          try {
            beforeStop.run();
          } finally {
            stopInTime();
          }
        };
    ProcessOutput.atExit("kafka-shutdown", stop);
  }

  /**
   * Kafka asks the controllers' leave to stop, and with no majority waits five minutes for it. To
   * end without it is a crash, which loses nothing, since every record is synced.
   */
  private void stopInTime() {
    try {
      Thread.ofPlatform().name("kafka-stop").start(server::shutdown).join(LONGEST_STOP);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void startController(RaftFilter filter) {
    filter.installDuring(controller::startup, broker.sharedServer());
  }

  /** Returns once the broker takes requests. */
  void startBroker(Salvage salvage) {
    TruncationGuard.installDuring(server::startup, broker, salvage);
  }

  void closeClientConnections() {
    clients.closeAll();
  }

  /** What this node's controller knows to be committed. */
  MetadataImage image() {
    return controller.metadataCache().currentImage();
  }

  /** Where {@link #image} ends in the controller's log. */
  RaftPosition committed() {
    var last = image().highestOffsetAndEpoch();
    return new RaftPosition(last.epoch(), last.offset() + 1);
  }

  /** From memory, since damage to the file would make it look shorter. Empty once stopped. */
  Optional<RaftPosition> position() {
    return Optional.ofNullable(broker.sharedServer().raftManager())
        .map(raft -> raft.raftLog())
        .map(log -> new RaftPosition(log.lastFetchedEpoch(), log.endOffset().offset()));
  }

  ControllerRecords controllerRecords() throws ReflectiveOperationException {
    return new ControllerRecords(controller.controller());
  }

  long brokerEpoch() {
    return broker.lifecycleManager().brokerEpoch();
  }

  /** The replicas that the broker has opened so far. */
  Set<UnifiedLog> logs() {
    LogManager logs = broker.logManager();
    return logs == null ? Set.of() : logs.allLogs();
  }

  /**
   * Does not block. If this node leads that stream, answers the fetches that wait for its records.
   * Another thread does that, since a fetch may need a lock that the caller holds.
   */
  void wakeFollowers(TopicPartition stream) {
    ReplicaManager replicas = broker.replicaManager();
    if (replicas.onlinePartition(stream).exists(Partition::isLeader)) {
      var key = new TopicPartitionOperationKey(stream);
      waker.execute(() -> replicas.delayedFetchPurgatory().checkAndComplete(key));
    }
  }

  /** Empty until the broker has opened that spool. */
  Optional<Partition> spool(TopicPartition name) {
    return Optional.ofNullable(broker.replicaManager())
        .flatMap(replicas -> OptionConverters.toJava(replicas.onlinePartition(name)))
        .filter(partition -> partition.log().isDefined() && partition.getLeaderEpoch() >= 0);
  }

  /**
   * Returns once the records are durable and can be read, even while this broker is fenced.
   *
   * @param records is given the leader epoch, which lasts until they are appended
   */
  void append(Partition spool, IntFunction<SimpleRecord[]> records) throws IOException {
    Lock epochLock = epochLockOf(spool);
    epochLock.lock();
    try {
      UnifiedLog log = spool.localLogOrException();
      int epoch = spool.getLeaderEpoch();
      var _ =
          log.appendAsLeader(
              MemoryRecords.withRecords(Compression.NONE, records.apply(epoch)), epoch);
      var _ = log.maybeIncrementHighWatermark(log.logEndOffsetMetadata());
    } finally {
      epochLock.unlock();
    }
  }

  private Lock epochLockOf(Partition partition) {
    try {
      return ((ReadWriteLock) leadershipLock.get(partition)).readLock();
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Without the spools. */
  Map<StreamId, Replica> replicasByStream() {
    Map<StreamId, Replica> replicas = new HashMap<>();
    for (UnifiedLog log : logs()) {
      log.topicId()
          .filter(_ -> !SpoolTopic.isNamed(log.topicPartition().topic()))
          .map(id -> new StreamId(id.toString(), log.topicPartition().partition()))
          .ifPresent(stream -> replicas.put(stream, describe(log)));
    }
    return replicas;
  }

  /** By the name of each replica's folder. */
  Map<String, Replica> replicasByName() {
    Map<String, Replica> replicas = new TreeMap<>();
    logs().forEach(log -> replicas.put(log.topicPartition().toString(), describe(log)));
    return replicas;
  }

  /** By the same names. A leader may count a record as committed before it has synced it. */
  Map<String, Long> committedOffsets() {
    Map<String, Long> offsets = new TreeMap<>();
    for (UnifiedLog log : logs()) {
      offsets.put(
          log.topicPartition().toString(), Math.min(log.highWatermark(), log.recoveryPoint()));
    }
    return offsets;
  }

  private static Replica describe(UnifiedLog log) {
    // The epoch comes first: a later one with an earlier end would claim too much.
    int epoch = log.latestEpoch().orElse(0);
    long firstOffset = log.logSegments().stream().mapToLong(LogSegment::baseOffset).min().orElse(0);
    return new Replica(log.logStartOffset(), firstOffset, epoch, log.logEndOffset());
  }

  boolean hasVote() {
    return broker.sharedServer().metrics().metrics().entrySet().stream()
        .filter(metric -> metric.getKey().name().equals("current-state"))
        .map(metric -> metric.getValue().metricValue().toString())
        .anyMatch(state -> state.equals("follower") || state.equals("leader"));
  }

  /**
   * Whether the broker's metadata is current. Even an idle controller appends five times a second,
   * so metadata that stands still says nothing of who is in sync now. Call it often.
   */
  synchronized boolean hearsController() {
    long offset = broker.metadataCache().currentImage().offset();
    if (offset != metadataOffset) {
      metadataOffset = offset;
      metadataNanos = System.nanoTime();
    }
    return System.nanoTime() - metadataNanos < STALE_METADATA.toNanos();
  }

  boolean isInSyncEverywhere() {
    return partitionsIn(broker.metadataCache().currentImage())
        .filter(partition -> Replicas.contains(partition.replicas, self))
        .allMatch(partition -> Replicas.contains(partition.isr, self));
  }

  /**
   * A fenced broker leads nothing and is in no in-sync set, but it goes on copying, and its
   * controller on voting.
   */
  void askToBeFenced(boolean fenced) {
    BrokerLifecycleManager lifecycle = broker.lifecycleManager();
    lifecycle
        .eventQueue()
        .append(() -> readyToUnfence.setBoolean(lifecycle, !fenced)); // The next heartbeat says so.
  }

  /** Empty during an election, and once stopped. */
  OptionalInt leadingController() {
    var raft = broker.sharedServer().raftManager();
    return raft == null ? OptionalInt.empty() : raft.client().leaderAndEpoch().leaderId();
  }

  boolean isActiveController() {
    return controller.controller().isActive();
  }

  /**
   * Sends the heartbeat with which another broker would ask to be fenced. If that broker is alive,
   * its own next heartbeat undoes it. Returns false if the controller refuses, and then the session
   * runs out as usual.
   */
  boolean fence(int other) throws InterruptedException {
    MetadataImage image = controller.metadataCache().currentImage();
    if (!(image.cluster().broker(other) instanceof BrokerRegistration registration)) {
      return false;
    }
    var heartbeat =
        new BrokerHeartbeatRequestData()
            .setBrokerId(other)
            .setBrokerEpoch(registration.epoch())
            .setCurrentMetadataOffset(registration.epoch())
            .setWantFence(true);
    try {
      return controller
          .controller()
          .processBrokerHeartbeat(ownRequest(), heartbeat)
          .get()
          .isFenced();
    } catch (ExecutionException | KafkaException refused) {
      return false;
    }
  }

  /** Kafka passes over each of those whose first replica is not in sync. */
  void electPreferredLeaders(String topic, List<Integer> partitions)
      throws InterruptedException, ExecutionException {
    var election = new ElectLeadersRequestData().setElectionType(ElectionType.PREFERRED.value);
    election
        .topicPartitions()
        .add(
            new ElectLeadersRequestData.TopicPartitions()
                .setTopic(topic)
                .setPartitions(partitions));
    controller.controller().electLeaders(ownRequest(), election).get();
  }

  private static ControllerRequestContext ownRequest() {
    return new ControllerRequestContext(
        new RequestHeaderData(), KafkaPrincipal.ANONYMOUS, OptionalLong.empty());
  }

  void resignIfControllerLeads() {
    RaftClient<?> raft = broker.sharedServer().raftManager().client();
    LeaderAndEpoch leader = raft.leaderAndEpoch();
    if (leader.isLeader(self)) {
      raft.resign(leader.epoch());
    }
  }

  void awaitShutdown() {
    server.awaitShutdown();
  }

  private static Stream<PartitionRegistration> partitionsIn(MetadataImage image) {
    return image.topics().topicsById().values().stream()
        .filter(topic -> !SpoolTopic.isNamed(topic.name()))
        .flatMap(topic -> topic.partitions().values().stream());
  }

  private Object part(String name) throws ReflectiveOperationException {
    return ((Option<?>) opened(KafkaRaftServer.class, name).get(server)).get();
  }

  static Field opened(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
