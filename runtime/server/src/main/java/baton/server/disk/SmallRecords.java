package baton.server.disk;

import baton.engine.cluster.format.Blobs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Files that each hold a few bytes after their checksum. */
final class SmallRecords {
  private SmallRecords() {}

  /**
   * In place and with no sync, so it costs little, and a crash may leave a file that is unsound.
   */
  static void write(Path file, byte[] record) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + record.length);
    try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
      out.write(bytes.putInt(Blobs.checksum(record, 0)).put(record).array());
      out.setLength(bytes.capacity());
    }
  }

  /** Empty if the file is missing or unsound. */
  static Optional<byte[]> read(Path file) throws IOException {
    byte[] bytes = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
    return bytes.length > Integer.BYTES
            && ByteBuffer.wrap(bytes).getInt() == Blobs.checksum(bytes, Integer.BYTES)
        ? Optional.of(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length))
        : Optional.empty();
  }
}
