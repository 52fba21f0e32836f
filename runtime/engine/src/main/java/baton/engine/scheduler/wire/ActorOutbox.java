package baton.engine.scheduler.wire;

import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers one actor's messages, so that each addressee gets one envelope for a whole run of events.
 * An actor's messages to itself go this way too. A full envelope is followed by another, since one
 * of many megabytes would be in memory several times over as it is grown, copied and decoded.
 */
public final class ActorOutbox {
  // What one empty buffer may keep, and all of them together.
  private static final int MAX_IDLE_BYTES = 256 << 10;
  private static final int MAX_IDLE_BYTES_IN_ALL = 4 << 20;

  private final int self;
  private final int maxIdleBytes;
  private final Topology topology;
  private final ByteWriter[] buffers;
  private final IntArrayList addressees = new IntArrayList();
  private final IntArrayList hurried = new IntArrayList();
  private final List<Envelope> broadcasts = new ArrayList<>();
  private final List<Envelope> full = new ArrayList<>();

  public ActorOutbox(Topology topology, int self) {
    this.self = self;
    maxIdleBytes = Math.min(MAX_IDLE_BYTES, MAX_IDLE_BYTES_IN_ALL / topology.shardCount());
    this.topology = topology;
    buffers = new ByteWriter[topology.sequencer() + 1];
  }

  public int self() {
    return self;
  }

  public void send(int to, ActorMessage message) {
    ActorCodec.write(bufferFor(to), message);
  }

  public void sendToOwner(String key, ActorMessage message) {
    send(topology.ownerOf(key), message);
  }

  public void sendToOrigin(long age, ActorMessage message) {
    send(topology.originOf(age), message);
  }

  public void sendToEachShard(ActorMessage message) {
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      send(shard, message);
    }
  }

  /** Every owner gets it after all that it has been sent so far. */
  public void sendBarrier(int epoch) {
    broadcasts.add(
        new Envelope(
            self, Topology.EVERY_OWNER, ActorCodec.encode(new ActorMessage.Barrier(epoch, 1))));
  }

  public void sendToEveryActor(ActorMessage.Committed committed) {
    broadcasts.add(new Envelope(self, Topology.EVERY_ACTOR, ActorCodec.encode(committed)));
  }

  /** Flags the next envelope for that actor as {@linkplain Envelope#isHurried hurried}. */
  public void hurry(int to) {
    hurried.add(to);
  }

  /** Returns all that was sent since the last call. */
  public List<Envelope> take() {
    List<Envelope> envelopes = new ArrayList<>(full.size() + addressees.size());
    envelopes.addAll(full);
    full.clear();
    for (int i = 0; i < addressees.size(); i++) {
      envelopes.add(envelopeFor(addressees.getInt(i)));
    }
    addressees.clear();
    hurried.clear();
    envelopes.addAll(broadcasts);
    broadcasts.clear();
    return envelopes;
  }

  /** Returns only what is for the sequencer, which need not follow the messages to others. */
  public List<Envelope> takeSeals() {
    int to = topology.sequencer();
    return addressees.rem(to) ? List.of(envelopeFor(to)) : List.of();
  }

  private Envelope envelopeFor(int to) {
    Envelope envelope =
        new Envelope(self, to, ByteSlice.of(buffers[to].toByteArray()), hurried.contains(to));
    if (buffers[to].clear().array().length > maxIdleBytes) {
      buffers[to] = null;
    }
    return envelope;
  }

  private ByteWriter bufferFor(int to) {
    if (buffers[to] == null) {
      buffers[to] = new ByteWriter();
    }
    if (buffers[to].size() == 0) {
      addressees.add(to);
    } else if (buffers[to].size() >= Envelope.FULL_BYTES) {
      full.add(new Envelope(self, to, buffers[to].toByteArray()));
      buffers[to].clear();
    }
    return buffers[to];
  }
}
