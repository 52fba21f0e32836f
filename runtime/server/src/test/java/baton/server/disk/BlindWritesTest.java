package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.Compressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores whose index has spilled to files, so that writes do not look for what they replace. */
class BlindWritesTest {
  private static final int FILE_BITS = 17;
  private static final int HEAP_BYTES = 60_000;
  private static final int PARTITIONS = 2;
  private static final int KEYS_IN_A_PARTITION = 3_000;
  private static final BitSet ALL = BitSet.valueOf(new long[] {(1 << PARTITIONS) - 1});

  private final Map<ByteBuffer, ByteBuffer> model = new HashMap<>();

  @TempDir Path folder;

  /** With few busy keys, merges are rarer, and more blind slots are written again before one. */
  @ParameterizedTest
  @ValueSource(ints = {KEYS_IN_A_PARTITION, 100})
  void agreesWithAMapAndKeepsExactAccounts(int busyCount) throws Exception {
    SplittableRandom random = new SplittableRandom(busyCount);
    try (HashDisk disk = open()) {
      fill(disk);
    }
    long liveBytes = -1;
    for (int run = 0; run < 3; run++) {
      try (HashDisk disk = open()) {
        assertThat(run == 0 || disk.settledLiveBytes() == liveBytes).as("as a rebuild").isTrue();
        for (int step = 1; step <= 600; step++) {
          writeSome(disk, random, step % 10 == 0 ? KEYS_IN_A_PARTITION : busyCount);
          if (step % 150 == 0) {
            requireModel(disk);
          } else if (step % 170 == 0) {
            disk.compactAll();
          }
        }
        liveBytes = disk.settledLiveBytes();
        assertThat(disk.lastingBytes(ALL)).isEqualTo(lastingBytesOfModel());
        requireModel(disk);
      }
    }
  }

  @Test
  void aSmallWriteLeavesWhatItReplacesToTheNextMerge() throws IOException {
    try (HashDisk disk = open()) {
      fill(disk);
    }
    try (HashDisk disk = open()) {
      long before = disk.lastingBytes(ALL);
      write(disk, List.of(new Change(key(0, 7), new byte[100])));

      assertThat(disk.lastingBytes(ALL)).isEqualTo(before);
      requireModel(disk);
      disk.settledLiveBytes();
      assertThat(disk.lastingBytes(ALL)).isEqualTo(lastingBytesOfModel()).isGreaterThan(before);
    }
  }

  @Test
  void itReplacesNoOtherKeyWithItsTag() throws IOException {
    try (HashDisk disk = open()) {
      fill(disk);
      Map<Integer, byte[]> keysByTag = new HashMap<>();
      byte[] second = null;
      byte[] first = null;
      for (int number = KEYS_IN_A_PARTITION; first == null; number++) {
        second = key(0, number);
        first = keysByTag.put(disk.tagOf(second), second);
      }
      int size = 0;
      for (byte[] key : List.of(first, second, first, second)) {
        write(disk, List.of(new Change(key, new byte[++size])));
        requireModel(disk);
        fill(disk);
        disk.settledLiveBytes();
        requireModel(disk);
      }
    }
  }

  private HashDisk open() throws IOException {
    return HashDisk.open(folder, HEAP_BYTES, FILE_BITS);
  }

  private void fill(HashDisk disk) {
    write(
        disk,
        IntStream.range(0, PARTITIONS * KEYS_IN_A_PARTITION)
            .mapToObj(i -> new Change(key(i % PARTITIONS, i / PARTITIONS), new byte[4]))
            .toList());
  }

  private void writeSome(HashDisk disk, SplittableRandom random, int keyCount) {
    Map<ByteBuffer, Change> changes = new HashMap<>();
    for (int i = 0; i < 50; i++) {
      byte[] key = key(random.nextInt(PARTITIONS), random.nextInt(keyCount));
      byte[] value = new byte[random.nextInt(random.nextInt(50) == 0 ? 3_000 : 40)];
      random.nextBytes(value);
      changes.put(ByteBuffer.wrap(key), new Change(key, random.nextInt(10) == 0 ? null : value));
    }
    List<Change> distinct = List.copyOf(changes.values());
    if (random.nextInt(10) > 0) {
      write(disk, distinct);
      write(disk, distinct.subList(0, random.nextInt(3)));
      return;
    }
    note(distinct);
    try (Compressor compressor = new Compressor()) {
      disk.writeBlocks(Block.pack(distinct, compressor));
    }
  }

  private void write(HashDisk disk, List<Change> changes) {
    note(changes);
    disk.write(changes);
  }

  private void note(List<Change> changes) {
    for (Change change : changes) {
      model.compute(
          ByteBuffer.wrap(change.key()),
          (_, _) -> change.isDeletion() ? null : ByteBuffer.wrap(change.value()));
    }
  }

  private long lastingBytesOfModel() {
    return model.entrySet().stream()
        .mapToLong(entry -> entry.getKey().capacity() + entry.getValue().capacity())
        .sum();
  }

  private void requireModel(HashDisk disk) {
    Map<ByteBuffer, ByteBuffer> scanned = new HashMap<>();
    Disk.Scan scan = disk.scan(ALL);
    while (scan.advance(
        each ->
            assertThat(scanned.put(ByteBuffer.wrap(each.key()), ByteBuffer.wrap(each.value())))
                .isNull())) {}
    assertThat(scanned.equals(model)).as("a scan gives each latest value once").isTrue();
    model.forEach((key, value) -> assertThat(disk.read(key.array())).isEqualTo(value.array()));
    for (int number = 0; number < KEYS_IN_A_PARTITION; number++) {
      byte[] key = key(0, number);
      assertThat(disk.read(key) != null).isEqualTo(model.containsKey(ByteBuffer.wrap(key)));
    }
  }

  private static byte[] key(int partition, int number) {
    return ByteBuffer.allocate(6).putShort((short) partition).putInt(number).array();
  }
}
