package baton.engine.cluster.wire;

import baton.engine.cluster.control.Agreement;
import baton.engine.cluster.control.Code;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Codec;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.layout.Newcomer;
import baton.engine.cluster.port.Member;
import java.util.BitSet;
import java.util.List;

/** Everything on the wire. Any frame may be lost or repeated. */
public sealed interface Frame {
  Codec<Frame> CODEC = Codec.of(Frame.class);

  /** Means nothing outside its generation, whose roster gives the workers their numbers. */
  sealed interface Inner extends Frame {
    long generation();
  }

  /** The message with that number, counted from one, between two workers. */
  record Numbered(long generation, int from, long number, long sentAtMillis, Message message)
      implements Inner {}

  /** Tells how many messages came before it, so that the loss of the last one shows. */
  record Ping(
      long generation,
      int from,
      int to,
      boolean toChild,
      long sent,
      long confirmed,
      long sentAt,
      long sentNanos)
      implements Inner {}

  /** Shows only that the process lives. The pinger's {@link Pulse} fills in the round trip. */
  record Pong(Ping ping, long incarnation, long roundTripMicros) implements Frame {}

  /** Answers a ping from the worker's own thread, which has got that many messages. */
  record Received(long generation, int from, long count) implements Inner {}

  /** A frame on its way through a third worker, since the direct path may be standing still. */
  record Relayed(long generation, int via, int to, byte[] frame) implements Inner {}

  /** Always relayed. Asks whether that way round works. */
  record Probe(long generation, int from, long sentAt) implements Inner {}

  /** Comes back the way its probe went, from a worker that has got that many messages. */
  record Echo(long generation, int from, long sentAt, long count) implements Inner {}

  /** Answers a ping: that worker is not, or no longer, in the generation. */
  record Stranger(long generation, int worker) implements Inner {}

  /** Asks the leader for a new generation, without the accused if there are any. */
  record Suspect(long generation, int from, List<Integer> accused, boolean hasHeardSilence)
      implements Inner {}

  /** A delta's changes to the partitions that a standby keeps for the sender. */
  record Copy(long generation, long number, BitSet partitions, List<byte[]> chunks)
      implements Inner {}

  /** The latest from the sender's whole subtree, for its parent. */
  record Checkup(long generation, int from, long wallMillis, List<Vitals> vitals)
      implements Inner {}

  record Leave(long generation, int from) implements Inner {}

  /** Asks the leader to make all that the log holds from before that snapshot needless. */
  record Purge(long generation, long snapshotNumber) implements Inner {}

  record Deploy(long generation, Receipt replaced, Code code) implements Inner {}

  /** The generation has drained, and the plan's first member should start the next. */
  record Handover(long generation, Roster plan) implements Inner {}

  /** A roster has counted. Passed down its tree. */
  record Enter(Roster roster, Agreement agreement, Snapshot snapshot) implements Frame {}

  /** A new leader calls on last members: to learn who is alive, or to say that they are out. */
  record Summon(long generation, Member leader) implements Frame {}

  /** Repeated by an outsider. One that is not eager comes only if a cluster is starting afresh. */
  record Join(long generation, Newcomer newcomer, boolean eager) implements Frame {}

  /** Answers a join from a worker that does not lead that generation, and never will again. */
  record NotLeading(long generation) implements Frame {}

  /** Asks a worker to fetch the partitions and the code that a plan would give it. */
  record Warm(long generation, int plan, BitSet partitions, Snapshot snapshot, Code code)
      implements Frame {}

  record Warmed(long generation, int plan, Member member, long snapshotNumber) implements Inner {}
}
