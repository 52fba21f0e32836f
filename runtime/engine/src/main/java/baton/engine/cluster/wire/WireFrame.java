package baton.engine.cluster.wire;

import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.RecordCodec;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import java.util.BitSet;
import java.util.List;

/** Everything that workers send each other over the network. Any frame may be lost or repeated. */
public sealed interface WireFrame {
  RecordCodec<WireFrame> CODEC = RecordCodec.of(WireFrame.class);

  /** Means nothing outside its generation, whose roster gives the workers their numbers. */
  sealed interface InGeneration extends WireFrame {
    long generation();
  }

  /** The message with that number, counted from one, between two workers. */
  record Numbered(long generation, int from, long number, long sentAtMillis, Message message)
      implements InGeneration {}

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
      implements InGeneration {}

  /**
   * Shows only that the process lives. The pinger's {@link HeartbeatResponder} fills in the round
   * trip.
   *
   * @param stuck empty, or else names the requests that are stuck on the sender's threads. The
   *     sender could not report those itself before it has been started again
   */
  record Pong(Ping ping, long incarnation, long roundTripMicros, List<Crash> stuck)
      implements WireFrame {
    public Pong(Ping ping, long incarnation, long roundTripMicros) {
      this(ping, incarnation, roundTripMicros, List.of());
    }
  }

  /** Answers a ping from the worker's own thread, which has got that many messages. */
  record Received(long generation, int from, long count) implements InGeneration {}

  /** A frame on its way through a third worker, since the direct path may be standing still. */
  record Relayed(long generation, int via, int to, byte[] frame) implements InGeneration {}

  /** Always relayed. Asks whether that way round works. */
  record RelayProbe(long generation, int from, long sentAt) implements InGeneration {}

  /** Comes back the way its probe went, from a worker that has got that many messages. */
  record RelayProbeReply(long generation, int from, long sentAt, long count)
      implements InGeneration {}

  /** Answers a ping: that worker is not, or no longer, in the generation. */
  record NotAMember(long generation, int worker) implements InGeneration {}

  /** Asks the leader for a new generation, without the accused if there are any. */
  record Suspect(long generation, int from, List<Integer> accused, boolean hasHeardSilence)
      implements InGeneration {}

  /** A delta's changes to the partitions that a standby keeps for the sender. */
  record StandbyDelta(long generation, long number, BitSet partitions, List<byte[]> chunks)
      implements InGeneration {}

  /** The latest from the sender's whole subtree, for its parent. */
  record HealthUpdate(long generation, int from, long wallMillis, List<HealthReport> health)
      implements InGeneration {}

  record Leave(long generation, int from) implements InGeneration {}

  /**
   * Asks the leader to write bases, so that the log can drop all state from before that snapshot.
   */
  record Purge(long generation, long snapshotNumber) implements InGeneration {}

  record Deploy(long generation, BlobRef replaced, DeployedCode code) implements InGeneration {}

  /** The generation has drained, and the plan's first member should start the next. */
  record Handover(long generation, Roster plan) implements InGeneration {}

  /** Says that a roster is committed. It is passed down that roster's tree. */
  record EnterGeneration(Roster roster, AgreedSettings agreedSettings, Snapshot snapshot)
      implements WireFrame {}

  /**
   * From a new leader to the members of the last generation: to learn who is alive, or to tell them
   * that they are out.
   */
  record NewLeader(long generation, ClusterMember leader) implements WireFrame {}

  /**
   * An outsider's repeated request to join. Unless it is {@code eager}, it has not yet passed its
   * checks, and is taken in only by a cluster that is starting from cold. Until it has opened its
   * disk, it cannot say what that holds.
   */
  record Join(long generation, JoinCandidate candidate, boolean eager, boolean isDiskUnknown)
      implements WireFrame {}

  /**
   * The answer to a join, if the worker that was asked does not lead that generation and never will
   * again.
   */
  record NotLeading(long generation) implements WireFrame {}

  /** Asks a worker to fetch the partitions and the code that a plan would give it. */
  record WarmUp(long generation, int plan, BitSet partitions, Snapshot snapshot, DeployedCode code)
      implements WireFrame {}

  record WarmedUp(long generation, int plan, ClusterMember member, long snapshotNumber)
      implements InGeneration {}

  /** From a worker that claims the next generation, to a standby that it may have to promote. */
  record DiskQuery(long generation, int from) implements InGeneration {}

  /** The answer: {@link JoinCandidate#onDisk}. */
  record OnDisk(long generation, int from, BitSet partitions) implements InGeneration {}
}
