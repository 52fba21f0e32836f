package baton.engine.batch;

import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.bytes.Tag;

/**
 * What all the transactions of a batch share. A transaction's number within the batch, added to the
 * first position, is its position. All but the position, the time and the rules for IDs is the same
 * throughout a generation.
 *
 * @param environment names what results depend on beside the log, such as the JDK. It is the same
 *     on every worker that ran a call, and empty if it is not known
 * @param digestsWrites whether the digest covers what the calls wrote, and not only their replies
 * @param digestsTerms whether it does so as {@link WriteDigest#OF_TERMS} says
 * @param notesReplies whether the log has a {@link ReplyNote} for each of its calls
 */
public record Batch(
    @Tag(1) long firstPosition,
    @Tag(2) long timeMillis,
    @Tag(3) long seedHigh,
    @Tag(4) long seedLow,
    @Tag(5) Limits limits,
    @Tag(6) IdRules idRules,
    @Tag(7) String environment,
    @Tag(value = 8, since = 16) boolean digestsWrites,
    @Tag(value = 9, since = 17) boolean digestsTerms,
    @Tag(value = 10, since = 18) boolean notesReplies) {
  /** One of no known environment. */
  public Batch(
      long firstPosition,
      long timeMillis,
      long seedHigh,
      long seedLow,
      Limits limits,
      IdRules idRules) {
    this(firstPosition, timeMillis, seedHigh, seedLow, limits, idRules, "", true, false, true);
  }

  /** One that refuses no ID. */
  public Batch(long firstPosition, long timeMillis, long seedHigh, long seedLow, Limits limits) {
    this(firstPosition, timeMillis, seedHigh, seedLow, limits, IdRules.NONE);
  }

  public Facts factsAt(long position) {
    return factsAt(position, limits);
  }

  /** For a run that may use less than the batch's limits. */
  public Facts factsAt(long position, Limits lowerLimits) {
    return new Facts(position, timeMillis, seedHigh, seedLow, lowerLimits);
  }

  public WriteDigest writeDigest() {
    if (!digestsWrites) {
      return WriteDigest.NONE;
    }
    return digestsTerms ? WriteDigest.OF_TERMS : WriteDigest.OF_FORMS;
  }

  public Batch in(String otherEnvironment, WriteDigest digest, boolean withNotes) {
    return new Batch(
        firstPosition,
        timeMillis,
        seedHigh,
        seedLow,
        limits,
        idRules,
        otherEnvironment,
        digest != WriteDigest.NONE,
        digest == WriteDigest.OF_TERMS,
        withNotes);
  }

  public Batch movedTo(long position, long laterTimeMillis, IdRules laterRules) {
    return new Batch(
        position,
        laterTimeMillis,
        seedHigh,
        seedLow,
        limits,
        laterRules,
        environment,
        digestsWrites,
        digestsTerms,
        notesReplies);
  }
}
