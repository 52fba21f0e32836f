package baton.server.kafka.status;

import baton.server.net.Address;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** A log node's request that a peer look for it at this address. The answer is empty. */
public record AddressChange(int node, Address address) implements PeerRequest {
  static final int FIRST_BYTE = 'A';

  @Override
  public byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(FIRST_BYTE);
    out.writeInt(node);
    out.writeUTF(address.toString());
    return bytes.toByteArray();
  }

  /** What follows the first byte. */
  static AddressChange read(InputStream bytes) throws IOException {
    DataInputStream in = new DataInputStream(bytes);
    return new AddressChange(in.readInt(), StatusCodec.readAddress(in));
  }
}
