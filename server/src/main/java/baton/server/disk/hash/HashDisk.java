package baton.server.disk.hash;

import static baton.engine.state.Change.partitionOf;

import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Halt;
import baton.engine.state.Change;
import baton.server.disk.CacheFolder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;

/**
 * Writers and scans take turns, and a reader waits for nobody. Once over half of the bytes are
 * outdated, writers also copy what is current from the oldest file, and drop it.
 */
public final class HashDisk implements Disk, Closeable {
  private static final int PARTITION_LIMIT = 1 << 16;
  private static final int FILE_BITS = 26;
  private static final int CHANGES_IN_A_WRITE = 4_096;
  private static final int RECLAIMED_BYTES_IN_A_WRITE = 256 << 10;
  private static final int READ_ATTEMPTS_WITHOUT_LOCK = 100;

  /** An entry with this key erases partitions. Every real key begins with two bytes. */
  private static final byte[] ERASURE = {0};

  private interface Writing {
    void run() throws IOException;
  }

  private final CacheFolder folder;
  private final Segments segments;
  private final TableSpace space;
  private final Upheavals upheavals = new Upheavals();
  private final AtomicReferenceArray<Table> tables = new AtomicReferenceArray<>(PARTITION_LIMIT);
  private final long slackBytes;
  private long currentBytes;
  private Halt failure;

  private HashDisk(CacheFolder folder, long heapBytes, int fileBits) throws IOException {
    this.folder = folder;
    segments = new Segments(folder.path(), fileBits);
    space = new TableSpace(folder.path(), heapBytes);
    slackBytes = 2L << fileBits;
    try {
      segments.open(this::reapply);
    } catch (IOException problem) {
      close();
      throw problem;
    }
  }

  /**
   * Starts empty if what the folder holds is damaged. No other process may be using it.
   *
   * @param heapBytes the most that its tables may take, however many keys there are
   */
  public static HashDisk open(Path path, long heapBytes) throws IOException {
    return open(path, heapBytes, FILE_BITS);
  }

  static HashDisk open(Path path, long heapBytes, int fileBits) throws IOException {
    CacheFolder folder = new CacheFolder(path);
    return folder.openOrEmpty(() -> new HashDisk(folder, heapBytes, fileBits));
  }

  @Override
  public byte[] read(byte[] key) {
    return readAll(List.of(key)).getFirst();
  }

  @Override
  public List<byte[]> readAll(List<byte[]> keys) {
    List<byte[]> values = new ArrayList<>(keys.size());
    for (int from = 0; from < keys.size(); from += Lookups.MOST_KEYS) {
      List<byte[]> few = keys.subList(from, Math.min(keys.size(), from + Lookups.MOST_KEYS));
      Collections.addAll(values, readUndisturbed(few));
    }
    return values;
  }

  @Override
  public synchronized void write(List<Change> changes) {
    commit(() -> append(changes));
  }

  @Override
  public void scan(int partition, Consumer<Change> visitor) {
    for (Scan scan = new Scan(segments); !scan.isDone(); ) {
      step(scan, partition).forEach(visitor);
    }
  }

  @Override
  public synchronized void erase(int fromPartition, int toPartition) {
    byte[] range = ByteBuffer.allocate(8).putInt(fromPartition).putInt(toPartition).array();
    commit(
        () -> {
          segments.append(ERASURE, range);
          segments.flush();
          clear(fromPartition, toPartition);
        });
  }

  /** Nothing may be using the disk any more. */
  @Override
  public void close() throws IOException {
    clear(0, PARTITION_LIMIT);
    segments.close();
  }

  private synchronized List<Change> step(Scan scan, int partition) {
    try {
      return scan.step(tables.get(partition));
    } catch (IOException damage) {
      throw folder.damaged(damage);
    }
  }

  private byte[][] readUndisturbed(List<byte[]> keys) {
    for (int attempt = 0; attempt < READ_ATTEMPTS_WITHOUT_LOCK; attempt++) {
      long upheavalCount = upheavals.beforeReading();
      try {
        byte[][] values = readFew(keys);
        if (upheavals.noneSince(upheavalCount)) {
          return values;
        }
      } catch (IllegalStateException _) {
        // A writer has dropped a file from under the reading.
      }
    }
    synchronized (this) {
      return readFew(keys);
    }
  }

  private byte[][] readFew(List<byte[]> keys) {
    Table[] found = new Table[keys.size()];
    Arrays.setAll(found, i -> tables.get(partitionOf(keys.get(i))));
    byte[][] values = new byte[found.length][];
    try {
      long[] slots = Lookups.of(keys, found, segments).firstSlots();
      for (int i = 0; i < values.length; i++) {
        Entry entry = slots[i] == Slot.EMPTY ? null : found[i].entryOf(keys.get(i), slots[i]);
        values[i] = entry == null ? null : entry.value();
      }
    } catch (Damage damage) {
      throw folder.damaged(damage);
    }
    return values;
  }

  private void commit(Writing writing) {
    if (failure != null) {
      throw failure; // A later write must not outlive one that failed.
    }
    try {
      writing.run();
      for (int i = 0; i < 2 && segments.sizeBytes() > 2 * currentBytes + slackBytes; i++) {
        reclaimOldestFile();
      }
    } catch (IOException problem) {
      failure = problem instanceof Damage ? folder.damaged(problem) : folder.unusable(problem);
      throw failure;
    }
  }

  private void append(List<Change> changes) throws IOException {
    List<byte[]> keys = new ArrayList<>();
    long[] addresses = new long[Math.min(changes.size(), CHANGES_IN_A_WRITE)];
    int[] sizes = new int[addresses.length];
    for (Iterator<Change> rest = changes.iterator(); rest.hasNext(); keys.clear()) {
      for (int i = 0; i < addresses.length && rest.hasNext(); i++) {
        Change change = rest.next();
        keys.add(change.key());
        addresses[i] = segments.append(change.key(), change.value());
        sizes[i] = (int) (segments.end() - addresses[i]);
      }
      segments.flush();
      index(keys, addresses, sizes);
    }
  }

  private void index(List<byte[]> keys, long[] addresses, int[] sizes) throws IOException {
    for (int from = 0; from < keys.size(); from += Lookups.MOST_KEYS) {
      List<byte[]> few = keys.subList(from, Math.min(keys.size(), from + Lookups.MOST_KEYS));
      Table[] found = new Table[few.size()];
      for (int i = 0; i < found.length; i++) {
        found[i] = tableFor(few.get(i));
      }
      int[] tags = Lookups.of(few, found, segments).tags();
      for (int i = 0; i < found.length; i++) {
        currentBytes += found[i].put(few.get(i), tags[i], addresses[from + i], sizes[from + i]);
      }
    }
  }

  private void reapply(long address, Entry entry) throws IOException {
    if (entry.hasKey(ERASURE)) {
      ByteBuffer range = ByteBuffer.wrap(entry.value());
      clear(range.getInt(), range.getInt());
    } else {
      byte[] key = entry.key();
      Table table = tableFor(key);
      currentBytes += table.put(key, table.tagOf(key), address, entry.sizeBytes());
    }
  }

  private Table tableFor(byte[] key) {
    int partition = partitionOf(key);
    if (tables.get(partition) == null) {
      tables.set(partition, new Table(segments, upheavals, space));
    }
    return tables.get(partition);
  }

  private void clear(int fromPartition, int toPartition) {
    for (int partition = fromPartition; partition < toPartition; partition++) {
      Table table = tables.getAndSet(partition, null);
      currentBytes -= table == null ? 0 : table.free();
    }
  }

  /** An erasure in the oldest file can go with it, since nothing older is left to erase. */
  private void reclaimOldestFile() throws IOException {
    List<Change> current = new ArrayList<>();
    int[] gatheredBytes = {0};
    segments.visitOldestFile(
        (address, entry) -> {
          byte[] key = entry.key();
          Table table = entry.hasKey(ERASURE) ? null : tables.get(partitionOf(key));
          if (table != null && table.isLatest(key, address)) {
            current.add(new Change(key, entry.value()));
            gatheredBytes[0] += entry.sizeBytes();
          }
          if (gatheredBytes[0] >= RECLAIMED_BYTES_IN_A_WRITE) {
            append(current);
            current.clear();
            gatheredBytes[0] = 0;
          }
        });
    append(current);
    upheavals.announce();
    segments.dropOldestFile();
  }
}
