package baton.engine.batch;

import baton.engine.waits.RequestTimes;
import baton.steps.calls.InternalCall;

/**
 * The answer to a submission. A retry gets the position and time of the first run.
 *
 * @param body the result or error as JSON, the stored form of an inspected entity, or else empty
 * @param times null except in a reply that a scheduler has just released. It is never stored or
 *     sent
 */
public record SubmissionReply(
    Status status, long position, long timeMillis, byte[] body, RequestTimes times) {
  public enum Status {
    COMMITTED,
    ABORTED,
    /** The request ID was used for another call. */
    CONFLICT,
    /** There is no such request or entity. */
    UNKNOWN,
    INSPECTED,
    /** The request ID is dated before the horizon, which the reply has in place of a time. */
    EXPIRED,
    /** The request ID is new and has no date, which this cluster does not allow. */
    UNDATED,
    /** The request has crashed workers, and is not run until an operator releases it. */
    QUARANTINED,
    /**
     * A read has its result. A read has no position of its own, so the reply's is that of the state
     * which it saw.
     */
    READ,
    /** The same, with an error. */
    READ_FAILED
  }

  public SubmissionReply(Status status, long position, long timeMillis, byte[] body) {
    this(status, position, timeMillis, body, null);
  }

  public SubmissionReply withTimes(RequestTimes given) {
    return new SubmissionReply(status, position, timeMillis, body, given);
  }

  /** The same outcome, as the answer to a read. */
  public SubmissionReply asRead() {
    return new SubmissionReply(
        status == Status.COMMITTED ? Status.READ : Status.READ_FAILED, position, timeMillis, body);
  }

  /**
   * Whether this is a timer's wake or an effect's answer that found nothing to do. It leaves only a
   * gap in the positions, and no request record.
   */
  public boolean isGap() {
    return status == Status.ABORTED && InternalCall.isGap(false, body);
  }
}
