package baton.engine.scheduler.wire;

import baton.abi.EntityType;
import baton.engine.batch.IdRules;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.waits.HostWait;
import baton.steps.Outcome;
import baton.steps.RequestLog;
import baton.steps.bytes.ByteSlice;
import java.util.List;

/**
 * What the actors say to each other. An <em>age</em> is a number that only one request has. The
 * lower of two is the older, and goes first wherever two requests want one object.
 */
public sealed interface ActorMessage {
  /** For a shard's part as an owner. */
  sealed interface ToOwner extends ActorMessage {}

  /** For a shard's part in running travellers. */
  sealed interface ToVisits extends ActorMessage {}

  /** For a shard's part as an origin. */
  sealed interface ToOrigin extends ActorMessage {}

  /** A request sets out, at the owner of its ID. Unless it may run, it only reads that record. */
  record Start(Ticket ticket, Submission submission, boolean mayRun) implements ToVisits {}

  /** A continuation. The type and the key are null if it returns to a frame that is parked here. */
  record Visit(Ticket ticket, EntityType type, String key, byte[] continuation)
      implements ToVisits {}

  /** A traveller with an {@link Itinerary} has stopped at a worker of 0.3.1. */
  record Errand(Ticket ticket) implements ToVisits {}

  /** The traveller stands, so what it took here is free again. An abort keeps no writes. */
  record Keep(long age, boolean keepsWrites, int epoch) implements ToVisits {}

  /** The traveller does not stand. What it took here remains lent, as its luggage. */
  record Leave(long age) implements ToVisits {}

  /**
   * A scout wants an object as luggage. It is answered at once, by {@link Lent} or {@link Busy}.
   *
   * @param uses and {@code writes} count the origin's requests since it last asked
   * @param needsStale whether it wants the stale value even of a large object
   */
  record Take(long age, EntityType type, String key, int uses, int writes, boolean needsStale)
      implements ToOwner {}

  /**
   * An origin wants an object sent to that host, as luggage of an {@link Announced} request. The
   * host is answered at once, by {@link Forwarded} or {@link Withheld}. From cluster version 17.
   */
  record Forward(long age, int host, EntityType type, String key, boolean writes)
      implements ToOwner {}

  /**
   * An origin's hint has expired, and its requests go on by that meanwhile. The answer is an
   * unasked {@link Busy}. The other parts are those of a {@link Take}.
   */
  record Renew(int origin, EntityType type, String key, int uses, int writes, boolean needsStale)
      implements ToOwner {}

  /**
   * A host wants an object, or a copy to read. Unless that is on its way already, the answer comes
   * at once: {@link Granted}, {@link Refused} or {@link Delayed}. One of the first two follows the
   * last.
   *
   * @param maxBytes the room that the host has set aside for it
   * @param weight see {@link Demand}
   */
  record Ask(
      long age,
      EntityType type,
      String key,
      boolean writes,
      Demand demand,
      int maxBytes,
      int weight)
      implements ToOwner {}

  /** Many requests wait for the answer to the last {@link Ask}, so that should wait for no turn. */
  record Hurry() implements ToOwner {}

  /** What a host has done with its object or copy since it last said so, and its weight now. */
  record Used(int handle, int uses, int writes, int weight) implements ToOwner {}

  /** The holder will return the object, whose requests should then go to that host. */
  record Reassigned(int handle, int host) implements ToOwner {}

  /** Luggage has been unpacked at the sender, from whom it can be recalled now. */
  record Moved(int handle) implements ToOwner {}

  /** The holder has written an object, and keeps it. */
  record Saved(int handle, WrittenVersion version) implements ToOwner {}

  /** The version is null if the owner has the latest. */
  record Returned(int handle, boolean isCopy, long used, WrittenVersion version)
      implements ToOwner {}

  /**
   * The sender has sent all that it wrote before that epoch. A slow host may be in a long run when
   * an epoch begins, so it says this of each batch by itself.
   *
   * @param count one, unless the barriers of several senders have been added up on the way
   */
  record Barrier(int epoch, int count) implements ToOwner {}

  /** That epoch has begun, and so many barriers complete the snapshot before it. */
  record BarriersDue(int epoch, int count) implements ToOwner {}

  /**
   * A traveller is back.
   *
   * @param hasEnded false if it stopped on the way
   * @param outcome null unless it has run to its end at a position
   */
  record Arrived(Ticket ticket, boolean hasEnded, Outcome outcome) implements ToOrigin {}

  /** A part of a traveller's luggage, which it need not carry any further. */
  record Deposit(long age, int offset, byte[] luggage) implements ToOrigin {}

  /** The answer to a {@link Keep} of writes that are digested, by the request at that position. */
  record Kept(long position, long digest) implements ToOrigin {}

  record Lent(long age, Loan loan) implements ToOrigin {}

  /**
   * The object cannot be taken, and that host has it or should get it.
   *
   * @param age {@link #UNASKED} if this only corrects what the origin remembers
   * @param isHeld whether that host has it
   * @param isShared whether it is seldom written, so that a reader should use a copy on any host
   * @param isLasting whether it is hot or large, so that the origin may remember this
   * @param stale an earlier value, or null if that is large
   */
  record Busy(
      long age,
      EntityType type,
      String key,
      int host,
      boolean isHeld,
      boolean isShared,
      boolean isLasting,
      byte[] stale)
      implements ToOrigin {
    public static final long UNASKED = 0;
  }

  /**
   * The request has run in the batch that begins at that position, which is not yet committed.
   *
   * @param reply null if it cannot run on this cluster
   * @param usefulClasses those of the objects that it used, and that were there only since its
   *     scout had found them
   * @param moves those of its {@link Join} when it came to that host
   * @param hostWait null unless the request was heavy, or waited long
   */
  record Result(
      long age,
      long batchPosition,
      SubmissionReply reply,
      RequestLog log,
      long usefulClasses,
      int host,
      int moves,
      HostWait hostWait)
      implements ToOrigin {}

  /** The request has gone to a slow host, whose result may overtake this. */
  record Heavy(long age) implements ToOrigin {}

  /** The request is heavy, and has no luggage left. Its origin is to send it to that slow host. */
  record Referred(long age, int slowHost, int moves, List<Need> needs) implements ToOrigin {}

  /** Nobody awaits the request. A slow host that has not taken it on answers {@link Withdrawn}. */
  record Withdraw(long age) implements ActorMessage {}

  record Withdrawn(long age) implements ToOrigin {}

  /**
   * A request comes to a host, with its cold objects.
   *
   * @param isRouted false if the origin only remembers that the first need is there. A host that
   *     lacks it then passes this to that object's owner, who knows
   * @param moves how often hosts have sent it on to each other
   */
  record Join(
      long age,
      Submission submission,
      long fingerprint,
      boolean isRouted,
      int moves,
      List<Loan> luggage,
      List<Need> needs)
      implements ToOwner {
    public Join routed() {
      return new Join(age, submission, fingerprint, true, moves, luggage, needs);
    }
  }

  /** A join with no luggage. That many owners' answers to a {@link Forward} complete it. */
  record Announced(int partCount, Join join) implements ActorMessage {}

  /** One encoded {@link Loan}. */
  record Forwarded(long age, ByteSlice loan) implements ActorMessage {}

  /** The object cannot be luggage, so the host must ask for it. */
  record Withheld(long age, Need need) implements ActorMessage {}

  /** The answer to an {@link Ask}. A busy object is hot or large, and so worth keeping. */
  record Granted(Loan loan, boolean isCopy, boolean isBusy, int weight) implements ActorMessage {}

  /**
   * The object does not come for that {@link Ask}.
   *
   * @param host where it is busy, or {@link #NOWHERE} if that is not the reason
   * @param bytes its size
   */
  record Refused(EntityType type, String key, int host, int bytes, int weight)
      implements ActorMessage {
    public static final int NOWHERE = -1;
  }

  /** The object is out, and the ask waits for it. */
  record Delayed(EntityType type, String key) implements ActorMessage {}

  /** A request of that age waits for the object. */
  record Recall(long age, EntityType type, String key) implements ActorMessage {}

  /**
   * Asks for that many consecutive positions.
   *
   * @param number tells the sender's batches apart
   * @param lead zero, or how far ahead of all others to reserve the batch's position
   */
  record Seal(long number, int count, long lead, List<Reads> reads) implements ActorMessage {
    /** What the batch's one request reads at that host. */
    public record Reads(int host, List<Need> needs) {}

    public Seal(long number, int count, long lead) {
      this(number, count, lead, List.of());
    }
  }

  /** The reader's batch of that number has that position, and wants these values. */
  record Show(int reader, long number, long position, List<Need> needs) implements ActorMessage {}

  /** The answer to a {@link Show}. */
  record Shown(long number, List<Loan> values) implements ActorMessage {}

  record Placed(long number, long firstPosition, long timeMillis, IdRules idRules, int epoch)
      implements ToOrigin {}

  /** From now on, only these workers' hosts should be given work. From cluster version 18. */
  record UseHosts(List<Integer> workers) implements ActorMessage {}

  /** That epoch has begun. Each batch of an earlier one was placed before this was sent. */
  record Cut(int epoch) implements ToOrigin {}

  /**
   * A manifest is committed.
   *
   * @param settledPosition every position before it is committed or void
   * @param timeMillis the latest that has been given out
   * @param orderedCount how many requests have run in this generation, and were not struck
   * @param sealerCount how many actors have sealed a batch lately
   * @param batchPositions where each of its batches begins
   */
  record Committed(
      long settledPosition,
      long timeMillis,
      long orderedCount,
      int sealerCount,
      long[] batchPositions)
      implements ToOrigin {}
}
