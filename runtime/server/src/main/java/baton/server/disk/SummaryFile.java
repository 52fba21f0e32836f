package baton.server.disk;

import baton.server.memory.MappedFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;

/**
 * A fingerprint and the {@link EntrySizes} for each slot of a {@link SlotFile} whose tag is of a
 * whole key, in the same order. Only the next merge reads it, from start to end, so it need not
 * stay in memory.
 */
record SummaryFile(MappedFile bytes, long checksum) {
  private static final int BYTES_FOR_ONE = Long.BYTES + Integer.BYTES;
  private static final long ODD = 0x9E3779B97F4A7C15L;

  private static long extend(long checksum, long fingerprint, int sizes) {
    return Long.rotateLeft((checksum + fingerprint) * ODD + sizes, 29);
  }

  /** Nothing that it gives may be acted on before {@link #requireSound}. */
  final class Reader {
    private long position;
    private long sum;
    private long fingerprint;
    private int sizes;

    Reader() {
      bytes.load();
    }

    void advance() {
      fingerprint = bytes.longAt(position);
      sizes = (int) bytes.longAt(position + Long.BYTES);
      position += BYTES_FOR_ONE;
      sum = extend(sum, fingerprint, sizes);
    }

    long fingerprint() {
      return fingerprint;
    }

    int sizes() {
      return sizes;
    }

    /** Call it after the last one. */
    void requireSound() throws StoreCorrupted {
      if (sum != checksum) {
        throw new StoreCorrupted("a file of summaries fails its checksum");
      }
    }
  }

  static final class Writer implements Closeable {
    private final FileChannel channel;
    private final ByteBuffer buffer =
        ByteBuffer.allocate(4_096 * BYTES_FOR_ONE).order(ByteOrder.LITTLE_ENDIAN);
    private long sum;

    /** It closes that empty file. */
    Writer(FileChannel channel) {
      this.channel = channel;
    }

    void add(long fingerprint, int sizes) throws IOException {
      sum = extend(sum, fingerprint, sizes);
      if (!buffer.putLong(fingerprint).putInt(sizes).hasRemaining()) {
        flush();
      }
    }

    SummaryFile finish() throws IOException {
      buffer.putLong(0); // So that the last sizes can be read as part of a word.
      flush();
      return new SummaryFile(new MappedFile(channel, channel.position()), sum);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private void flush() throws IOException {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
      buffer.clear();
    }
  }
}
