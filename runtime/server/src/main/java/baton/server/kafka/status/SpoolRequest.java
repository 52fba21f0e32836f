package baton.server.kafka.status;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * The request of a log node of 0.4.0 for the untrimmed record batches of a peer's spool, from that
 * offset on. An answer of under {@link #PAGE_BYTES} reaches the spool's end.
 */
public record SpoolRequest(String topic, long offset) implements PeerRequest {
  public static final int PAGE_BYTES = 1 << 20;

  static final int FIRST_BYTE = 'S';

  @Override
  public byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(FIRST_BYTE);
    out.writeUTF(topic);
    out.writeLong(offset);
    return bytes.toByteArray();
  }

  /** What follows the first byte. */
  static SpoolRequest read(InputStream bytes) throws IOException {
    DataInputStream in = new DataInputStream(bytes);
    return new SpoolRequest(in.readUTF(), in.readLong());
  }
}
