package baton.steps;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * What an entity is waiting for. If that is anything, it is appended to the entity's stored form,
 * so that the engine can index timers and effects without decoding entities.
 *
 * @param dueMillis the time of its timer, or {@link #NONE}
 * @param oldestSendMillis when its oldest pending effect was sent, or {@link #NONE}
 * @param lastSendPosition of the last transaction in which it sent one, if any is pending
 */
public record PendingSummary(long dueMillis, long oldestSendMillis, long lastSendPosition) {
  public static final long NONE = -1;
  public static final PendingSummary NOTHING = new PendingSummary(NONE, NONE, NONE);

  /** A stored form ends in a variable-length number, whose last byte never has this bit. */
  private static final int MARK = 0x80;

  /** Takes null and empty arrays too, for an entity that does not exist. */
  public static PendingSummary in(byte[] stored) {
    if (stored == null || stored.length == 0 || (stored[stored.length - 1] & MARK) == 0) {
      return NOTHING;
    }
    int length = stored[stored.length - 1] & (MARK - 1);
    ByteReader in = new ByteReader(stored, stored.length - 1 - length, length);
    return new PendingSummary(in.readSigned(), in.readSigned(), in.readSigned());
  }

  public byte[] appendTo(byte[] stored) {
    if (equals(NOTHING)) {
      return stored;
    }
    ByteWriter out = new ByteWriter(stored.length + 48).writeRaw(stored, 0, stored.length);
    out.writeSigned(dueMillis).writeSigned(oldestSendMillis).writeSigned(lastSendPosition);
    return out.writeByte(MARK | (out.size() - stored.length)).toByteArray();
  }
}
