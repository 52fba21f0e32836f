package baton.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.server.memory.HugePages;
import baton.server.memory.MappedFile;
import baton.server.memory.PageRange;
import baton.server.memory.Prefetch;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The store's append-only log of records, cut into files of equal size. A record is stored after
 * its length, and before its CRC-32C. An address counts bytes from the start of the first file
 * there ever was. One thread at a time may change it, while any number read under the {@link
 * ReadLock}.
 *
 * <p>A full file is sealed with an empty record and synced before the next begins, so a crash tears
 * only the last.
 *
 * <p>A record that fits no file is <em>oversized</em>. It has a longer file to itself, which needs
 * no seal, and takes as many addresses as any other.
 */
final class Segments implements Closeable {
  /** Three quarters of what the address in a {@link IndexSlot} can tell apart. */
  static final long MAX_BYTES = 3L << (IndexSlot.ADDRESS_BITS - 2);

  static final int MAX_FILES = 1 << 14;

  private static final int CHECKSUM_SALT = 0x5EA1_7B3D;

  /** For the seal, and so that the first word of any record can be read in one go. */
  private static final int SPARE_BYTES = 16;

  /** Larger bursts of dirty pages would hold up a log that shares the disk. */
  private static final int BYTES_BETWEEN_SYNCS = 8 << 20;

  private static final int BUFFER_BYTES = 256 << 10;
  private static final int WINDOW_BYTES = 32 << 10;
  private static final int USUAL_RECORD_BYTES = 48;

  private static final int LARGE_RECORD_BYTES = 1 << 20;

  /** A length is read from four bytes. That is over four times the highest limit on a value. */
  private static final int MAX_LENGTH = (1 << 28) - 1;

  interface Visitor {
    /** The record's array is never written again, so it may be kept. */
    void visit(long address, ByteReader record) throws IOException;
  }

  private final AtomicLong syncCount = new AtomicLong();
  private final Path folder;
  private final int fileBits;
  private final ReadLock readLock;
  private final MappedFile[] files = new MappedFile[MAX_FILES];
  private final Object largeRecordLock = new Object();
  private ByteWriter unwritten = new ByteWriter();
  private SegmentBounds bounds;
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

  /** What a record of that length takes in a file. */
  static int sizeOf(int length) {
    return lengthBytesOf(length) + length + Integer.BYTES;
  }

  /**
   * The first step of opening. It returns the address of each file, for {@link #visitSound}, whose
   * results then go to {@link #resume}.
   */
  long[] mapAll() throws IOException {
    bounds = SegmentBounds.readFrom(folder, fileBytes());
    start = bounds.start();
    Files.deleteIfExists(pathOf(start - fileBytes()));
    requireOneChain();
    LongArrayList addresses = new LongArrayList();
    for (long next = start; next == start || Files.exists(pathOf(next)); next = nextFile(next)) {
      end = next;
      map();
      addresses.add(next);
    }
    return addresses.toLongArray();
  }

  /**
   * A file outside the chain shows that a file or the bounds were lost. The chain would reach it
   * one day, and take its old records for new ones.
   */
  private void requireOneChain() throws IOException {
    Set<Path> strays;
    try (Stream<Path> all = Files.list(folder)) {
      strays =
          all.filter(file -> file.getFileName().toString().matches("\\d+\\.entries"))
              .collect(Collectors.toCollection(HashSet::new));
    }
    for (long next = start; strays.remove(pathOf(next)); next = nextFile(next)) {}
    if (!strays.isEmpty()) {
      throw new StoreCorrupted(
          strays.iterator().next() + " does not follow the store's other files");
    }
  }

  /**
   * Visits a file's records up to the first that is damaged, and returns the address of that, or of
   * the next file if there is none. Several threads may each take a file. They take turns at large
   * records, since the heap may not hold one for each core.
   */
  long visitSound(long file, Visitor visitor) throws IOException {
    HugePages reading = new HugePages(fileAt(file));
    try {
      long address = file;
      while (true) {
        address = visitWhileSound(address, nextFile(file), visitor, this::isLargeAt);
        long large = address;
        if (large == nextFile(file) || !isLargeAt(large)) {
          return large;
        }
        synchronized (largeRecordLock) {
          address = visitWhileSound(large, nextFile(file), visitor, next -> next != large);
        }
        if (address == large) {
          return large;
        }
      }
    } finally {
      reading.finish();
    }
  }

  /** Appends from where a crash tore the last file. All the others must have been sound. */
  void resume(long[] soundEnds) throws IOException {
    for (int i = 0; i < soundEnds.length - 1; i++) {
      if (soundEnds[i] != start + (i + 1) * fileBytes()) {
        throw corruptionAt(soundEnds[i]);
      }
    }
    long lastFile = end;
    end = soundEnds[soundEnds.length - 1];
    if (end < bounds.promisedEnd() || Files.exists(pathOf(nextFile(end)))) {
      throw corruptionAt(end);
    }
    if (end == nextFile(lastFile)) {
      map();
    }
    last.truncate(positionOf(end)); // What lay beyond the tear must never come back.
    extendLast(fileBytes());
    sync();
    SegmentBounds.sync(folder);
  }

  /** Nothing before it may be read. */
  long start() {
    return start;
  }

  /** Where the latest record ends. */
  long end() {
    return end;
  }

  ByteReader recordAt(long address) throws StoreCorrupted {
    int length = lengthAt(address);
    if (length >= 0) {
      long position = positionOf(address) + lengthBytesOf(length);
      byte[] bytes = fileAt(address).bytesAt(position, length + Integer.BYTES);
      if (isSound(bytes, 0, length)) {
        return new ByteReader(bytes, 0, length);
      }
    }
    throw corruptionAt(address);
  }

  /**
   * Visits the records that begin in that range until it has enough, and returns where the next one
   * does.
   */
  long visit(long from, long to, Visitor visitor, BooleanSupplier hasEnough) throws IOException {
    fileAt(from).requestPages(positionOf(from), 2 * (to - from));
    long next = visitWhileSound(from, to, visitor, _ -> hasEnough.getAsBoolean());
    if (next < to && next < nextFile(from) && !hasEnough.getAsBoolean()) {
      throw corruptionAt(next);
    }
    return next;
  }

  /** Those that hold the length of that record. */
  PageRange firstPagesAt(long address) {
    return fileAt(address).pagesOf(positionOf(address), Long.BYTES);
  }

  /** All of that record's, or null if it has only the first ones, which this reads. */
  PageRange furtherPagesAt(long address) {
    PageRange all =
        fileAt(address).pagesOf(positionOf(address), sizeOf(Math.max(0, lengthAt(address))));
    return all.pageCount() > firstPagesAt(address).pageCount() ? all : null;
  }

  /** Adds two places, which cover most records. */
  void prefetch(long address, Prefetch prefetch) {
    long position = positionOf(address);
    prefetch.add(fileAt(address), position);
    prefetch.add(
        fileAt(address), Math.min(position + USUAL_RECORD_BYTES, fileBytes() - Long.BYTES));
  }

  /** After this, a record of up to that length goes into the file that {@link #end} is in. */
  void makeRoom(int length) throws IOException {
    if (length > MAX_LENGTH) {
      throw new IOException("a record of " + sizeOf(length) + " bytes is too large for a file");
    }
    if (positionOf(end) > 0 && positionOf(end) + sizeOf(length) > fileBytes() - SPARE_BYTES) {
      beginFile();
    }
  }

  /** Returns the new record's address, which is of no use before {@link #flush}. */
  long append(ByteWriter record) throws IOException {
    makeRoom(record.size());
    long address = end;
    if (isOversized(record.size())) {
      appendOversized(record);
      return address;
    }
    add(record);
    if (unwritten.size() >= BUFFER_BYTES) {
      flush();
    }
    return address;
  }

  void beginFile() throws IOException {
    add(new ByteWriter(0));
    leaveFile();
  }

  /** The last file must be empty. */
  private void appendOversized(ByteWriter record) throws IOException {
    extendLast(sizeOf(record.size()) + SPARE_BYTES);
    long position = write(new ByteWriter().writeUnsigned(record.size()), 0);
    position = write(record, position);
    write(new ByteWriter().writeInt(checksum(record.array(), 0, record.size())), position);
    leaveFile();
  }

  private void leaveFile() throws IOException {
    sync();
    end = nextFile(end);
    map();
    SegmentBounds.sync(folder);
  }

  /** Writes go through the channel, where a full disk is an exception and not a signal. */
  void flush() throws IOException {
    pages.prepare(positionOf(end));
    write(unwritten, positionOf(end - unwritten.size()));
    unwritten = unwritten.size() > 2 * BUFFER_BYTES ? new ByteWriter() : unwritten.clear();
    if (end - synced > BYTES_BETWEEN_SYNCS) {
      last.force(false);
      synced = end;
    }
  }

  /**
   * Returns the position after those bytes. It writes in pieces, since the JDK copies each into a
   * direct buffer that the thread then keeps.
   */
  private long write(ByteWriter bytes, long position) throws IOException {
    for (int done = 0; done < bytes.size(); ) {
      int length = Math.min(bytes.size() - done, LARGE_RECORD_BYTES);
      done += last.write(ByteBuffer.wrap(bytes.array(), done, length), position + done);
    }
    return position + bytes.size();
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
      new SegmentBounds(start, end).writeTo(folder);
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

  /** It copies many records at once, which saves each an array of its own. */
  private long visitWhileSound(long from, long to, Visitor visitor, LongPredicate stopsAt)
      throws IOException {
    byte[] window = {};
    long windowStart = from;
    long address = from;
    while (address < Math.min(to, nextFile(from)) && !stopsAt.test(address)) {
      int length = lengthAt(address);
      if (length < 0) {
        break;
      }
      int sizeBytes = sizeOf(length);
      if (address + sizeBytes > windowStart + window.length) {
        int windowBytes = (int) Math.min(WINDOW_BYTES, Math.min(to, nextFile(from)) - address);
        window = fileAt(from).bytesAt(positionOf(address), Math.max(sizeBytes, windowBytes));
        windowStart = address;
      }
      int at = (int) (address - windowStart) + lengthBytesOf(length);
      if (!isSound(window, at, length)) {
        break;
      }
      if (length == 0) {
        return nextFile(address);
      }
      visitor.visit(address, new ByteReader(window, at, length));
      address = isOversized(length) ? nextFile(address) : address + sizeBytes;
    }
    return address;
  }

  private boolean isOversized(int length) {
    return sizeOf(length) > fileBytes() - SPARE_BYTES;
  }

  private boolean isLargeAt(long address) {
    return lengthAt(address) >= LARGE_RECORD_BYTES;
  }

  /** Returns -1 if no record could have that length there. */
  private int lengthAt(long address) {
    long position = positionOf(address);
    long roomBytes = fileAt(address).sizeBytes() - position - Long.BYTES;
    if (roomBytes < 0) {
      return -1;
    }
    long first = fileAt(address).longAt(position);
    int lengthBytes = Long.numberOfTrailingZeros(~first & 0x8080808080808080L) / Byte.SIZE + 1;
    long bits =
        first & 0x7F | first >> 1 & 0x7F << 7 | first >> 2 & 0x7F << 14 | first >> 3 & 0x7F << 21;
    int length = (int) (bits & (1L << 7 * lengthBytes) - 1);
    return lengthBytes == lengthBytesOf(length) && lengthBytes + length <= roomBytes ? length : -1;
  }

  private void add(ByteWriter record) {
    unwritten.writeUnsigned(record.size()).writeRaw(record.array(), 0, record.size());
    unwritten.writeInt(checksum(record.array(), 0, record.size()));
    end += sizeOf(record.size());
  }

  private void map() throws IOException {
    if (end - start >= MAX_BYTES - fileBytes() || files[indexOf(end)] != null) {
      throw new IOException("it has grown to " + (end - start) + " bytes; more workers are needed");
    }
    if (last != null) {
      last.close();
      pages.finish();
    }
    last = FileChannel.open(pathOf(end), CREATE, READ, WRITE);
    files[indexOf(end)] = new MappedFile(last, Math.max(fileBytes(), last.size()));
    pages = new HugePages(fileAt(end));
  }

  /** Pads the last file with zeros to that size, and maps just that much. */
  private void extendLast(long sizeBytes) throws IOException {
    last.write(ByteBuffer.allocate(1), sizeBytes - 1);
    MappedFile old = fileAt(end);
    if (old.sizeBytes() != sizeBytes) {
      MappedFile resized = new MappedFile(last, sizeBytes);
      readLock.excludeReaders(() -> files[indexOf(end)] = resized);
      old.close();
    }
    pages = new HugePages(fileAt(end));
  }

  /** Any thread may ask. It rises with each full file, so it shows a long append getting on. */
  long syncCount() {
    return syncCount.get();
  }

  private void sync() throws IOException {
    flush();
    last.force(false);
    synced = end;
    syncCount.incrementAndGet();
  }

  private StoreCorrupted corruptionAt(long address) {
    return new StoreCorrupted("a record in " + pathOf(address) + " fails its checksum");
  }

  private static int lengthBytesOf(int length) {
    return (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(length | 1)) / 7;
  }

  private static boolean isSound(byte[] bytes, int from, int length) {
    int stored = new ByteReader(bytes, from + length, Integer.BYTES).readInt();
    return stored == checksum(bytes, from, length);
  }

  /** The CRC of nothing is zero, so a salt keeps a run of zeros from passing as a seal. */
  private static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue() ^ CHECKSUM_SALT;
  }

  private MappedFile fileAt(long address) {
    return files[indexOf(address)];
  }

  long fileBytes() {
    return 1L << fileBits;
  }

  /** The file's place in a ring of {@link #MAX_FILES}. */
  int indexOf(long address) {
    return (int) (address >>> fileBits) & (MAX_FILES - 1);
  }

  private long positionOf(long address) {
    return address & (fileBytes() - 1);
  }

  private long nextFile(long address) {
    return ((address >>> fileBits) + 1) << fileBits;
  }

  Path pathOf(long address) {
    return folder.resolve((address >> fileBits) + ".entries");
  }
}
