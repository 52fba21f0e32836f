package baton.server.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Objects;

/**
 * A file that is mapped for reading at random. Reads check their bounds, but not whether it is
 * still open, which would cost two more cache misses with thousands of files. So <b>the owner must
 * keep every reader away before it closes one</b>.
 */
public final class MappedFile implements AutoCloseable {
  static final int PAGE_BYTES = 4 << 10;

  /** Linux reads no more for one request than the device's read-ahead, which is this by default. */
  private static final int BYTES_IN_A_REQUEST = 128 << 10;

  private static final ValueLayout.OfLong LONG =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final long address;
  private final long sizeBytes;
  private final Arena arena = Arena.ofShared();

  /** The mapping outlives the channel. */
  public MappedFile(FileChannel channel, long sizeBytes) throws IOException {
    address = channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena).address();
    this.sizeBytes = sizeBytes;
    Madvise.RANDOM.give(address, sizeBytes); // Or one missing page would cost a read of megabytes.
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** Little-endian. */
  public long longAt(long position) {
    return longAtAddress(addressOfLong(position));
  }

  public byte[] bytesAt(long position, int length) {
    Objects.checkFromIndexSize(position, length, sizeBytes);
    byte[] bytes = new byte[length];
    MemorySegment.copy(MEMORY, JAVA_BYTE, address + position, bytes, 0, length);
    return bytes;
  }

  /** Has the system start to read those bytes from the disk, unless it has them in memory. */
  public void requestPages(long position, long length) {
    long end = Math.min(sizeBytes, position + length);
    for (long from = position; from < end; from += BYTES_IN_A_REQUEST) {
      advise(Madvise.WILL_NEED, from, Math.min(BYTES_IN_A_REQUEST, end - from));
    }
  }

  /** The pages that hold those bytes, as far as the file has them. */
  public PageRange pagesOf(long position, long length) {
    long from = position & -PAGE_BYTES;
    long to = Math.min(sizeBytes, position + length);
    return new PageRange(address + from, (int) Math.ceilDiv(to - from, PAGE_BYTES));
  }

  /** Saves later readers their page faults. */
  public void load() {
    requestPages(0, sizeBytes);
    advise(Madvise.POPULATE_FOR_READING, 0, sizeBytes);
  }

  /** Copies those words to memory that is not paged to this file, but is freed with it. */
  public MemorySegment keepBeside(long[] words) {
    return arena.allocateFrom(ValueLayout.JAVA_LONG, words);
  }

  @Override
  public void close() {
    arena.close();
  }

  long addressOfLong(long position) {
    return address + Objects.checkIndex(position, sizeBytes - Long.BYTES + 1);
  }

  static long longAtAddress(long address) {
    return MEMORY.get(LONG, address);
  }

  void advise(Madvise advice, long position, long length) {
    long from = position & -PAGE_BYTES;
    advice.give(address + from, Math.min(sizeBytes, position + length) - from);
  }
}
