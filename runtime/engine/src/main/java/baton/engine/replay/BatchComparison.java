package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.DigestParts;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.UnsteadyReplies;
import baton.steps.Outcome;
import java.util.ArrayList;
import java.util.List;

/** Digests some replayed calls of one batch, and finds in what they differ from their first run. */
final class BatchComparison {
  /** What a digest that is not the logged one means. */
  enum Difference {
    /** Only an error's message or a result's description differs, and no value. */
    WORDING,
    /** A result, an error's type, or whether a call committed. */
    REPLY,
    WRITE,
    REPLY_AND_WRITE,
    /** It has no notes, and holds something that 0.4.0 did not digest alike in every process. */
    UNCHECKABLE,
    /** It has no notes, or has not been replayed whole. */
    UNKNOWN;

    boolean showsOtherValues() {
      return this != WORDING && this != UNCHECKABLE;
    }
  }

  private static final int MOST_NAMED = 20;

  private final List<String> requestIds = new ArrayList<>();
  private final List<String> differingIds = new ArrayList<>();
  private long digest;
  private int callCount;
  private DigestParts replayed = DigestParts.ZERO;
  private boolean isUncheckable;

  /** Null if the batch has no notes. */
  private DigestParts first;

  /** What a lane has reported, which has found nothing to tell. */
  static BatchComparison reported(long digest, int callCount, String firstRequestId) {
    BatchComparison comparison = new BatchComparison();
    comparison.digest = digest;
    comparison.callCount = callCount;
    comparison.requestIds.add(firstRequestId);
    return comparison;
  }

  void addCall(Batch batch, BatchPart.LoggedCall logged, Outcome outcome) {
    boolean hasCommitted = outcome instanceof Outcome.Committed;
    byte[] body = OutcomeDigest.bodyOf(outcome);
    long own = OutcomeDigest.of(logged.position(), hasCommitted, body);
    digest += own;
    callCount++;
    name(requestIds, logged.call().requestId());
    if (logged.note() != null) {
      first = logged.note().ofBatch();
      replayed =
          replayed.plusReply(
              own, OutcomeDigest.ofMeaning(logged.position(), hasCommitted, body, own));
      if (logged.note().mark() != (byte) own) {
        name(differingIds, logged.call().requestId());
      }
    } else if (!batch.notesReplies() && logged.imposedError() == null) {
      isUncheckable |=
          hasCommitted ? UnsteadyReplies.includesResult(body) : UnsteadyReplies.includesAbort(body);
    }
  }

  void addWrites(long writesDigest, boolean areUncheckable) {
    digest += writesDigest;
    replayed = replayed.plusWrites(writesDigest);
    isUncheckable |= areUncheckable;
  }

  /** Takes in later calls of the same batch, and returns this. */
  BatchComparison add(BatchComparison later) {
    digest += later.digest;
    callCount += later.callCount;
    replayed = replayed.plus(later.replayed);
    isUncheckable |= later.isUncheckable;
    first = first == null ? later.first : first;
    later.requestIds.forEach(id -> name(requestIds, id));
    later.differingIds.forEach(id -> name(differingIds, id));
    return this;
  }

  long digest() {
    return digest;
  }

  int callCount() {
    return callCount;
  }

  String firstRequestId() {
    return requestIds.getFirst();
  }

  /** For a whole batch: whether its digest may be another than the logged one, by all it knows. */
  boolean mayDiffer() {
    return isUncheckable || (first != null && !first.equals(replayed));
  }

  /** Only for a batch whose digest is not the logged one. */
  Difference difference(boolean isWhole) {
    if (isUncheckable) {
      return Difference.UNCHECKABLE;
    } else if (!isWhole || first == null || first.equals(replayed)) {
      return Difference.UNKNOWN;
    } else if (first.writes() == replayed.writes()) {
      return first.replies() == replayed.replies() ? Difference.WORDING : Difference.REPLY;
    }
    return first.replies() == replayed.replies() ? Difference.WRITE : Difference.REPLY_AND_WRITE;
  }

  /** Says which requests may be at fault. No note tells which of them wrote something else. */
  String suspects(Difference difference) {
    boolean isOfReplies = difference == Difference.WORDING || difference == Difference.REPLY;
    if (callCount == 1 || (isOfReplies && differingIds.size() == 1)) {
      return "in the request " + (callCount == 1 ? requestIds : differingIds).getFirst();
    } else if (isOfReplies && !differingIds.isEmpty()) {
      return "in the requests " + listed(differingIds, differingIds.size() == MOST_NAMED);
    }
    return "among the %d requests %s%s"
        .formatted(
            callCount,
            listed(requestIds, callCount > requestIds.size()),
            differingIds.isEmpty()
                ? ""
                : ", of which " + listed(differingIds, false) + " replied otherwise");
  }

  private static String listed(List<String> ids, boolean mayBeMore) {
    return String.join(", ", ids) + (mayBeMore ? " and later ones" : "");
  }

  private static void name(List<String> ids, String id) {
    if (ids.size() < MOST_NAMED) {
      ids.add(id);
    }
  }
}
