package baton.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.engine.state.Change;
import baton.server.memory.HugePages;
import baton.server.memory.MappedFile;
import baton.server.memory.Prefetch;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * One long run of records, cut into files of equal size. A record is an encoded {@link Change} and
 * its CRC-32C. An address counts bytes from the start of the first file there ever was. One thread
 * at a time may change it, while any number read under the {@link ReadLock}.
 *
 * <p>A full file is sealed and synced before the next begins, so a crash tears only the last.
 */
final class Segments implements Closeable {
  /** Three quarters of what the address in a {@link Slot} can tell apart. */
  static final long MOST_BYTES = 3L << (Slot.ADDRESS_BITS - 2);

  private static final int MAX_FILES = 1 << 14;

  /** Ends a full file. */
  private static final Change SEAL = new Change(new byte[0], new byte[0]);

  /** For the seal, and so that the first word of any record can be read in one go. */
  private static final int SPARE_BYTES = 16;

  /** Larger bursts of dirty pages would hold up a log that shares the disk. */
  private static final int BYTES_BETWEEN_SYNCS = 8 << 20;

  private static final int BUFFER_BYTES = 256 << 10;
  private static final int CACHE_LINE_BYTES = 64;

  interface Visitor {
    void visit(long address, Change record) throws IOException;
  }

  private final Path folder;
  private final int fileBits;
  private final ReadLock readLock;
  private final MappedFile[] files = new MappedFile[MAX_FILES];
  private ByteWriter unwritten = new ByteWriter();
  private HugePages pages;
  private FileChannel last;
  private long start;
  private long end;
  private long synced;

  /** A file has 2^{@code fileBits} bytes, 2^26 at most. */
  Segments(Path folder, int fileBits, ReadLock readLock) {
    this.folder = folder;
    this.fileBits = fileBits;
    this.readLock = readLock;
  }

  static int sizeOf(Change record) {
    return record.sizeBytes() + Integer.BYTES;
  }

  /** Visits every record up to where a crash tore them, and appends there from now on. */
  void open(Visitor visitor) throws IOException {
    Bounds bounds = Bounds.readFrom(folder, fileBytes());
    start = bounds.start();
    Files.deleteIfExists(pathOf(start - fileBytes()));
    end = start;
    map();
    for (Change record; (record = recordOrNull(end)) != null; ) {
      if (isSeal(record)) {
        end = nextFile(end);
        map();
      } else {
        visitor.visit(end, record);
        end += sizeOf(record);
      }
    }
    if (end < bounds.promisedEnd() || Files.exists(pathOf(nextFile(end)))) {
      throw new Damage("a record in " + pathOf(end) + " fails its checksum");
    }
    last.truncate(positionOf(end)); // What lay beyond the tear must never come back.
    last.write(ByteBuffer.allocate(1), fileBytes() - 1);
    sync();
  }

  /** Nothing before it may be read. */
  long start() {
    return start;
  }

  /** Where the latest record ends. */
  long end() {
    return end;
  }

  Change recordAt(long address) throws Damage {
    Change record = recordOrNull(address);
    if (record == null) {
      throw new Damage("a record fails its checksum");
    }
    return record;
  }

  /**
   * Visits the records that begin in that range until it has enough, and returns where the next one
   * does.
   */
  long visit(long from, long to, Visitor visitor, BooleanSupplier hasEnough) throws IOException {
    fileAt(from).requestPages(positionOf(from), 2 * (to - from));
    long address = from;
    while (address < to && !hasEnough.getAsBoolean()) {
      Change record = recordAt(address);
      if (isSeal(record)) {
        return nextFile(address);
      }
      visitor.visit(address, record);
      address += sizeOf(record);
    }
    return address;
  }

  /** Adds two places, which cover most records. */
  void prefetch(long address, Prefetch prefetch) {
    long position = positionOf(address);
    prefetch.add(fileAt(address), position);
    prefetch.add(fileAt(address), Math.min(position + CACHE_LINE_BYTES, fileBytes() - Long.BYTES));
  }

  /** Returns the new record's address, which is of no use before {@link #flush}. */
  long append(Change record) throws IOException {
    long roomBytes = fileBytes() - SPARE_BYTES;
    if (sizeOf(record) > roomBytes) {
      throw new IOException("a record of " + sizeOf(record) + " bytes is too large for a file");
    }
    if (positionOf(end) + sizeOf(record) > roomBytes) {
      beginFile();
    }
    long address = end;
    add(record);
    if (unwritten.size() >= BUFFER_BYTES) {
      flush();
    }
    return address;
  }

  void beginFile() throws IOException {
    add(SEAL);
    sync();
    end = nextFile(end);
    map();
  }

  /** Writes go through the channel, where a full disk is an exception and not a signal. */
  void flush() throws IOException {
    pages.prepare(positionOf(end));
    ByteBuffer bytes = ByteBuffer.wrap(unwritten.array(), 0, unwritten.size());
    while (bytes.hasRemaining()) {
      last.write(bytes, positionOf(end - bytes.remaining()));
    }
    unwritten = unwritten.size() > 2 * BUFFER_BYTES ? new ByteWriter() : unwritten.clear();
    if (end - synced > BYTES_BETWEEN_SYNCS) {
      last.force(false);
      synced = end;
    }
  }

  /**
   * Gives up the records before an address that {@link #visit} returned. What is still wanted of
   * them must have been appended. A restart brings back those of a file that is not wholly given
   * up.
   */
  void dropBefore(long address) throws IOException {
    long oldest = start;
    readLock.excludeReaders(() -> start = address);
    if (address == nextFile(oldest)) {
      sync();
      new Bounds(start, end).writeTo(folder);
      files[indexOf(oldest)].close();
      files[indexOf(oldest)] = null;
      Files.delete(pathOf(oldest));
    }
  }

  @Override
  public void close() throws IOException {
    for (int i = 0; i < files.length; i++) {
      if (files[i] != null) {
        files[i].close();
        files[i] = null;
      }
    }
    if (last != null) {
      last.close();
    }
  }

  /** Returns null if there is no sound record there. */
  private Change recordOrNull(long address) {
    MappedFile file = fileAt(address);
    long position = positionOf(address);
    long roomBytes = fileBytes() - position - Long.BYTES;
    long size = roomBytes < 0 ? -1 : Change.sizeFrom(file.longAt(position));
    if (size < 0 || size > roomBytes) {
      return null;
    }
    byte[] bytes = file.bytesAt(position, (int) size);
    boolean isSound = (int) file.longAt(position + size) == checksum(bytes, 0, bytes.length);
    return isSound ? new Change(new ByteReader(bytes)) : null;
  }

  private void add(Change record) {
    int from = unwritten.size();
    record.writeTo(unwritten);
    unwritten.writeInt(checksum(unwritten.array(), from, unwritten.size()));
    end += sizeOf(record);
  }

  private void map() throws IOException {
    if (end - start >= MOST_BYTES - fileBytes() || files[indexOf(end)] != null) {
      throw new IOException("it has grown to " + (end - start) + " bytes; more workers are needed");
    }
    if (last != null) {
      last.close();
      pages.finish();
    }
    last = FileChannel.open(pathOf(end), CREATE, READ, WRITE);
    files[indexOf(end)] = new MappedFile(last, fileBytes());
    pages = new HugePages(fileAt(end));
    Bounds.sync(folder);
  }

  private void sync() throws IOException {
    flush();
    last.force(false);
    synced = end;
  }

  private static boolean isSeal(Change record) {
    return record.keyLength() == 0;
  }

  private static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }

  private MappedFile fileAt(long address) {
    return files[indexOf(address)];
  }

  private long fileBytes() {
    return 1L << fileBits;
  }

  private int indexOf(long address) {
    return (int) (address >>> fileBits) & (MAX_FILES - 1);
  }

  private long positionOf(long address) {
    return address & (fileBytes() - 1);
  }

  private long nextFile(long address) {
    return ((address >>> fileBits) + 1) << fileBits;
  }

  private Path pathOf(long address) {
    return folder.resolve((address >> fileBits) + ".entries");
  }
}
