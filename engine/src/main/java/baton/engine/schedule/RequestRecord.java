package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.SipHash;
import baton.steps.calls.CallBytes;

/** What is kept for good about a request ID: which call first used it, and what that got. */
public record RequestRecord(long fingerprint, Reply reply) {
  private static final Reply.Status[] STATUSES = Reply.Status.values();

  /**
   * The key is secret, or a client could take another's ID first with a call that passes for the
   * other's own, who would then get that call's reply and no conflict.
   */
  static long fingerprintOf(byte[] call, long secretKey) {
    return SipHash.of(secretKey, ~secretKey, CallBytes.identity(call));
  }

  byte[] encode(ByteWriter scratch) {
    writeReply(scratch.clear().writeLong(fingerprint), reply);
    return scratch.toByteArray();
  }

  public static RequestRecord decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new RequestRecord(in.readLong(), readReply(in));
  }

  static void writeReply(ByteWriter out, Reply reply) {
    out.writeByte(reply.status().ordinal()).writeUnsigned(reply.position());
    out.writeUnsigned(reply.timeMillis()).writeBytes(reply.body());
  }

  static Reply readReply(ByteReader in) {
    Reply.Status status = STATUSES[in.readBelow(STATUSES.length)];
    return new Reply(status, in.readUnsigned(), in.readUnsigned(), in.readBytes());
  }
}
