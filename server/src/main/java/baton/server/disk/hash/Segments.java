package baton.server.disk.hash;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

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

  interface Visitor {
    void visit(long address, byte[] entry) throws IOException;
  }

  private record Mapping(Arena arena, ByteBuffer bytes) {}

  private final Path folder;
  private final int fileBits;
  private final Mapping[] mappings = new Mapping[MAX_FILES];
  private FileChannel last;
  private long start;
  private long end;
  private long synced;

  /** A file has 2^{@code fileBits} bytes, 2^26 at most. */
  Segments(Path folder, int fileBits) {
    this.folder = folder;
    this.fileBits = fileBits;
  }

  /** Visits every entry up to where a crash tore them, and appends there from now on. */
  void open(Visitor visitor) throws IOException {
    long promisedEnd = readBounds();
    for (end = start; ; end = nextFile(end)) {
      map();
      end = visitFile(end, visitor);
      if (Entries.copy(fileAt(end), positionOf(end)) == null) {
        break; // There is no seal.
      }
    }
    if (end < promisedEnd || Files.exists(pathOf(nextFile(end)))) {
      throw new Damage("an entry in " + pathOf(end) + " fails its checksum");
    }
    last.truncate(positionOf(end)); // What lay beyond the tear must never come back.
    last.write(ByteBuffer.allocate(1), (1L << fileBits) - 1);
    sync();
  }

  long sizeBytes() {
    return end - start;
  }

  int maxAppendBytes() {
    return (1 << fileBits) - Entries.HEADER_BYTES;
  }

  byte[] entryAt(long address) throws Damage {
    byte[] entry = Entries.copy(fileAt(address), positionOf(address));
    if (entry == null) {
      throw new Damage("an entry fails its checksum");
    }
    return entry;
  }

  /** Takes whole entries, and returns the address of the first. */
  long append(ByteBuffer entries) throws IOException {
    if (positionOf(end) + entries.remaining() > maxAppendBytes()) {
      ByteBuffer seal = ByteBuffer.allocate(Entries.HEADER_BYTES);
      Entries.put(seal, NOTHING, NOTHING);
      write(seal.flip());
      sync();
      end = nextFile(end);
      map();
    }
    long address = end;
    end += write(entries);
    if (end - synced > BYTES_BETWEEN_SYNCS) {
      sync();
    }
    return address;
  }

  void visitOldestFile(Visitor visitor) throws IOException {
    entryAt(visitFile(start, visitor)); // Only the seal may end it.
  }

  /** Nobody may be reading that file, and what is still wanted of it must have been appended. */
  void dropOldestFile() throws IOException {
    long dropped = start;
    start = nextFile(start);
    sync();
    Path draft = Files.writeString(folder.resolve("bounds.draft"), start + "\n" + end + "\n");
    sync(draft);
    Files.move(draft, folder.resolve("bounds"), StandardCopyOption.ATOMIC_MOVE);
    sync(folder);
    mappings[slotOf(dropped)].arena().close();
    mappings[slotOf(dropped)] = null;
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

  /** Sets the start, and returns the end below which entries were moved from dropped files. */
  private long readBounds() throws IOException {
    Path file = folder.resolve("bounds");
    List<String> bounds = Files.exists(file) ? Files.readAllLines(file) : List.of("0", "0");
    if (bounds.size() != 2 || !bounds.stream().allMatch(line -> line.matches("\\d{1,18}"))) {
      throw new Damage(file + " is unreadable");
    }
    start = Long.parseLong(bounds.getFirst());
    if (positionOf(start) != 0) {
      throw new Damage(file + " is unreadable");
    }
    Files.deleteIfExists(pathOf(start - (1L << fileBits)));
    return Long.parseLong(bounds.getLast());
  }

  /** Returns the address of the seal, or of the first entry that is not sound. */
  private long visitFile(long address, Visitor visitor) throws IOException {
    ByteBuffer file = fileAt(address);
    for (long next = address; ; ) {
      byte[] entry = Entries.copy(file, positionOf(next));
      if (entry == null || entry.length == Entries.HEADER_BYTES) {
        return next;
      }
      visitor.visit(next, entry);
      next += entry.length;
    }
  }

  /** Writes go through the channel, where a full disk is an exception and not a signal. */
  private int write(ByteBuffer bytes) throws IOException {
    int written = 0;
    while (bytes.hasRemaining()) {
      written += last.write(bytes, positionOf(end) + written);
    }
    return written;
  }

  private void map() throws IOException {
    if (mappings[slotOf(end)] != null) {
      throw new IOException("it has grown to " + MAX_FILES + " files, so more workers are needed");
    }
    if (last != null) {
      last.close();
    }
    last = FileChannel.open(pathOf(end), CREATE, READ, WRITE);
    Arena arena = Arena.ofShared();
    var mapped = last.map(FileChannel.MapMode.READ_ONLY, 0, 1L << fileBits, arena);
    mappings[slotOf(end)] = new Mapping(arena, mapped.asByteBuffer());
    sync(folder);
  }

  private void sync() throws IOException {
    last.force(false);
    synced = end;
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private ByteBuffer fileAt(long address) {
    return mappings[slotOf(address)].bytes();
  }

  private int slotOf(long address) {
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
