package baton.server.disk;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** RocksDB's settings for random point reads, half of them misses, and writes in large batches. */
final class RocksOptions {
  private RocksOptions() {}

  /** {@code memoryBytes} covers the write buffers and the cache, but not the filters. */
  static Options within(long memoryBytes) {
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setFilterPolicy(new BloomFilter(10))
            .setBlockCache(new LRUCache(memoryBytes / 4, 2))
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    return new Options()
        .setCreateIfMissing(true)
        .setTableFormatConfig(table)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setCompactionStyle(CompactionStyle.LEVEL)
        .setWriteBufferSize(Math.min(memoryBytes / 4, 64 << 20))
        .setMaxWriteBufferNumber(3)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(2)
        .setMaxFileOpeningThreads(1)
        .setBytesPerSync(1 << 20) // Big bursts of dirty pages would delay a log on the same disk.
        .setStatsDumpPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2);
  }
}
