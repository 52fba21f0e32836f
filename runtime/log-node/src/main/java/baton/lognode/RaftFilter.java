package baton.lognode;

import baton.server.kafka.ListenerCheck;
import baton.server.net.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import kafka.raft.KafkaRaftManager;
import kafka.server.SharedServer;
import org.apache.kafka.common.message.BeginQuorumEpochRequestData;
import org.apache.kafka.common.message.EndQuorumEpochRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchSnapshotRequestData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.NetworkChannel;
import org.apache.kafka.raft.RaftMessage;
import org.apache.kafka.raft.RaftMessageQueue;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.RaftUtil;

/**
 * Has this node's controller ignore some of the others, which is how it keeps a {@link Pledge}.
 * Kafka's Raft client takes every request and response from one queue, on one thread. This stands
 * in for that queue, and makes those nodes look unreachable. It also completes a leader's
 * resignation, which would crash a node that has just started on an empty disk.
 */
final class RaftFilter implements RaftMessageQueue {
  private record Entry(RaftMessage message, CompletableFuture<RaftMessage> future)
      implements QueueEntry {}

  private record Watch(int node, PledgeMarker marker) {}

  private final IntFunction<Address> controllers;
  private final AtomicLong polls = new AtomicLong();
  private final Set<Integer> senders = ConcurrentHashMap.newKeySet();
  private volatile RaftMessageQueue queue;
  private volatile Set<Integer> ignored = Set.of();
  private volatile long standsAgainNanos = System.nanoTime();
  private Optional<Watch> watch = Optional.empty();

  /**
   * @param controllers gives the address of each node's controller
   */
  RaftFilter(IntFunction<Address> controllers) {
    this.controllers = controllers;
  }

  void ignore(Set<Integer> nodes) {
    ignored = nodes;
  }

  /** The controller gets no votes for that long, though it still gives its own. */
  void loseElectionsFor(Duration time) {
    standsAgainNanos = System.nanoTime() + time.toNanos();
  }

  /**
   * Sets the marker, which goes again before the controller takes a message from that node. False
   * if it cannot be set.
   */
  synchronized boolean markUntilHeard(int node, PledgeMarker marker, long serial) {
    if (watch.isPresent()) {
      throw new IllegalStateException("A marker stands for one pledge only.");
    }
    watch = marker.set(serial) ? Optional.of(new Watch(node, marker)) : Optional.empty();
    return watch.isPresent();
  }

  synchronized boolean isMarked() {
    return watch.isPresent();
  }

  /** A failure on the controller's thread ends the process, which so keeps its pledge. */
  synchronized void unmark() {
    try {
      if (watch.isPresent()) {
        watch.get().marker().remove();
        watch = Optional.empty();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private synchronized void unmarkIfWatched(RaftMessage message) {
    if (watch.isPresent() && mayBeFrom(Set.of(watch.get().node()), message)) {
      unmark();
    }
  }

  /** Whether that node's controller has sent a request since the last call, ignored or not. */
  boolean takeSignOfLife(int node) {
    return senders.remove(node);
  }

  /** With the controller running: returns once it has done with the last message from them. */
  void awaitEffect() throws InterruptedException {
    for (long before = polls.get(); polls.get() == before; ) {
      queue.wakeup();
      Thread.sleep(1);
    }
  }

  /** Starts the controller, with the filter in place before the Raft client's thread runs. */
  void installDuring(Runnable start, SharedServer server) {
    new StartHook(() -> server.raftManager() != null, () -> install(server.raftManager()))
        .during(start, ListenerCheck.addTo(server.metrics()));
  }

  private void install(KafkaRaftManager<?> raft) throws ReflectiveOperationException {
    if (((Thread) RunningKafka.opened(KafkaRaftManager.class, "clientDriver").get(raft))
        .isAlive()) {
      throw new IllegalStateException("The controller may already have voted.");
    }
    Field field = RunningKafka.opened(KafkaRaftClient.class, "messageQueue");
    standInFor((RaftMessageQueue) field.get(raft.client()));
    field.set(raft.client(), this);
    Field channel = RunningKafka.opened(KafkaRaftClient.class, "channel");
    channel.set(
        raft.client(),
        new ReaddressingChannel((NetworkChannel) channel.get(raft.client()), controllers));
  }

  void standInFor(RaftMessageQueue original) {
    queue = original;
  }

  @Override
  public Optional<QueueEntry> poll(long timeoutMillis) {
    polls.incrementAndGet();
    Optional<QueueEntry> next = queue.poll(timeoutMillis);
    next.stream()
        .flatMap(entry -> sendersOf(entry.message().data()))
        .filter(node -> node >= 0 && node < Pledge.NODE_COUNT)
        .forEach(senders::add);
    Optional<QueueEntry> taken = next.flatMap(entry -> filtered(entry, ignored));
    taken.ifPresent(entry -> unmarkIfWatched(entry.message()));
    return taken;
  }

  private Optional<QueueEntry> filtered(QueueEntry entry, Set<Integer> ignored) {
    RaftMessage message = entry.message();
    boolean isUnwantedVote =
        message.data() instanceof VoteResponseData && System.nanoTime() - standsAgainNanos < 0;
    if (!isUnwantedVote && (ignored.isEmpty() || !mayBeFrom(ignored, message))) {
      return Optional.of(entry);
    }
    if (message instanceof RaftResponse.Inbound response) {
      RaftMessage failure =
          new RaftResponse.Inbound(message.correlationId(), refusal(message), response.source());
      return Optional.of(new Entry(failure, entry.future()));
    }
    entry.future().complete(new RaftResponse.Outbound(message.correlationId(), refusal(message)));
    return Optional.empty();
  }

  private static boolean mayBeFrom(Set<Integer> nodes, RaftMessage message) {
    if (message instanceof RaftResponse.Inbound response) {
      // A bootstrap server has a negative ID, so it may be any of the nodes. A refusal is what
      // Kafka makes up for a node that does not answer.
      return (response.source().id() < 0 || nodes.contains(response.source().id()))
          && !response.data().equals(refusal(message));
    }
    return sendersOf(message.data()).anyMatch(nodes::contains);
  }

  /** The other requests neither vote nor acknowledge. They ask, or append like any client. */
  private static Stream<Integer> sendersOf(ApiMessage request) {
    return switch (request) {
      case FetchRequestData fetch -> Stream.of(FetchRequest.replicaId(fetch));
      case FetchSnapshotRequestData fetch -> Stream.of(fetch.replicaId());
      case VoteRequestData vote ->
          vote.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(VoteRequestData.PartitionData::replicaId);
      case BeginQuorumEpochRequestData begin ->
          begin.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(BeginQuorumEpochRequestData.PartitionData::leaderId);
      case EndQuorumEpochRequestData end ->
          end.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(EndQuorumEpochRequestData.PartitionData::leaderId);
      default -> Stream.empty();
    };
  }

  private static ApiMessage refusal(RaftMessage message) {
    return RaftUtil.errorResponse(
        ApiKeys.forId(message.data().apiKey()), Errors.BROKER_NOT_AVAILABLE);
  }

  @Override
  public CompletionStage<RaftMessage> add(RaftMessage message) {
    if (message.data() instanceof EndQuorumEpochRequestData end
        && end.leaderEndpoints().isEmpty()) {
      sendersOf(end).findFirst().ifPresent(leader -> addEndpoint(end, controllers.apply(leader)));
    }
    return queue.add(message);
  }

  /**
   * Kafka's leader leaves its address out. The receiver then looks in its list of voters, and ends
   * the process if it has not fetched one yet.
   */
  private static void addEndpoint(EndQuorumEpochRequestData resignation, Address leader) {
    resignation
        .leaderEndpoints()
        .add(
            new EndQuorumEpochRequestData.LeaderEndpoint()
                .setName(LogNodeSettings.CONTROLLER_LISTENER)
                .setHost(Utils.getHost(leader.toString()))
                .setPort(leader.port()));
  }

  @Override
  public boolean isEmpty() {
    return queue.isEmpty();
  }

  @Override
  public void wakeup() {
    queue.wakeup();
  }
}
