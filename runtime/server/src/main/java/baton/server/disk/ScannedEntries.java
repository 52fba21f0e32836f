package baton.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.engine.state.Partitions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The temporary list, by partition, of the entries that one thread of an {@link IndexRebuild} has
 * read. Each partition has one page on the heap, and full pages spill to an unlinked file. One
 * thread adds, and afterwards any number may visit.
 */
final class ScannedEntries implements Closeable {
  static final int BYTES_FOR_ONE = 3 * Long.BYTES;

  private static final int NONE = -1;

  /** No size needs this bit. */
  private static final long IN_A_BLOCK = Long.MIN_VALUE;

  interface Visitor {
    void visit(long slot, long fingerprint, int liveBytes, int lastingBytes, boolean isInBlock);
  }

  /** Where a partition's full pages are in the file. */
  private record Spilled(LongArrayList positions, IntArrayList checksums) {}

  private final FileChannel file;
  private final int pageBytes;

  /**
   * The pages on the heap, in one array so that adding a scanned entry misses the cache only once.
   */
  private ByteBuffer pages;

  /** For each partition, the number of its page there. */
  private final int[] pageNumbers = new int[IndexTables.PARTITION_LIMIT];

  private final IntArrayList usedBytes = new IntArrayList();
  private final List<Spilled> spilled = new ArrayList<>();
  private long fileBytes;

  ScannedEntries(Path path, int countInAPage) throws IOException {
    file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
    pageBytes = countInAPage * BYTES_FOR_ONE;
    pages = allocate(pageBytes);
    Arrays.fill(pageNumbers, NONE);
  }

  void add(
      int partition,
      long slot,
      long fingerprint,
      int liveBytes,
      int lastingBytes,
      boolean isInBlock)
      throws IOException {
    int page = pageNumbers[partition] == NONE ? addPage(partition) : pageNumbers[partition];
    int used = usedBytes.getInt(page);
    int at = page * pageBytes + used;
    pages.putLong(at, slot).putLong(at + Long.BYTES, fingerprint);
    long sizes = (long) liveBytes << Integer.SIZE | lastingBytes;
    pages.putLong(at + 2 * Long.BYTES, isInBlock ? sizes | IN_A_BLOCK : sizes);
    used += BYTES_FOR_ONE;
    usedBytes.set(page, used == pageBytes ? 0 : used);
    if (used == pageBytes) {
      spill(page);
    }
  }

  void addPartitionsTo(BitSet all) {
    for (int partition = 0; partition < pageNumbers.length; partition++) {
      if (pageNumbers[partition] != NONE) {
        all.set(partition);
      }
    }
  }

  long countOf(int partition) {
    int page = pageNumbers[partition];
    if (page == NONE) {
      return 0;
    }
    long spilledBytes = (long) spilled.get(page).positions().size() * pageBytes;
    return (spilledBytes + usedBytes.getInt(page)) / BYTES_FOR_ONE;
  }

  void visit(int partition, Visitor visitor) throws IOException {
    int page = pageNumbers[partition];
    if (page == NONE) {
      return;
    }
    Spilled full = spilled.get(page);
    ByteBuffer read = allocate(pageBytes);
    for (int i = 0; i < full.positions().size(); i++) {
      for (read.clear(); read.hasRemaining(); ) {
        if (file.read(read, full.positions().getLong(i) + read.position()) < 0) {
          throw new EOFException("a scratch file has shrunk");
        }
      }
      if (checksumOf(read, 0) != full.checksums().getInt(i)) {
        throw new StoreCorrupted("a page of a scratch file fails its checksum");
      }
      visit(read, 0, pageBytes, visitor);
    }
    visit(pages, page * pageBytes, usedBytes.getInt(page), visitor);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private int addPage(int partition) {
    int page = spilled.size();
    if ((page + 1) * pageBytes > pages.capacity()) {
      // A store may have every partition, and one more for its watermarks.
      int pageCount =
          page <= Partitions.COUNT ? Math.min(4 * page, Partitions.COUNT + 1) : 2 * page;
      pages = allocate(pageCount * pageBytes).put(0, pages.array());
    }
    spilled.add(new Spilled(new LongArrayList(), new IntArrayList()));
    usedBytes.add(0);
    pageNumbers[partition] = page;
    return page;
  }

  private void spill(int page) throws IOException {
    spilled.get(page).positions().add(fileBytes);
    spilled.get(page).checksums().add(checksumOf(pages, page * pageBytes));
    for (ByteBuffer bytes = pages.slice(page * pageBytes, pageBytes); bytes.hasRemaining(); ) {
      fileBytes += file.write(bytes, fileBytes);
    }
  }

  private int checksumOf(ByteBuffer buffer, int from) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.array(), from, pageBytes);
    return (int) crc.getValue();
  }

  private static void visit(ByteBuffer buffer, int from, int length, Visitor visitor) {
    for (int at = from; at < from + length; at += BYTES_FOR_ONE) {
      long sizes = buffer.getLong(at + 2 * Long.BYTES);
      visitor.visit(
          buffer.getLong(at),
          buffer.getLong(at + Long.BYTES),
          (int) ((sizes & ~IN_A_BLOCK) >>> Integer.SIZE),
          (int) sizes,
          (sizes & IN_A_BLOCK) != 0);
    }
  }

  private static ByteBuffer allocate(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).order(ByteOrder.nativeOrder());
  }
}
