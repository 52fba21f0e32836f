package baton.engine.cluster.serving;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.layout.PacketRoutes;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.state.Partitioner;
import baton.steps.bytes.ByteSlice;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends the async scheduler's packets. An envelope's kind says which of two workers' actors it is
 * between.
 */
final class ActorPackets {
  static final int CONTROL = 0;
  static final int TO_REPLAY_OWNER = 1;
  static final int TO_REPLAY = 2;

  static final int BUNDLE = 3;
  private static final int COMMITTED = 4;
  private static final int FIRST_ENVELOPE = 5;

  /** A worker's shard, host and slow host, and the leader's sequencer. */
  private static final int ROLE_COUNT = 4;

  private static final int SLOW_HOST = 2;
  private static final int SEQUENCER = ROLE_COUNT - 1;

  /** This is added to the kind of a hurried envelope. */
  private static final int HURRIED = ROLE_COUNT * ROLE_COUNT;

  private final MemberChannel channel;
  private final PacketRelay relay;
  private final int workerCount;
  private final List<Integer> nearWorkers;

  /** What this worker's actors have for each other. */
  private final Queue<Message.Packet> own = new ArrayDeque<>();

  private long sentBytes;

  ActorPackets(MemberChannel channel, int maxWorkersWithoutHubs) {
    this.channel = channel;
    workerCount = channel.roster().size();
    PacketRoutes routes =
        new PacketRoutes(
            workerCount,
            maxWorkersWithoutHubs,
            channel.roster().version() >= ClusterVersion.V0_4_1);
    nearWorkers = routes.nearWorkers();
    relay =
        new PacketRelay(
            channel.self(),
            workerCount,
            routes,
            ActorPackets::isUrgent,
            (bundle, neighbour) -> channel.send(neighbour, new Message.Packet(BUNDLE, bundle)));
  }

  /** An actor's address is its role's number times the number of workers, plus its worker. */
  Topology topology(Partitioner partitioner, List<Integer> foreignWorkers) {
    Roster roster = channel.roster();
    return new Topology(
            roster.placement(partitioner), workerCount, workerCount, Set.copyOf(foreignWorkers))
        .sparing(roster.restingMembers().stream().map(roster::indexOf).toList());
  }

  /** See {@link PacketRoutes#nearWorkers}. */
  List<Integer> nearWorkers() {
    return nearWorkers;
  }

  boolean hasFarWorkers() {
    return nearWorkers.size() < workerCount;
  }

  void send(List<Envelope> envelopes) {
    for (Envelope envelope : envelopes) {
      if (envelope.to() == Topology.EVERY_OWNER) {
        int epoch = ActorCodec.barrierIn(envelope).epoch();
        relay.sendBarrierToOthers(epoch);
        own.add(packetOfBarriers(epoch, 1));
      } else if (envelope.to() == Topology.EVERY_ACTOR) {
        Message.Packet packet = new Message.Packet(COMMITTED, envelope.bytes());
        relay.sendToOthers(packet);
        own.add(packet);
      } else {
        int kind =
            FIRST_ENVELOPE
                + envelope.from() / workerCount * ROLE_COUNT
                + envelope.to() / workerCount;
        int worker = envelope.to() % workerCount;
        sendFromActor(worker, kind + (envelope.isHurried() ? HURRIED : 0), envelope.bytes());
        if (envelope.isHurried() && worker != channel.self()) {
          relay.flushTowards(worker);
        }
      }
    }
  }

  /** A slow host's envelope may wait long, so it must not be a view of its whole peer message. */
  Envelope envelopeOf(int from, Message.Packet packet) {
    if (packet.kind() == COMMITTED) {
      return new Envelope(SEQUENCER * workerCount, Topology.EVERY_ACTOR, packet.bytes());
    }
    int roles = (packet.kind() - FIRST_ENVELOPE) % HURRIED;
    return new Envelope(
        roles / ROLE_COUNT * workerCount + from,
        roles % ROLE_COUNT * workerCount + channel.self(),
        roles % ROLE_COUNT == SLOW_HOST ? ByteSlice.of(packet.bytes()) : packet.payload(),
        packet.kind() >= FIRST_ENVELOPE + HURRIED);
  }

  /** It is for this worker's shard. */
  Message.Packet packetOfBarriers(int epoch, int count) {
    return new Message.Packet(
        FIRST_ENVELOPE, ActorCodec.encode(new ActorMessage.Barrier(epoch, count)));
  }

  void sendToLeader(SchedulerControl control) {
    sendFromActor(
        BroadcastTree.LEADER, CONTROL, ByteSlice.of(SchedulerControl.CODEC.encode(control)));
  }

  /** It goes straight to each, so that it keeps its place among the sender's other packets. */
  void sendToAll(SchedulerControl control) {
    byte[] bytes = SchedulerControl.CODEC.encode(control);
    for (int worker = 0; worker < workerCount; worker++) {
      send(worker, CONTROL, bytes);
    }
  }

  void sendTo(int worker, SchedulerControl control) {
    send(worker, CONTROL, SchedulerControl.CODEC.encode(control));
  }

  void send(int worker, int kind, byte[] bytes) {
    if (worker == channel.self()) {
      channel.send(worker, new Message.Packet(kind, bytes));
    } else {
      sendToOther(worker, new Message.Packet(kind, bytes));
    }
  }

  /**
   * Hands over what this worker's actors have for each other, and returns whether there was any.
   */
  boolean deliverOwn(Consumer<Message.Packet> each) {
    boolean hasAny = !own.isEmpty();
    while (own.poll() instanceof Message.Packet packet) {
      each.accept(packet);
    }
    return hasAny;
  }

  PacketRelay relay() {
    return relay;
  }

  void addCountersTo(Map<String, Long> totals) {
    totals.put("packets_sent", relay.sentCount());
    totals.put("packet_bytes_sent", sentBytes);
  }

  /** What is to or from the leader is small, and a whole batch of requests waits for it. */
  private static boolean isUrgent(int kind) {
    int roles = kind - FIRST_ENVELOPE;
    return kind == CONTROL
        || kind == COMMITTED
        || roles >= HURRIED
        || roles / ROLE_COUNT == SEQUENCER
        || roles % ROLE_COUNT == SEQUENCER;
  }

  private void sendFromActor(int worker, int kind, ByteSlice bytes) {
    if (worker == channel.self()) {
      own.add(new Message.Packet(kind, bytes));
    } else {
      sendToOther(worker, new Message.Packet(kind, bytes));
    }
  }

  private void sendToOther(int worker, Message.Packet packet) {
    sentBytes += packet.payload().length();
    relay.send(worker, packet);
  }
}
