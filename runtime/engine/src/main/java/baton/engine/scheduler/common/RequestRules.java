package baton.engine.scheduler.common;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.RequestRecord;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.batch.SubmissionReply.Status;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Need;
import baton.engine.state.DatedIds;
import baton.steps.Outcome;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.CallBytes;

/**
 * What a submission is answered, apart from running it. Each but a read has a <em>first key</em>,
 * which is its ID's record or the entity that it inspects, and whose value decides whether it runs.
 */
public final class RequestRules {
  private static final byte[] NO_BODY = {};

  private RequestRules() {}

  /** Returns null for a read. */
  public static Need firstKeyOf(Submission submission, KeyTypes types) {
    return switch (submission) {
      case Submission.Call call ->
          call.isRead() ? null : new Need(types.record(), call.requestId(), true);
      case Submission.Lookup(String id, _) -> new Need(types.record(), id, false);
      // An entity of an unknown class is as absent as the record of an empty ID.
      case Submission.Inspect(String typeName, String key) ->
          types
              .entityNamed(typeName)
              .map(type -> new Need(type, key, false))
              .orElseGet(() -> new Need(types.record(), "", false));
    };
  }

  /** Whether it runs if its ID has no record. */
  public static boolean mayRun(Submission submission, IdRules rules) {
    return submission instanceof Submission.Call call
        && (call.isRead() || !(hasExpired(call.requestId(), rules) || lacksDate(call, rules)));
  }

  /** Zero for a submission that leaves no record. */
  public static long fingerprintOf(Submission submission, long fingerprintKey) {
    return submission instanceof Submission.Call call && !call.isRead()
        ? CallBytes.fingerprint(call.call(), fingerprintKey)
        : 0;
  }

  /** Returns null if the submission must run. {@code first} is the value of its first key. */
  public static SubmissionReply replyWithoutRun(
      Submission submission,
      long fingerprint,
      long fingerprintKey,
      byte[] first,
      Batch batch,
      long position) {
    boolean isAbsent = first == ValueSlot.ABSENT;
    if (submission instanceof Submission.Inspect) {
      return new SubmissionReply(
          isAbsent ? Status.UNKNOWN : Status.INSPECTED, position, batch.timeMillis(), first);
    }
    Submission.Call call = submission instanceof Submission.Call each ? each : null;
    IdRules rules = batch.idRules();
    if (hasExpired(
        call == null ? ((Submission.Lookup) submission).requestId() : call.requestId(), rules)) {
      return new SubmissionReply(Status.EXPIRED, position, rules.horizonMillis(), NO_BODY);
    } else if (!isAbsent) {
      RequestRecord record = RequestRecord.decode(first);
      return call == null || record.isRetriedBy(call.call(), fingerprint, fingerprintKey)
          ? record.reply()
          : new SubmissionReply(Status.CONFLICT, position, batch.timeMillis(), NO_BODY);
    } else if (call == null || lacksDate(call, rules)) {
      return new SubmissionReply(
          call == null ? Status.UNKNOWN : Status.UNDATED, position, batch.timeMillis(), NO_BODY);
    }
    return null;
  }

  public static SubmissionReply replyOf(
      Submission.Call call, Outcome outcome, Batch batch, long position) {
    Status status = outcome instanceof Outcome.Committed ? Status.COMMITTED : Status.ABORTED;
    SubmissionReply reply =
        new SubmissionReply(status, position, batch.timeMillis(), OutcomeDigest.bodyOf(outcome));
    return call.isRead() ? reply.asRead() : reply;
  }

  /** Whether a call that has run with that reply writes its ID's record. */
  public static boolean leavesRecord(Submission.Call call, SubmissionReply reply) {
    return !call.isRead() && !reply.isGap();
  }

  public static byte[] recordOf(
      Submission.Call call,
      long fingerprint,
      long fingerprintKey,
      SubmissionReply reply,
      ByteWriter scratch) {
    return RequestRecord.of(call.call(), fingerprint, fingerprintKey, reply).encode(scratch);
  }

  /**
   * It goes by the date alone, so the answer does not depend on whether the record is dropped yet.
   */
  private static boolean hasExpired(String requestId, IdRules rules) {
    return rules.horizonMillis() > 0 && DatedIds.millisOf(requestId) < rules.horizonMillis();
  }

  private static boolean lacksDate(Submission.Call call, IdRules rules) {
    return rules.requiresDates() && DatedIds.millisOf(call.requestId()) == DatedIds.UNDATED;
  }
}
