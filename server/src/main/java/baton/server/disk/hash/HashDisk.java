package baton.server.disk.hash;

import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Halt;
import baton.engine.state.Change;
import baton.server.disk.CacheFolder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * Writers take turns, and a reader waits only for the table of its partition. Once over half of the
 * bytes are outdated, writers also copy what is current from the oldest file, and drop it.
 */
public final class HashDisk implements Disk, Closeable {
  private static final int PARTITION_LIMIT = 1 << 16;
  private static final int FILE_BITS = 26;
  private static final int BUFFER_BYTES = 256 << 10;

  /** An entry with this key erases partitions. Every real key begins with two bytes. */
  private static final byte[] ERASURE = {0};

  private final CacheFolder folder;
  private final Segments segments;
  private final Slots memory;
  private final AtomicReferenceArray<Table> tables = new AtomicReferenceArray<>(PARTITION_LIMIT);
  private final ReadWriteLock scans = new ReentrantReadWriteLock(true);
  private final ByteBuffer buffer;
  private final long slackBytes;
  private long currentBytes;
  private Halt failure;

  private HashDisk(CacheFolder folder, long heapBytes, int fileBits) throws IOException {
    this.folder = folder;
    segments = new Segments(folder.path(), fileBits);
    memory = new Slots(folder.path(), heapBytes);
    buffer = ByteBuffer.allocate(Math.min(BUFFER_BYTES, segments.maxAppendBytes()));
    slackBytes = 2L << fileBits;
    try {
      segments.open((address, entry) -> apply(changeOf(entry), address));
    } catch (IOException problem) {
      close();
      throw problem;
    }
  }

  /** Starts empty if what the folder holds is damaged. No other process may be using it. */
  public static HashDisk open(Path path, long heapBytes) throws IOException {
    return open(path, heapBytes, FILE_BITS);
  }

  static HashDisk open(Path path, long heapBytes, int fileBits) throws IOException {
    CacheFolder folder = new CacheFolder(path);
    return folder.openOrEmpty(() -> new HashDisk(folder, heapBytes, fileBits));
  }

  @Override
  public byte[] read(byte[] key) {
    Table table = tables.get(partitionOf(key));
    try {
      byte[] entry = table == null ? null : table.entryOf(key);
      return entry == null ? null : Entries.value(entry);
    } catch (Damage damage) {
      throw folder.damaged(damage);
    }
  }

  @Override
  public void write(List<Change> changes) {
    commit(changes);
  }

  @Override
  public void scan(int partition, Consumer<Change> visitor) {
    Table table = tables.get(partition);
    scans.readLock().lock();
    try {
      for (long address : table == null ? new long[0] : table.addresses()) {
        visitor.accept(changeOf(segments.entryAt(address)));
      }
    } catch (Damage damage) {
      throw folder.damaged(damage);
    } finally {
      scans.readLock().unlock();
    }
  }

  @Override
  public void erase(int fromPartition, int toPartition) {
    byte[] range = ByteBuffer.allocate(8).putInt(fromPartition).putInt(toPartition).array();
    commit(List.of(new Change(ERASURE, range)));
  }

  /** Nothing may be using the disk any more. */
  @Override
  public void close() throws IOException {
    clear(0, PARTITION_LIMIT);
    segments.close();
  }

  private synchronized void commit(List<Change> changes) {
    if (failure != null) {
      throw failure; // A later write must not outlive one that failed.
    }
    try {
      append(changes);
      for (int i = 0; i < 2 && segments.sizeBytes() > 2 * currentBytes + slackBytes; i++) {
        reclaimOldestFile();
      }
    } catch (IOException problem) {
      failure = problem instanceof Damage ? folder.damaged(problem) : folder.unusable(problem);
      throw failure;
    }
  }

  private void append(List<Change> changes) throws IOException {
    List<Change> buffered = new ArrayList<>();
    ByteBuffer out = buffer.clear();
    for (Change change : changes) {
      int size = Entries.size(change.key(), change.value());
      if (size > segments.maxAppendBytes()) {
        throw new IOException("an entry of " + size + " bytes needs --store rocksdb");
      }
      if (size > out.remaining()) {
        flush(out, buffered);
        out = size > buffer.capacity() ? ByteBuffer.allocate(size) : buffer.clear();
      }
      Entries.put(out, change.key(), change.value());
      buffered.add(change);
    }
    flush(out, buffered);
  }

  private void flush(ByteBuffer out, List<Change> buffered) throws IOException {
    long address = segments.append(out.flip());
    for (Change change : buffered) {
      apply(change, address);
      address += Entries.size(change.key(), change.value());
    }
    buffered.clear();
  }

  private void apply(Change change, long address) throws IOException {
    if (change.key().length == ERASURE.length) {
      ByteBuffer range = ByteBuffer.wrap(change.value());
      clear(range.getInt(), range.getInt());
      return;
    }
    Table table = tables.get(change.partition());
    if (table == null) {
      table = new Table(segments, memory);
      tables.set(change.partition(), table);
    }
    currentBytes += table.put(change.key(), address, Entries.size(change.key(), change.value()));
  }

  private void clear(int fromPartition, int toPartition) {
    for (int partition = fromPartition; partition < toPartition; partition++) {
      Table table = tables.get(partition);
      currentBytes -= table == null ? 0 : table.clear();
    }
  }

  /** An erasure in the oldest file can go with it, since nothing older is left to erase. */
  private void reclaimOldestFile() throws IOException {
    List<Change> current = new ArrayList<>();
    int[] gatheredBytes = {0};
    segments.visitOldestFile(
        (address, entry) -> {
          byte[] key = Entries.key(entry);
          if (key.length != ERASURE.length && tables.get(partitionOf(key)).isLatest(key, address)) {
            current.add(new Change(key, Entries.value(entry)));
            gatheredBytes[0] += entry.length;
          }
          if (gatheredBytes[0] >= BUFFER_BYTES) {
            append(current);
            current.clear();
            gatheredBytes[0] = 0;
          }
        });
    append(current);
    scans.writeLock().lock(); // A scan under way may still hold addresses in that file.
    try {
      segments.dropOldestFile();
    } finally {
      scans.writeLock().unlock();
    }
  }

  private static Change changeOf(byte[] entry) {
    return new Change(Entries.key(entry), Entries.value(entry));
  }

  private static int partitionOf(byte[] key) {
    return new Change(key, null).partition();
  }
}
