package baton.server.disk.hash;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.server.memory.HugePages;
import baton.steps.bytes.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One long run of entries, cut into files of equal size. An address counts bytes from the start of
 * the first file there ever was. One thread at a time may change it, while any number read.
 *
 * <p>A full file is sealed and synced before the next begins, so a crash tears only the last.
 */
final class Segments implements Closeable {
  /** A reader need only keep this many bits of an address. */
  static final int ADDRESS_BITS = 40;

  private static final int MAX_FILES = 1 << 14;
  private static final byte[] NOTHING = {};

  /** Larger bursts of dirty pages would hold up a log that shares the disk. */
  private static final int BYTES_BETWEEN_SYNCS = 8 << 20;

  private static final int BUFFER_BYTES = 256 << 10;
  private static final int CACHE_LINE_BYTES = 64;

  interface Visitor {
    void visit(long address, Entry entry) throws IOException;
  }

  private record Mapping(Arena arena, ByteBuffer bytes, Phrasebook book) {}

  private final Path folder;
  private final int fileBits;
  private final Mapping[] mappings = new Mapping[MAX_FILES];
  private ByteWriter unwritten = new ByteWriter();
  private EntryWriter writer;
  private HugePages pages;
  private FileChannel last;
  private volatile long start;
  private long end;
  private long synced;

  /** A file has 2^{@code fileBits} bytes, 2^26 at most. */
  Segments(Path folder, int fileBits) {
    this.folder = folder;
    this.fileBits = fileBits;
  }

  /** Visits every entry up to where a crash tore them, and appends there from now on. */
  void open(Visitor visitor) throws IOException {
    Bounds bounds = Bounds.readFrom(folder, fileBytes());
    start = bounds.start();
    Files.deleteIfExists(pathOf(start - fileBytes()));
    for (end = start; ; end = nextFile(end)) {
      map();
      Phrasebook book = mappingAt(end).book();
      end =
          visitFile(
              end,
              (address, entry) -> {
                if (entry.isSample()) {
                  book.add(entry.value());
                }
                visitor.visit(address, entry);
              });
      if (entryOrNull(end) == null) {
        break; // There is no seal.
      }
    }
    if (end < bounds.promisedEnd() || Files.exists(pathOf(nextFile(end)))) {
      throw new Damage("an entry in " + pathOf(end) + " fails its checksum");
    }
    last.truncate(positionOf(end)); // What lay beyond the tear must never come back.
    last.write(ByteBuffer.allocate(1), fileBytes() - 1);
    sync();
  }

  /** Where the oldest file begins. */
  long start() {
    return start;
  }

  long sizeBytes() {
    return end - start;
  }

  /** Throws {@link IllegalStateException} if that file has just been dropped. */
  Entry entryAt(long address) throws Damage {
    Entry entry = entryOrNull(address);
    if (entry == null) {
      throw new Damage("an entry fails its checksum");
    }
    return entry;
  }

  /** Brings the start of an entry into the processor's cache. Throws as {@link #entryAt} does. */
  int touch(long address) {
    ByteBuffer file = mappingAt(address).bytes();
    int position = positionOf(address);
    return file.get(position) + file.get(Math.min(position + CACHE_LINE_BYTES, file.limit() - 1));
  }

  /** Where the latest entry ends. */
  long end() {
    return end;
  }

  /** Returns the new entry's address, which is of no use before {@link #flush}. */
  long append(byte[] key, byte[] value) throws IOException {
    long mostBytes = (long) key.length + value.length + Entry.MOST_EXTRA_BYTES;
    int roomBytes = (1 << fileBits) - Entry.MOST_EXTRA_BYTES;
    if (mostBytes > roomBytes) {
      throw new IOException("an entry of " + mostBytes + " bytes needs --store rocksdb");
    }
    if (positionOf(end) + mostBytes > roomBytes) {
      add(NOTHING, NOTHING); // The seal.
      sync();
      end = nextFile(end);
      map();
    }
    long address = end;
    add(key, value);
    if (unwritten.size() >= BUFFER_BYTES) {
      flush();
    }
    return address;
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

  void visitOldestFile(Visitor visitor) throws IOException {
    entryAt(visitFile(start, visitor)); // Only the seal may end it.
  }

  /** What is still wanted of it must have been appended. */
  void dropOldestFile() throws IOException {
    long dropped = start;
    start = nextFile(start);
    sync();
    new Bounds(start, end).writeTo(folder);
    mappings[indexOf(dropped)].arena().close();
    mappings[indexOf(dropped)] = null;
    Files.delete(pathOf(dropped));
  }

  @Override
  public void close() throws IOException {
    for (Mapping mapping : mappings) {
      if (mapping != null) {
        mapping.arena().close();
      }
    }
    if (last != null) {
      last.close();
    }
  }

  /** Returns the address of the seal, or of the first entry that is not sound. */
  private long visitFile(long address, Visitor visitor) throws IOException {
    for (long next = address; ; ) {
      Entry entry = entryOrNull(next);
      if (entry == null || entry.hasKey(NOTHING)) {
        return next;
      }
      visitor.visit(next, entry);
      next += entry.sizeBytes();
    }
  }

  private Entry entryOrNull(long address) {
    Mapping mapping = mappingAt(address);
    return Entry.read(mapping.bytes(), positionOf(address), mapping.book());
  }

  private void add(byte[] key, byte[] value) {
    int before = unwritten.size();
    writer.write(unwritten, key, value, positionOf(end));
    end += unwritten.size() - before;
  }

  private void map() throws IOException {
    if (mappings[indexOf(end)] != null) {
      throw new IOException("it has grown to " + MAX_FILES + " files, so more workers are needed");
    }
    if (last != null) {
      last.close();
      pages.finish();
    }
    last = FileChannel.open(pathOf(end), CREATE, READ, WRITE);
    Arena arena = Arena.ofShared();
    var mapped = last.map(FileChannel.MapMode.READ_ONLY, 0, fileBytes(), arena);
    pages = new HugePages(mapped);
    ByteBuffer bytes = mapped.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    mappings[indexOf(end)] = new Mapping(arena, bytes, new Phrasebook());
    writer = new EntryWriter(mappingAt(end).book(), fileBytes());
    Bounds.sync(folder);
  }

  private void sync() throws IOException {
    flush();
    last.force(false);
    synced = end;
  }

  private Mapping mappingAt(long address) {
    Mapping mapping = mappings[indexOf(address)];
    if (mapping == null) {
      throw new IllegalStateException("the file at " + address + " has been dropped");
    }
    return mapping;
  }

  private long fileBytes() {
    return 1L << fileBits;
  }

  private int indexOf(long address) {
    return (int) (address >>> fileBits) & (MAX_FILES - 1);
  }

  private int positionOf(long address) {
    return (int) address & ((1 << fileBits) - 1);
  }

  private long nextFile(long address) {
    return ((address >>> fileBits) + 1) << fileBits;
  }

  private Path pathOf(long address) {
    return folder.resolve((address >> fileBits) + ".entries");
  }
}
