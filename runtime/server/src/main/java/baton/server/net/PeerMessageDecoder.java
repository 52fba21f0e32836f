package baton.server.net;

import baton.steps.bytes.MalformedBytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Cuts one connection's bytes into peer messages. A peer message is its length, the length's
 * complement, the CRC-32C of its body, and the body.
 */
final class PeerMessageDecoder {
  static final int HEADER_BYTES = 12;

  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private byte[] body;
  private int filledBytes;

  static ByteBuf encode(ByteBufAllocator allocator, byte[] body) {
    return allocator
        .ioBuffer(HEADER_BYTES + body.length)
        .writeInt(body.length)
        .writeInt(~body.length)
        .writeInt(checksum(body))
        .writeBytes(body);
  }

  /**
   * Reads up to the end of the next peer message. Returns null if the bytes run out before that.
   */
  byte[] next(ByteBuf in, int maxBodyBytes) {
    if (body == null) {
      while (header.hasRemaining() && in.isReadable()) {
        header.put(in.readByte());
      }
      if (header.hasRemaining()) {
        return null;
      }
      int length = header.getInt(0);
      if (length != ~header.getInt(4) || length < 0 || length > maxBodyBytes) {
        throw new MalformedBytes("a peer message has a damaged or excessive length");
      }
      body = new byte[length];
      filledBytes = 0;
    }
    int count = Math.min(in.readableBytes(), body.length - filledBytes);
    in.readBytes(body, filledBytes, count);
    filledBytes += count;
    return filledBytes < body.length ? null : finish();
  }

  private byte[] finish() {
    byte[] whole = body;
    if (checksum(whole) != header.getInt(8)) {
      throw new MalformedBytes("a peer message fails its checksum");
    }
    body = null;
    header.clear();
    return whole;
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
