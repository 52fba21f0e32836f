package baton.benchmarks.store;

import baton.engine.state.Change;
import baton.server.disk.hash.HashDisk;
import com.sun.management.OperatingSystemMXBean;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One worker's traffic to its store: for each sale two hits, two misses and eight writes (its own
 * and those it follows as a standby), half of them new keys.
 *
 * <p>Arguments: an empty folder, then any of sorted, ingest, leveled, lz4, nobloom, multiget, mmap;
 * or hash, which is not RocksDB.
 */
public final class StoreTrial {
  private static final int LOADED_KEYS = 8_000_000;
  private static final int DELTAS = 60;
  private static final int SALES_PER_DELTA = 12_500;

  private final Set<String> choices;
  private final Path folder;
  private final Options options;
  private final RocksDB rocks;
  private final HashDisk hash;
  private final SplittableRandom random = new SplittableRandom(1);
  private int keyCount;

  private StoreTrial(Path folder, Set<String> choices) throws RocksDBException, IOException {
    this.folder = folder;
    this.choices = choices;
    options = options();
    rocks = RocksDB.open(options, folder.toString());
    hash = HashDisk.open(folder.resolve("hash"), 1 << 30);
  }

  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    List<String> choices = List.of(arguments).subList(1, arguments.length);
    new StoreTrial(Path.of(arguments[0]), Set.copyOf(choices)).run();
  }

  private Options options() {
    boolean mapped = choices.contains("mmap");
    var table =
        new BlockBasedTableConfig()
            .setFilterPolicy(choices.contains("nobloom") ? null : new BloomFilter(10))
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    return new Options()
        .setCreateIfMissing(true)
        .setTableFormatConfig(
            mapped ? table.setNoBlockCache(true) : table.setBlockCache(new LRUCache(64 << 20, 2)))
        .setAllowMmapReads(mapped)
        .setCompressionType(
            choices.contains("lz4")
                ? CompressionType.LZ4_COMPRESSION
                : CompressionType.NO_COMPRESSION)
        .setCompactionStyle(
            choices.contains("leveled") ? CompactionStyle.LEVEL : CompactionStyle.UNIVERSAL)
        .setMaxWriteBufferNumber(3)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setAllowConcurrentMemtableWrite(false);
  }

  private void run() throws Exception {
    while (keyCount < LOADED_KEYS) {
      write(delta(500_000, 0));
    }
    awaitCompactions();
    var threads = ManagementFactory.getThreadMXBean();
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long readNanos = 0;
    long writeNanos = 0;
    long othersBefore = system.getProcessCpuTime() - threads.getCurrentThreadCpuTime();
    for (int i = 0; i < DELTAS; i++) {
      List<byte[]> keys = keysToRead();
      List<Change> delta = delta(4 * SALES_PER_DELTA, 4 * SALES_PER_DELTA);
      long start = threads.getCurrentThreadCpuTime();
      read(keys);
      long middle = threads.getCurrentThreadCpuTime();
      write(delta);
      readNanos += middle - start;
      writeNanos += threads.getCurrentThreadCpuTime() - middle;
    }
    awaitCompactions();
    long others = system.getProcessCpuTime() - threads.getCurrentThreadCpuTime() - othersBefore;
    double divisor = 1e3 * DELTAS * SALES_PER_DELTA;
    System.out.printf(
        "%-28s us a sale: read %.1f, write %.1f, background %.1f; %d MB%n",
        choices,
        readNanos / divisor,
        writeNanos / divisor,
        others / divisor,
        rocks.getLongProperty("rocksdb.live-sst-files-size") >> 20);
  }

  private List<byte[]> keysToRead() {
    List<byte[]> keys = new ArrayList<>();
    for (int i = 0; i < 2 * SALES_PER_DELTA; i++) {
      keys.add(key(random.nextInt(LOADED_KEYS)));
      keys.add(key(-1 - random.nextInt(LOADED_KEYS)));
    }
    return keys;
  }

  private void read(List<byte[]> keys) throws RocksDBException {
    int hits = 0;
    for (int from = 0; from < keys.size(); from += 200) {
      List<byte[]> some = keys.subList(from, from + 200);
      if (choices.contains("hash")) {
        hits += (int) hash.readAll(some).stream().filter(value -> value != null).count();
      } else if (choices.contains("multiget")) {
        hits += (int) rocks.multiGetAsList(some).stream().filter(value -> value != null).count();
      } else {
        for (byte[] key : some) {
          hits += rocks.get(key) == null ? 0 : 1;
        }
      }
    }
    if (hits != keys.size() / 2) {
      throw new IllegalStateException(hits + " hits");
    }
  }

  private List<Change> delta(int created, int changed) {
    List<Change> changes = new ArrayList<>();
    int firstChanged = random.nextInt(LOADED_KEYS - changed);
    for (int i = 0; i < changed; i++) {
      changes.add(new Change(key(firstChanged + i), value(16)));
    }
    for (int i = 0; i < created; i++) {
      changes.add(new Change(key(keyCount), value(keyCount++ < LOADED_KEYS ? 16 : 120)));
    }
    return changes;
  }

  private void write(List<Change> changes) throws RocksDBException {
    if (choices.contains("hash")) {
      hash.write(changes);
      return;
    }
    if (choices.contains("sorted") || choices.contains("ingest")) {
      changes.sort(Comparator.comparing(Change::key, Arrays::compareUnsigned));
    }
    if (choices.contains("ingest")) {
      ingest(changes);
      return;
    }
    try (WriteBatch batch = new WriteBatch();
        WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
      for (Change change : changes) {
        batch.put(change.key(), change.value());
      }
      rocks.write(unlogged, batch);
    }
  }

  private void ingest(List<Change> sorted) throws RocksDBException {
    String file = folder.resolve("delta.tmp").toString();
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, options);
        IngestExternalFileOptions move = new IngestExternalFileOptions().setMoveFiles(true)) {
      writer.open(file);
      for (Change change : sorted) {
        writer.put(change.key(), change.value());
      }
      writer.finish();
      rocks.ingestExternalFile(List.of(file), move);
    }
  }

  private void awaitCompactions() throws RocksDBException, InterruptedException {
    do {
      Thread.sleep(500);
    } while (rocks.getLongProperty("rocksdb.num-running-compactions")
            + rocks.getLongProperty("rocksdb.num-running-flushes")
        > 0);
  }

  private static byte[] key(int number) {
    byte[] name = ("Wallet/w" + number).getBytes(StandardCharsets.UTF_8);
    short partition = (short) (HashCommon.murmurHash3(number) & 511);
    return ByteBuffer.allocate(2 + name.length).putShort(partition).put(name).array();
  }

  /** Half of it is random. */
  private byte[] value(int length) {
    byte[] half = new byte[length / 2];
    random.nextBytes(half);
    return Arrays.copyOf(half, length);
  }
}
