package baton.server.filelog;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.MalformedBytes;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The framing of a segment. A record is its length, its body's CRC-32C, a CRC-32C of those two and
 * of its position in the file, and its body.
 *
 * <p>The last record is followed by a seal once it has been synced: a header with no body, which
 * the next record overwrites. A bad record with a seal behind it was whole once, so it is not torn.
 */
final class RecordFraming {
  static final int HEADER_BYTES = 12;

  /** Stands in the place of a body's checksum. */
  private static final int SEAL = 0x5EA1ED;

  private RecordFraming() {}

  static ByteBuffer frame(int position, byte[] body, int length) {
    int bodyChecksum = checksum(body, 0, length);
    return ByteBuffer.allocate(HEADER_BYTES + length)
        .putInt(length)
        .putInt(bodyChecksum)
        .putInt(headerChecksum(position, length, bodyChecksum))
        .put(body, 0, length)
        .flip();
  }

  static ByteBuffer seal(int position) {
    return ByteBuffer.allocate(HEADER_BYTES)
        .putInt(0)
        .putInt(SEAL)
        .putInt(headerChecksum(position, 0, SEAL))
        .flip();
  }

  /**
   * Visits each whole record, and returns where the last one ends. What follows that is torn.
   *
   * @throws MalformedBytes if a record is bad and is not the last
   */
  static int scan(byte[] segment, Consumer<ByteReader> visitor) {
    ByteBuffer bytes = ByteBuffer.wrap(segment);
    int position = 0;
    while (isHeader(bytes, position)) {
      int length = bytes.getInt(position);
      long end = (long) position + HEADER_BYTES + length;
      if (end > segment.length) {
        return position;
      }
      if (checksum(segment, position + HEADER_BYTES, length) != bytes.getInt(position + 4)) {
        if (end == segment.length) {
          return position;
        }
        throw damageAt(position);
      }
      visitor.accept(new ByteReader(segment, position + HEADER_BYTES, length));
      position = (int) end;
    }
    for (int later = position + 1; later < segment.length; later++) {
      if (isHeader(bytes, later) || isSeal(bytes, later)) {
        throw damageAt(position);
      }
    }
    return position;
  }

  static MalformedBytes damageAt(int position) {
    return new MalformedBytes("the record at byte " + position + " fails its checksum");
  }

  private static boolean isHeader(ByteBuffer bytes, int position) {
    if (bytes.limit() - position < HEADER_BYTES) {
      return false;
    }
    int length = bytes.getInt(position);
    return length > 0
        && bytes.getInt(position + 8)
            == headerChecksum(position, length, bytes.getInt(position + 4));
  }

  private static boolean isSeal(ByteBuffer bytes, int position) {
    return bytes.limit() - position >= HEADER_BYTES
        && bytes.getInt(position + 4) == SEAL
        && bytes.slice(position, HEADER_BYTES).equals(seal(position));
  }

  private static int headerChecksum(int position, int length, int bodyChecksum) {
    var fields = ByteBuffer.allocate(12).putInt(position).putInt(length).putInt(bodyChecksum);
    return checksum(fields.array(), 0, fields.limit());
  }

  static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
