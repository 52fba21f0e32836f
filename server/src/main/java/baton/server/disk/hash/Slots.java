package baton.server.disk.hash;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Memory for hash tables: on the heap up to a budget, and beyond that in nameless mapped files,
 * which the system can page out. One thread at a time.
 */
final class Slots {
  private static final int PAGE_BYTES = 4_096;

  /** The arena is null on the heap. */
  record Block(LongBuffer longs, Arena arena) {}

  private final Path folder;
  private long heapBytesLeft;

  Slots(Path folder, long heapBytes) {
    this.folder = folder;
    heapBytesLeft = heapBytes;
  }

  Block allocate(int count) throws IOException {
    int bytes = Math.multiplyExact(count, Long.BYTES);
    if (bytes <= heapBytesLeft || bytes < PAGE_BYTES) {
      heapBytesLeft -= bytes;
      return new Block(LongBuffer.allocate(count), null);
    }
    Path file = Files.createTempFile(folder, "table", null);
    try (FileChannel channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE)) {
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(bytes, 1 << 20));
      while (channel.position() < bytes) { // Claims the space now, while that can fail cleanly.
        channel.write(
            zeros.clear().limit(Math.min(zeros.capacity(), bytes - (int) channel.position())));
      }
      Arena arena = Arena.ofShared();
      ByteBuffer mapped =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena).asByteBuffer();
      return new Block(mapped.order(ByteOrder.nativeOrder()).asLongBuffer(), arena);
    }
  }

  void free(Block block) {
    if (block.arena() == null) {
      heapBytesLeft += (long) block.longs().capacity() * Long.BYTES;
    } else {
      block.arena().close();
    }
  }
}
