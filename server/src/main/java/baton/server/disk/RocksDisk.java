package baton.server.disk;

import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Halt;
import baton.engine.state.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * There is no write-ahead log. With one column family, RocksDB flushes its write buffers in order,
 * so a crash leaves exactly the writes up to some batch.
 */
public final class RocksDisk implements Disk, AutoCloseable {
  private static final int PARTITION_LIMIT = 1 << 16;

  private final CacheFolder folder;
  private final Options options;
  private final WriteOptions unlogged;
  private final ReadOptions reading;
  private final RocksDB rocks;

  /** Starts empty if what the folder holds is damaged. No other process may be using it. */
  public RocksDisk(Path folder, long memoryBytes) throws IOException {
    NativeLibrary.load();
    unlogged = new WriteOptions().setDisableWAL(true);
    reading = new ReadOptions();
    this.folder = new CacheFolder(folder);
    options = RocksOptions.within(memoryBytes);
    rocks = this.folder.openOrEmpty(this::open);
  }

  @Override
  public byte[] read(byte[] key) {
    try {
      return rocks.get(reading, key);
    } catch (RocksDBException failure) {
      throw halt(failure);
    }
  }

  /** One at a time, because {@code multiGetAsList} reports a damaged entry as a missing one. */
  @Override
  public List<byte[]> readAll(List<byte[]> keys) {
    return keys.stream().map(this::read).toList();
  }

  @Override
  public void write(List<Change> changes) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Change change : changes) {
        batch.put(change.key(), change.value());
      }
      rocks.write(unlogged, batch);
    } catch (RocksDBException failure) {
      throw halt(failure);
    }
  }

  @Override
  public void scan(int partition, Consumer<Change> visitor) {
    try (Slice end = new Slice(startOf(partition + 1));
        ReadOptions bounded = new ReadOptions().setFillCache(false).setIterateUpperBound(end);
        RocksIterator entries = rocks.newIterator(bounded)) {
      for (entries.seek(startOf(partition)); entries.isValid(); entries.next()) {
        visitor.accept(new Change(entries.key(), entries.value()));
      }
      entries.status();
    } catch (RocksDBException failure) {
      throw halt(failure);
    }
  }

  @Override
  public void erase(int fromPartition, int toPartition) {
    try (Slice end = new Slice(startOf(toPartition));
        ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
        RocksIterator entries = rocks.newIterator(bounded)) {
      entries.seek(startOf(fromPartition));
      entries.status();
      if (entries.isValid()) { // Every read pays for a tombstone, even a needless one.
        rocks.deleteRange(unlogged, startOf(fromPartition), startOf(toPartition));
      }
    } catch (RocksDBException failure) {
      throw halt(failure);
    }
  }

  /** Nothing may be using the disk any more. */
  @Override
  public void close() {
    rocks.close();
    List.of(reading, unlogged, options).forEach(owned -> owned.close());
  }

  /** No prefix of two bytes follows the last partition, so a long run of ones stands in. */
  private static byte[] startOf(int partition) {
    return partition < PARTITION_LIMIT
        ? new byte[] {(byte) (partition >> 8), (byte) partition}
        : new byte[] {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};
  }

  private RocksDB open() throws IOException {
    try {
      return RocksDB.open(options, folder.path().toString());
    } catch (RocksDBException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  private Halt halt(RocksDBException failure) {
    Status status = failure.getStatus();
    boolean isDamage = status != null && status.getCode() == Status.Code.Corruption;
    return isDamage ? folder.damaged(failure) : folder.unusable(failure);
  }
}
