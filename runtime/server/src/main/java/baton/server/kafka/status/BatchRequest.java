package baton.server.kafka.status;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A log node's request for some of a peer's record batches, to mend a damaged file with. */
public record BatchRequest(StreamId stream, long offset) implements PeerRequest {
  static final int FIRST_BYTE = 'B';

  /** An answer is about a megabyte, but has at least one whole batch. */
  private static final int MAX_ANSWER_BYTES = 32 << 20;

  @Override
  public byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(FIRST_BYTE);
    out.writeUTF(stream.topicId());
    out.writeInt(stream.partition());
    out.writeLong(offset);
    return bytes.toByteArray();
  }

  /** What follows the first byte. */
  static BatchRequest read(InputStream bytes) throws IOException {
    DataInputStream in = new DataInputStream(bytes);
    return new BatchRequest(new StreamId(in.readUTF(), in.readInt()), in.readLong());
  }

  static void writeAnswer(byte[] batches, OutputStream bytes) throws IOException {
    DataOutputStream out = new DataOutputStream(bytes);
    byte[] sent = batches.length > MAX_ANSWER_BYTES ? new byte[0] : batches;
    out.writeInt(sent.length);
    out.write(sent);
  }

  static byte[] readAnswer(InputStream bytes) throws IOException {
    DataInputStream in = new DataInputStream(bytes);
    int length = in.readInt();
    if (length < 0 || length > MAX_ANSWER_BYTES) {
      throw new IOException("An answer has " + length + " bytes.");
    }
    byte[] batches = new byte[length];
    in.readFully(batches);
    return batches;
  }
}
