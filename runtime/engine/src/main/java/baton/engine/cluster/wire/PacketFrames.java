package baton.engine.cluster.wire;

import static com.google.protobuf.CodedOutputStream.computeByteArraySize;
import static com.google.protobuf.CodedOutputStream.computeSInt64Size;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.wire.WireFrame.Numbered;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Writes the one frame that is hot, a numbered {@link Message.Packet}, without reflection. {@link
 * WireFrame#CODEC} reads it like any other, so the numbers here are the tags of those records.
 */
public final class PacketFrames {
  private PacketFrames() {}

  public static byte[] encode(Numbered frame) {
    if (!(frame.message() instanceof Message.Packet(int kind, byte[] payload))) {
      return WireFrame.CODEC.encode(frame);
    }
    int packetSize = computeSInt64Size(1, kind) + computeByteArraySize(2, payload);
    int messageSize = sizeAsField(packetSize);
    int numberedSize =
        computeSInt64Size(1, frame.generation())
            + computeSInt64Size(2, frame.from())
            + computeSInt64Size(3, frame.number())
            + computeSInt64Size(4, frame.sentAtMillis())
            + sizeAsField(messageSize);
    byte[] bytes = new byte[1 + sizeAsField(numberedSize)];
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      out.writeRawByte(ClusterVersion.FIRST);
      begin(out, 1, numberedSize);
      out.writeSInt64(1, frame.generation());
      out.writeSInt64(2, frame.from());
      out.writeSInt64(3, frame.number());
      out.writeSInt64(4, frame.sentAtMillis());
      begin(out, 5, messageSize);
      begin(out, 1, packetSize);
      out.writeSInt64(1, kind);
      out.writeByteArray(2, payload);
    } catch (IOException impossible) {
      throw new IllegalStateException("a frame outgrew its measured size", impossible);
    }
    return bytes;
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
