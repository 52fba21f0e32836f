package baton.engine.waits;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * What held a request up at the host where it ran.
 *
 * @param millis from its arrival there until its last run
 * @param object the last that it waited for, or else the one that it came for, as "Class/key". It
 *     is empty if there is none
 * @param workflow that of the last request which it had to let go first, or empty
 */
public record HostWait(
    long millis, int attemptCount, boolean isHeavy, String object, String workflow) {

  /** A host reports only waits of this length, and heavy requests, so that others pay nothing. */
  public static final int MIN_MILLIS = 50;

  public static HostWait readFrom(ByteReader in) {
    return new HostWait(
        in.readUnsigned(),
        in.readBelow(Integer.MAX_VALUE),
        in.readBoolean(),
        in.readString(),
        in.readString());
  }

  public static void write(ByteWriter out, HostWait wait) {
    out.writeUnsigned(wait.millis).writeUnsigned(wait.attemptCount).writeBoolean(wait.isHeavy);
    out.writeString(wait.object).writeString(wait.workflow);
  }
}
