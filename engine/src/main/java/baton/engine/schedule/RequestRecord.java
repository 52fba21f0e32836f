package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.CallBytes;

/** What is kept for good about a request ID: which call first used it, and what that got. */
record RequestRecord(long fingerprint, Reply reply) {
  private static final Reply.Status[] STATUSES = Reply.Status.values();

  static long fingerprintOf(byte[] call) {
    return Fingerprint.of(0, CallBytes.identity(call));
  }

  byte[] encode(ByteWriter scratch) {
    writeReply(scratch.clear().writeLong(fingerprint), reply);
    return scratch.toByteArray();
  }

  static RequestRecord decode(byte[] bytes) {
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
