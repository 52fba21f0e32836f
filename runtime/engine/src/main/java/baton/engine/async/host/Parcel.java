package baton.engine.async.host;

import baton.engine.async.common.SlotList;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.Need;
import baton.engine.batch.SubmissionReply;
import baton.steps.RequestLog;
import java.util.List;

/** A request at a host, with its luggage. */
public final class Parcel {
  /** The rank of the request that has reserved a position, which is before every age. */
  static final long FIRST_RANK = 0;

  /** Where it is. */
  enum State {
    /** It is on its way to a run. */
    QUEUED,
    /** It waits for objects. */
    WAITING,
    /** It waits for an older, overdue request. */
    BARRED
  }

  final AsyncMessage.Join join;
  final SlotList<HostedSlot> luggage = new SlotList<>();

  /** Null for a read. */
  final Need firstKey;

  /** Its age, or else {@link #FIRST_RANK}. */
  long rank;

  State state = State.QUEUED;

  /** The residents that it needs. Null until it first has to wait or is struck. */
  List<HostedSlot> pins;

  int missingCount;
  int strikeCount;
  boolean isOverdue;

  // For Contention: its runs on this host, and the time of the first.
  int attemptCount;
  long firstAttemptNanos;

  /** The requests that wait for this one to end. Null if there are none. */
  List<Parcel> barred;

  /** The batch whose position it keeps while it fetches, or null. */
  HostBatch kept;

  long leaseEndNanos;
  int endedLeaseCount;

  // Set once it has finished. The reply is null if it cannot run on this cluster.
  SubmissionReply reply;
  RequestLog log = RequestLog.NONE;
  boolean isLogged;
  boolean isImposed;

  Parcel(AsyncMessage.Join join, Need firstKey) {
    this.join = join;
    this.firstKey = firstKey;
    rank = join.age();
  }

  @Override
  public String toString() {
    return join.submission().name() + " of age " + join.age();
  }
}
