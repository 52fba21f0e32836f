package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeRecordsTest {
  private static final int FILE_BITS = 22;
  private static final int LARGE_BYTES = 3 << 19;
  private static final int LARGE_COUNT = 8;

  private final AtomicInteger held = new AtomicInteger();
  private final AtomicInteger mostHeld = new AtomicInteger();
  private final AtomicInteger visited = new AtomicInteger();

  @Test
  void theThreadsThatOpenAStoreHoldOneAtATime(@TempDir Path folder) throws Exception {
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, FILE_BITS)) {
      for (int i = 0; i < LARGE_COUNT; i++) {
        byte[] large = new byte[LARGE_BYTES];
        new Random(i).nextBytes(large);
        disk.write(
            List.of(new Change(new StateKey("Large", "k" + i).encode(Partitioner.UNKEYED), large)));
        disk.write(
            List.of(
                new Change(
                    new StateKey("Small", "k" + i).encode(Partitioner.UNKEYED), new byte[9])));
      }
    }

    try (Segments segments = new Segments(folder, FILE_BITS, new ReadLock());
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Callable<Long>> readers = new ArrayList<>();
      for (long file : segments.mapAll()) {
        readers.add(() -> segments.visitSound(file, (_, record) -> hold(record.remaining())));
      }
      for (Future<Long> reader : threads.invokeAll(readers)) {
        reader.get();
      }
    }

    assertThat(visited).hasValue(LARGE_COUNT);
    assertThat(mostHeld).hasValue(1);
  }

  @Test
  void readingAFileKeepsNoBufferForMoreThanOne(@TempDir Path folder) throws Exception {
    int valueBytes = 40 << 10;
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, FILE_BITS)) {
      for (int i = 0; i < 90; i++) {
        disk.write(
            List.of(
                new Change(
                    new StateKey("Doc", "k" + i).encode(Partitioner.UNKEYED),
                    new byte[valueBytes])));
      }
    }

    List<StoreEntry> entries = new ArrayList<>();
    try (Segments segments = new Segments(folder, FILE_BITS, new ReadLock());
        EntryFormat format = new EntryFormat(segments, new BlockCache(0))) {
      EntryFormat.Expander expander = format.new Expander(IndexTables.ALL_PARTITIONS);
      segments.visitSound(
          segments.mapAll()[0], (address, record) -> expander.expand(address, record, entries));
    }

    assertThat(entries)
        .hasSize(90)
        .extracting("change.bytes", byte[].class)
        .allMatch(buffer -> buffer.length < 3 * valueBytes);
  }

  @Test
  void aRecordThatIsLargerThanAFileOutlivesRestartsAndCompaction(@TempDir Path folder)
      throws Exception {
    List<Change> changes =
        List.of(random("a", 5 << 20), random("b", 9), random("c", 9 << 20), random("d", 4 << 20));
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, FILE_BITS)) {
      disk.write(changes);
      assertHolds(disk, changes);
    }
    for (int i = 0; i < 2; i++) {
      try (HashDisk disk = HashDisk.open(folder, 64 << 20, FILE_BITS)) {
        assertHolds(disk, changes);
        disk.compactAll();
        assertHolds(disk, changes);
      }
    }
  }

  @Test
  void recordsOfEverySizeNearThatOfAFileAreKept(@TempDir Path folder) throws Exception {
    int fileBits = 14;
    List<Change> changes =
        IntStream.range(-60, 20).mapToObj(i -> random("k" + i, (1 << fileBits) + i)).toList();
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, fileBits)) {
      disk.write(changes);
      assertHolds(disk, changes);
    }
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, fileBits)) {
      assertHolds(disk, changes);
    }
  }

  @Test
  void aTornRecordThatIsLargerThanAFileLosesNoEarlierOne(@TempDir Path folder) throws Exception {
    Change earlier = random("a", 9);
    Change torn = random("b", 6 << 20);
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, FILE_BITS)) {
      disk.write(List.of(earlier, torn));
    }
    Files.delete(folder.resolve("2.entries"));
    try (FileChannel file =
        FileChannel.open(folder.resolve("1.entries"), StandardOpenOption.WRITE)) {
      file.truncate(5 << 20);
    }

    List<Change> all = List.of(earlier, random("c", 3 << 20), random("d", 7 << 20));
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, FILE_BITS)) {
      assertThat(disk.read(torn.key())).isNull();
      disk.write(all.subList(1, 3));
    }
    try (HashDisk disk = HashDisk.open(folder, 64 << 20, FILE_BITS)) {
      assertHolds(disk, all);
    }
  }

  private static Change random(String key, int valueBytes) {
    byte[] value = new byte[valueBytes];
    new Random(valueBytes).nextBytes(value);
    return new Change(new StateKey("Large", key).encode(Partitioner.UNKEYED), value);
  }

  private static void assertHolds(HashDisk disk, List<Change> changes) {
    for (Change change : changes) {
      assertThat(Arrays.equals(disk.read(change.key()), change.value())).isTrue();
    }
  }

  private void hold(int bytes) {
    if (bytes >= LARGE_BYTES / 2) {
      visited.incrementAndGet();
      mostHeld.accumulateAndGet(held.incrementAndGet(), Math::max);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      held.decrementAndGet();
    }
  }
}
