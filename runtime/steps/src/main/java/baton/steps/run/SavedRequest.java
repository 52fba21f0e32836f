package baton.steps.run;

import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * All that one request's result depends on: its code, call and facts, and each entity that existed,
 * as the request first saw it. Users keep such files in their tests, so the form never changes.
 *
 * @param imposedError empty, unless a worker aborted the request for its own lack of memory
 */
public record SavedRequest(
    String requestId,
    byte[] call,
    byte[] imposedError,
    Facts facts,
    List<Seen> entities,
    byte[] jar) {
  private static final byte[] HEADER = "baton request 1\n".getBytes(StandardCharsets.US_ASCII);

  /** An entity's stored form. */
  public record Seen(String typeName, String key, byte[] stored) {}

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeRaw(HEADER, 0, HEADER.length);
    out.writeString(requestId).writeBytes(call).writeBytes(imposedError);
    out.writeLong(facts.position()).writeLong(facts.timeMillis());
    out.writeLong(facts.seedHigh()).writeLong(facts.seedLow());
    Limits limits = facts.limits();
    out.writeInt(limits.calls()).writeInt(limits.depth()).writeLong(limits.loopTurns());
    out.writeLong(limits.allocatedBytes()).writeInt(limits.valueBytes());
    out.writeUnsigned(entities.size());
    entities.forEach(
        each -> out.writeString(each.typeName).writeString(each.key).writeBytes(each.stored));
    out.writeBytes(jar);
    return out.writeInt(checksumOf(out.array(), out.size())).toByteArray();
  }

  /** Throws {@link MalformedBytes} unless {@link #toBytes} gave exactly those. */
  public static SavedRequest from(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int end = bytes.length - Integer.BYTES;
    if (!in.skipIf(HEADER)
        || new ByteReader(bytes, end, Integer.BYTES).readInt() != checksumOf(bytes, end)) {
      throw new MalformedBytes("the file is damaged, or was not written by `baton replay --save`");
    }
    String requestId = in.readString();
    byte[] call = in.readBytes();
    byte[] imposedError = in.readBytes();
    Facts facts =
        new Facts(
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            new Limits(in.readInt(), in.readInt(), in.readLong(), in.readLong(), in.readInt()));
    List<Seen> entities = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      entities.add(new Seen(in.readString(), in.readString(), in.readBytes()));
    }
    return new SavedRequest(requestId, call, imposedError, facts, entities, in.readBytes());
  }

  private static int checksumOf(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
