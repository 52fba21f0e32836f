package baton.engine.cluster.wire;

import static com.google.protobuf.CodedOutputStream.computeSInt64Size;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.wire.PeerMessage.Numbered;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteSlice;
import baton.steps.bytes.MalformedBytes;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Writes and reads the one peer message that is hot, a numbered {@link Message.Packet}, without
 * reflection. {@link PeerMessage#CODEC} has the same bytes for it, so the numbers here are the tags
 * of those records.
 */
public final class PacketEncoding {
  private static final int WIRE_TYPE_BITS = 3;

  private PacketEncoding() {}

  public static byte[] encode(Numbered peerMessage) {
    if (!(peerMessage.message() instanceof Message.Packet(int kind, ByteSlice payload))) {
      return PeerMessage.CODEC.encode(peerMessage);
    }
    int packetSize = computeSInt64Size(1, kind) + sizeAsField(payload.length());
    int messageSize = sizeAsField(packetSize);
    int numberedSize =
        computeSInt64Size(1, peerMessage.generation())
            + computeSInt64Size(2, peerMessage.from())
            + computeSInt64Size(3, peerMessage.number())
            + computeSInt64Size(4, peerMessage.sentAtMillis())
            + sizeAsField(messageSize);
    byte[] bytes = new byte[1 + sizeAsField(numberedSize)];
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      out.writeRawByte(ClusterVersion.FIRST);
      begin(out, 1, numberedSize);
      out.writeSInt64(1, peerMessage.generation());
      out.writeSInt64(2, peerMessage.from());
      out.writeSInt64(3, peerMessage.number());
      out.writeSInt64(4, peerMessage.sentAtMillis());
      begin(out, 5, messageSize);
      begin(out, 1, packetSize);
      out.writeSInt64(1, kind);
      out.writeByteArray(2, payload.array(), payload.offset(), payload.length());
    } catch (IOException impossible) {
      throw new IllegalStateException("a peer message outgrew its measured size", impossible);
    }
    return bytes;
  }

  /** Throws {@link MalformedBytes} if the bytes are damaged. */
  public static PeerMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.skipIf(ClusterVersion.FIRST) && beginsLastField(in, 1)) {
      long generation = readNumber(in, 1);
      long from = readNumber(in, 2);
      long number = readNumber(in, 3);
      long sentAtMillis = readNumber(in, 4);
      if (beginsLastField(in, 5) && beginsLastField(in, 1)) {
        long kind = readNumber(in, 1);
        if (from == (int) from && kind == (int) kind && beginsLastField(in, 2)) {
          ByteSlice payload = new ByteSlice(bytes, in.position(), in.remaining());
          return new Numbered(
              generation,
              (int) from,
              number,
              sentAtMillis,
              new Message.Packet((int) kind, payload));
        }
      }
    }
    return PeerMessage.CODEC.decode(bytes);
  }

  private static boolean beginsLastField(ByteReader in, int number) {
    return in.skipIf(number << WIRE_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED)
        && in.readUnsigned() == in.remaining();
  }

  private static long readNumber(ByteReader in, int number) {
    return in.skipIf(number << WIRE_TYPE_BITS | WireFormat.WIRETYPE_VARINT) ? in.readSigned() : 0;
  }

  /** Every number up to 15 takes one byte. */
  private static int sizeAsField(int messageSize) {
    return computeTagSize(1) + computeUInt32SizeNoTag(messageSize) + messageSize;
  }

  private static void begin(CodedOutputStream out, int number, int messageSize) throws IOException {
    out.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(messageSize);
  }
}
