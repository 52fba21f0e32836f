package baton.server.disk;

import baton.engine.cluster.port.Disk;
import baton.server.disk.hash.HashDisk;
import java.io.IOException;
import java.nio.file.Path;

/** The kinds of disk. Each has its own folder, so a worker can switch from one to the other. */
public enum Disks {
  /** Sorted. It opens at once, and copes with far more keys than memory could index. */
  ROCKSDB,

  /** Far cheaper to read and write, while the system can cache 14 bytes for each key. */
  HASH;

  /** {@code memoryBytes} is what it may keep for itself, besides the system's page cache. */
  public Disk open(Path workerFolder, long memoryBytes) throws IOException {
    return switch (this) {
      case ROCKSDB ->
          new RocksDisk(workerFolder.resolve("rocksdb"), Math.min(memoryBytes, 1 << 30));
      case HASH -> HashDisk.open(workerFolder.resolve("hash"), memoryBytes);
    };
  }
}
