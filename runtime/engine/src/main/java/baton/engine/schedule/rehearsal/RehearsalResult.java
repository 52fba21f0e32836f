package baton.engine.schedule.rehearsal;

import baton.abi.EntityType;
import baton.engine.run.ImposedAborts;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.steps.Facts;
import baton.steps.Outcome;
import baton.steps.RequestLog;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a rehearsal read, wrote and returned. Steps are deterministic, so this is also the result of
 * the request at any position where all that it read is the same.
 *
 * @param outcome committed or aborted
 * @param timeMillis the time that it read, or {@link #ANY_TIME} if it did not
 * @param position the position that it read, as for an ID, or {@link #ANY_POSITION} if it did not
 * @param isOversized whether it was given up, because its objects do not fit this worker. Its
 *     outcome is then an abort that says so
 */
public record RehearsalResult(
    Outcome outcome,
    List<Access> accesses,
    long turns,
    long timeMillis,
    long position,
    boolean isOversized) {
  public static final long ANY_TIME = -1;
  public static final long ANY_POSITION = -1;

  private static final int ACCESS_OVERHEAD_BYTES = 100;

  /** {@code after} is null unless the object was changed. */
  public record Access(EntityType type, String key, byte[] before, byte[] after) {}

  static RehearsalResult oversized(long roomBytes) {
    return imposed(ImposedAborts.oversized(roomBytes));
  }

  static RehearsalResult searchedTooMuch(long maxBytes) {
    return imposed(ImposedAborts.searchedTooMuch(maxBytes));
  }

  private static RehearsalResult imposed(Outcome abort) {
    return new RehearsalResult(abort, List.of(), 0, ANY_TIME, ANY_POSITION, true);
  }

  RehearsalResult assuming(long readTimeMillis, long readPosition) {
    return new RehearsalResult(outcome, accesses, turns, readTimeMillis, readPosition, isOversized);
  }

  /** Whether the time and the position that it read, if it did, were these. */
  public boolean assumed(Facts facts) {
    return (timeMillis == ANY_TIME || timeMillis == facts.timeMillis())
        && (position == ANY_POSITION || position == facts.position());
  }

  public long sizeBytes() {
    long bytes = body().length;
    for (Access access : accesses) {
      bytes +=
          ACCESS_OVERHEAD_BYTES
              + access.before.length
              + (access.after == null ? 0 : access.after.length);
    }
    return bytes;
  }

  public void writeTo(ByteWriter out) {
    out.writeBoolean(outcome instanceof Outcome.Committed).writeBytes(body());
    outcome.log().writeTo(out);
    out.writeUnsigned(accesses.size());
    for (Access access : accesses) {
      out.writeUnsigned(access.type.number()).writeString(access.key);
      ValueSlot.writeStored(out, access.before);
      out.writeBoolean(access.after != null);
      if (access.after != null) {
        ValueSlot.writeStored(out, access.after);
      }
    }
    out.writeUnsigned(turns)
        .writeSigned(timeMillis)
        .writeSigned(position)
        .writeBoolean(isOversized);
  }

  public static RehearsalResult readFrom(ByteReader in, StepExecutor executor) {
    Outcome outcome =
        in.readBoolean()
            ? new Outcome.Committed(in.readBytes(), RequestLog.readFrom(in))
            : new Outcome.Aborted(in.readBytes(), RequestLog.readFrom(in));
    List<Access> accesses = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      accesses.add(
          new Access(
              executor.readType(in),
              in.readString(),
              ValueSlot.readStored(in),
              in.readBoolean() ? ValueSlot.readStored(in) : null));
    }
    return new RehearsalResult(
        outcome, accesses, in.readUnsigned(), in.readSigned(), in.readSigned(), in.readBoolean());
  }

  private byte[] body() {
    return outcome instanceof Outcome.Committed committed
        ? committed.resultJson()
        : ((Outcome.Aborted) outcome).errorJson();
  }
}
