package baton.engine.batch;

import baton.steps.Outcome;
import baton.steps.calls.Errors;
import java.util.Arrays;

/**
 * What the log keeps of a call's first reply, from cluster version 18.
 *
 * @param mark one byte of its {@link OutcomeDigest}, by which a replay names the call that differs
 * @param error null, or the JSON of an abort that the JVM or the JDK may have worded. Nobody can
 *     promise that those words are the same in every process, so they are logged and not recomputed
 * @param ofBatch the same for all calls of a batch
 */
public record ReplyNote(byte mark, byte[] error, DigestParts ofBatch) {
  /** Only an application's own text makes an error longer. */
  private static final int MAX_ERROR_BYTES = 4 << 10;

  /** Returns what to log as the {@link #error} of that abort, which may be null. */
  public static byte[] errorToKeep(byte[] errorJson) {
    byte[] error = Errors.mayBeWordedByTheJdk(errorJson) ? Errors.withoutTrace(errorJson) : null;
    return error == null || error.length > MAX_ERROR_BYTES ? null : error;
  }

  /** The replayed outcome, with the first words if both runs aborted. */
  public Outcome asFirstWorded(Outcome replayed) {
    return error != null
            && replayed instanceof Outcome.Aborted aborted
            && !Arrays.equals(error, Errors.withoutTrace(aborted.errorJson()))
        ? new Outcome.Aborted(error, aborted.log())
        : replayed;
  }
}
