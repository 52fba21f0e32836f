package baton.engine.cluster.wire;

import baton.engine.cluster.control.AgreedSettings;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.layout.JoinCandidate;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Provider;
import baton.engine.cluster.storage.FillMessage;
import baton.engine.cluster.support.ClusterClock;
import baton.steps.bytes.Tag;
import java.util.BitSet;
import java.util.List;

/**
 * Everything that workers send each other over the network. Any peer message may be lost or
 * repeated.
 */
public sealed interface PeerMessage {
  ProtoCodec<PeerMessage> CODEC = ProtoCodec.of(PeerMessage.class);

  /** Means nothing outside its generation, whose roster gives the workers their numbers. */
  sealed interface InGeneration extends PeerMessage {
    long generation();
  }

  /** What any member may ask of the leader directly, and repeats until it has happened. */
  sealed interface LeaderRequest extends InGeneration {}

  /** The message with that number, counted from one, between two workers. */
  @Tag(1)
  record Numbered(
      @Tag(1) long generation,
      @Tag(2) int from,
      @Tag(3) long number,
      @Tag(4) long sentAtMillis,
      @Tag(5) Message message)
      implements InGeneration {}

  /**
   * Tells how many messages came before it, so that the loss of the last one shows.
   *
   * @param clusterMillis a hint: the cluster's time, from a parent that knows it, and otherwise
   *     zero
   * @param padding a hint, which makes the ping and its pong too large for one packet
   */
  @Tag(2)
  record Ping(
      @Tag(1) long generation,
      @Tag(2) int from,
      @Tag(3) int to,
      @Tag(4) boolean toChild,
      @Tag(5) long sent,
      @Tag(6) long confirmed,
      @Tag(7) long sentAt,
      @Tag(8) long sentNanos,
      @Tag(9) long clusterMillis,
      @Tag(10) byte[] padding)
      implements InGeneration {
    /** More than a jumbo peer message holds. */
    static final int PADDING_BYTES = 10_000;

    public static byte[] paddingIf(boolean isFullSize) {
      return new byte[isFullSize ? PADDING_BYTES : 0];
    }

    Ping withoutPadding() {
      return new Ping(
          generation,
          from,
          to,
          toChild,
          sent,
          confirmed,
          sentAt,
          sentNanos,
          clusterMillis,
          new byte[0]);
    }
  }

  /**
   * Shows only that the process lives. The pinger's {@link HeartbeatResponder} fills in the round
   * trip.
   *
   * @param stuck empty, or else names the requests that are stuck on the sender's threads. The
   *     sender could not report those itself before it has been started again
   */
  @Tag(3)
  record Pong(
      @Tag(1) Ping ping,
      @Tag(2) long incarnation,
      @Tag(3) long roundTripMicros,
      @Tag(4) List<Crash> stuck)
      implements PeerMessage {
    public Pong(Ping ping, long incarnation, long roundTripMicros) {
      this(ping, incarnation, roundTripMicros, List.of());
    }
  }

  /**
   * Answers a ping from the worker's own thread, which has got that many messages.
   *
   * @param mayPause a hint: {@code Platform#isFullCollectionNear}
   */
  @Tag(4)
  record Received(
      @Tag(1) long generation, @Tag(2) int from, @Tag(3) long count, @Tag(4) boolean mayPause)
      implements InGeneration {}

  /** Asks for all that followed that many messages, since the next one has been lost. */
  @Tag(value = 28, since = ClusterVersion.V0_4_0)
  record Missing(@Tag(1) long generation, @Tag(2) int from, @Tag(3) long count)
      implements InGeneration {}

  /**
   * A peer message on its way through a third worker, since the direct path may be standing still.
   */
  @Tag(5)
  record Relayed(
      @Tag(1) long generation, @Tag(2) int via, @Tag(3) int to, @Tag(4) byte[] peerMessage)
      implements InGeneration {}

  /** Always relayed. Asks whether that way round works. */
  @Tag(6)
  record RelayProbe(@Tag(1) long generation, @Tag(2) int from, @Tag(3) long sentAt)
      implements InGeneration {}

  /** Comes back the way its probe went, from a worker that has got that many messages. */
  @Tag(7)
  record RelayProbeReply(
      @Tag(1) long generation, @Tag(2) int from, @Tag(3) long sentAt, @Tag(4) long count)
      implements InGeneration {}

  /** Answers a ping: that worker is not, or no longer, in the generation. */
  @Tag(8)
  record NotAMember(@Tag(1) long generation, @Tag(2) int worker) implements InGeneration {}

  /**
   * Asks the leader for a new generation, without the accused if there are any.
   *
   * @param brokenLinks a hint: the workers whose link with the sender has lost something
   */
  @Tag(9)
  record Suspect(
      @Tag(1) long generation,
      @Tag(2) int from,
      @Tag(3) List<Integer> accused,
      @Tag(4) boolean hasHeardSilence,
      @Tag(5) List<Integer> brokenLinks)
      implements InGeneration {}

  /** A delta's changes to the partitions that a standby keeps for the sender. */
  @Tag(10)
  record StandbyDelta(
      @Tag(1) long generation,
      @Tag(2) long number,
      @Tag(3) BitSet partitions,
      @Tag(4) List<byte[]> chunks,
      @Tag(value = 5, since = ClusterVersion.V0_4_0) KindSet storedKinds)
      implements InGeneration {}

  /** Part of a copy from an owner's disk, to a new standby or a worker that gains partitions. */
  @Tag(27)
  record Fill(@Tag(1) FillMessage message) implements PeerMessage {}

  /**
   * The latest from the sender's whole subtree, for its parent.
   *
   * @param clocksBelow a hint, which workers of version 15 neither send nor count
   */
  @Tag(11)
  record HealthUpdate(
      @Tag(1) long generation,
      @Tag(2) int from,
      @Tag(3) long wallMillis,
      @Tag(4) List<HealthReport> health,
      @Tag(5) List<ClusterClock.Reading> clocksBelow)
      implements InGeneration {}

  @Tag(12)
  record Leave(@Tag(1) long generation, @Tag(2) int from) implements LeaderRequest {}

  /**
   * Asks the leader to write bases, so that the log can drop all state from before that snapshot.
   */
  @Tag(13)
  record Purge(@Tag(1) long generation, @Tag(2) long snapshotNumber) implements LeaderRequest {}

  /** An operator asks the leader to raise the cluster's version. */
  @Tag(24)
  record RaiseVersion(@Tag(1) long generation) implements LeaderRequest {}

  /** An operator asks the leader to set the provider with that key, or with none to remove it. */
  @Tag(value = 40, since = ClusterVersion.V0_4_0)
  record ChangeProvider(@Tag(1) long generation, @Tag(2) String key, @Tag(3) List<Provider> next)
      implements LeaderRequest {}

  @Tag(14)
  record Deploy(
      @Tag(1) long generation,
      @Tag(2) BlobRef replaced,
      @Tag(3) DeployedCode code,
      @Tag(4) boolean needsSearch)
      implements LeaderRequest {}

  /** From a new leader to the worker that reviewed that code: may it run from that snapshot on? */
  @Tag(25)
  record FinishSearch(@Tag(1) String codeHash, @Tag(2) Snapshot snapshot) implements PeerMessage {}

  /** The answer to {@link FinishSearch}. */
  @Tag(26)
  record SearchReport(@Tag(1) String codeHash, @Tag(2) long snapshotNumber, @Tag(3) Finding finding)
      implements PeerMessage {
    public enum Finding {
      @Tag(1)
      SEARCHING,
      @Tag(2)
      PASSED,
      @Tag(3)
      NOT_PASSED
    }
  }

  /** The generation has drained, and the plan's first member should start the next. */
  @Tag(15)
  record Handover(@Tag(1) long generation, @Tag(2) Roster plan) implements InGeneration {}

  /** Says that a roster is committed. It is passed down that roster's tree. */
  @Tag(16)
  record EnterGeneration(
      @Tag(1) Roster roster, @Tag(2) AgreedSettings agreedSettings, @Tag(3) Snapshot snapshot)
      implements PeerMessage {}

  /**
   * From a new leader to the members of the last generation: to learn who is alive, or to tell them
   * that they are out.
   */
  @Tag(17)
  record NewLeader(@Tag(1) long generation, @Tag(2) ClusterMember leader) implements PeerMessage {}

  /**
   * An outsider's repeated request to join. Unless it is {@code eager}, it has not yet passed its
   * checks, and is taken in only by a cluster that is starting from cold. Until it has opened its
   * disk, it cannot say what that holds.
   *
   * @param proofEnd the offset after the record by which it shows that it uses the leader's log, or
   *     zero. Older releases neither send nor read it.
   */
  @Tag(18)
  record Join(
      @Tag(1) long generation,
      @Tag(2) JoinCandidate candidate,
      @Tag(3) boolean eager,
      @Tag(4) boolean isDiskUnknown,
      @Tag(5) long proofEnd)
      implements PeerMessage {}

  /**
   * The answer to a join, if the worker that was asked does not lead that generation and never will
   * again.
   */
  @Tag(19)
  record NotLeading(@Tag(1) long generation) implements PeerMessage {}

  /** Asks a worker to fetch the partitions and the code that a plan would give it. */
  @Tag(20)
  record WarmUp(
      @Tag(1) long generation,
      @Tag(2) int plan,
      @Tag(3) BitSet partitions,
      @Tag(4) Snapshot snapshot,
      @Tag(5) DeployedCode code)
      implements PeerMessage {}

  @Tag(21)
  record WarmedUp(
      @Tag(1) long generation,
      @Tag(2) int plan,
      @Tag(3) ClusterMember member,
      @Tag(4) long snapshotNumber)
      implements InGeneration {}

  /** From a worker that claims the next generation, to a standby that it may have to promote. */
  @Tag(22)
  record DiskQuery(@Tag(1) long generation, @Tag(2) int from) implements InGeneration {}

  /** The answer: {@link JoinCandidate#onDisk}. */
  @Tag(23)
  record OnDisk(@Tag(1) long generation, @Tag(2) int from, @Tag(3) BitSet partitions)
      implements InGeneration {}
}
