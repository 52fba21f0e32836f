package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.FatalException;
import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.Compressor;
import baton.engine.state.HashedKey;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.server.files.SyncedFiles;
import baton.steps.bytes.ByteWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("campaign")
class HashDiskTest {
  private static final int FILE_BITS = 15;
  private static final int PARTITIONS = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<ByteBuffer, ByteBuffer> model = new HashMap<>();

  @TempDir Path folder;

  @Test
  void agreesWithAMapThroughDeletionsErasuresReclaimingAndRestarts() throws IOException {
    for (int run = 0; run < 6; run++) {
      try (HashDisk disk = HashDisk.open(folder, run % 2 * 1_000_000, FILE_BITS)) {
        assertThat(contents(disk)).isEqualTo(model);
        for (int step = 0; step < 100; step++) {
          act(disk, 100);
          byte[] key = key(random.nextInt(PARTITIONS), random.nextInt(1_000));
          assertThat(disk.read(key)).isEqualTo(expected(key));
        }
      }
    }
    assertThat(files()).hasSizeLessThan(15).doesNotContain(folder.resolve("0.entries"));
  }

  @Test
  void theWorkersOwnRecordsDoNotKeepRequestsOutOfTheFilter() throws IOException {
    byte[] request = StateKey.ofRequest("r1").encode(Partitioner.UNKEYED);
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      disk.write(List.of(new Change(new byte[] {-1, -1, 's'}, new byte[1])));
      writeCold(disk, List.of(new Change(request, new byte[1])));

      assertThat(IndexSlot.isOfAName(disk.tagOf(request))).isTrue();
    }
  }

  /** Only the last file may be torn by a loss of power. */
  @Test
  void aFileIsSyncedBeforeTheNextBegins() throws Exception {
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      for (int key = 0; files().size() < 4; key++) {
        List<Path> before = files();
        List<Change> changes = List.of(new Change(key(0, key), new byte[(1 << FILE_BITS) / 3]));
        List<Path> synced = SyncedFiles.during(() -> disk.write(changes));
        if (files().size() > before.size()) {
          assertThat(synced).containsSubsequence(before.getLast(), folder);
        }
      }
    }
  }

  /**
   * Real keys get templates, of which a file has too few here, and those of one name share slots.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void agreesWithAMapOnRealKeysThroughReclaimingAndRestarts(long secret) throws IOException {
    Partitioner partitioner = new Partitioner(secret);
    List<String> names =
        IntStream.range(0, 300_000)
            .mapToObj(i -> "name-" + i)
            .filter(name -> partitioner.partitionOf(name) < PARTITIONS)
            .toList();
    for (int run = 0; run < 6; run++) {
      try (HashDisk disk = HashDisk.open(folder, run % 2 * 100_000_000L, FILE_BITS)) {
        assertThat(contents(disk)).isEqualTo(model);
        model.forEach((key, value) -> assertThat(disk.read(key.array())).isEqualTo(value.array()));
        for (int step = 0; step < 150; step++) {
          List<Change> changes = new ArrayList<>();
          for (int i = 0; i < 40; i++) {
            String name = names.get(random.nextInt(names.size()));
            String rareType = "Kind" + name.hashCode() % 1_000;
            for (String type : List.of("", "Order", "Invoice", rareType)) {
              byte[] value = (step + name + "/" + name).getBytes(StandardCharsets.UTF_8);
              if (random.nextInt(3) > 0) {
                byte[] key = new StateKey(type, name).encode(partitioner);
                changes.add(new Change(key, random.nextInt(8) == 0 ? null : value));
              }
            }
          }
          List<byte[]> keys = changes.stream().map(Change::key).toList();
          assertThat(readAll(disk, keys))
              .containsExactlyElementsOf(keys.stream().map(this::expected).toList());
          write(disk, changes);
          if (step == 100) {
            disk.erase(1, 2);
            model.keySet().removeIf(key -> key.getShort(0) == 1);
          }
        }
        assertThat(contents(disk)).isEqualTo(model);
        disk.settledLiveBytes();
        assertThat(disk.lastingBytes(BitSet.valueOf(new long[] {(1 << PARTITIONS) - 1})))
            .isEqualTo(
                model.entrySet().stream()
                    .mapToLong(entry -> entry.getKey().capacity() + entry.getValue().capacity())
                    .sum());
      }
    }
    assertThat(files()).hasSizeLessThan(10).doesNotContain(folder.resolve("0.entries"));
  }

  @Test
  void aRequestAndItsEntityShareASlotAndEitherCanChangeAlone() throws IOException {
    byte[] request = StateKey.ofRequest("r1").encode(Partitioner.UNKEYED);
    byte[] order = new StateKey("Order", "r1").encode(Partitioner.UNKEYED);
    for (int run = 0; run < 2; run++) {
      try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
        if (run == 0) {
          writeCold(disk, List.of(new Change(request, key(0, 1)), new Change(order, key(0, 2))));
          assertThat(disk.read(order)).isEqualTo(key(0, 2));
          disk.write(List.of(new Change(order, key(0, 3))));
        }
        assertThat(disk.tagOf(order)).isEqualTo(disk.tagOf(request));
        assertThat(disk.read(order)).isEqualTo(key(0, 3));
        assertThat(disk.read(request)).isEqualTo(key(0, 1));
      }
    }
  }

  /** With no heap to spare, a restart must spill what it has read, and take several passes. */
  @Test
  void aRestartKeepsTheLatestOfManyWritesAndWhatFollowsAnErasure() throws IOException {
    for (long heapBytes : new long[] {0, 100_000_000, 0}) {
      try (HashDisk disk = HashDisk.open(folder, heapBytes, FILE_BITS)) {
        assertThat(contents(disk)).isEqualTo(model);
        model.forEach((key, value) -> assertThat(disk.read(key.array())).isEqualTo(value.array()));
        for (int step = 0; step < 60; step++) {
          write(
              disk,
              random
                  .ints(500, 0, 40_000)
                  .mapToObj(i -> new Change(key(i % 2, i), key(0, random.nextInt())))
                  .toList());
          if (step == 40) {
            disk.erase(1, 3);
            model.keySet().removeIf(key -> key.getShort(0) == 1);
          }
        }
      }
    }
  }

  @Test
  void recordsComeBackWhereverTheirLengthTakesAnotherByte() throws IOException {
    for (int run = 0; run < 2; run++) {
      try (HashDisk disk = HashDisk.open(folder, 0)) {
        assertThat(contents(disk)).isEqualTo(model);
        for (int boundary : new int[] {1 << 7, 1 << 14, 1 << 21}) {
          for (int length = boundary - 13; length < boundary - 7; length++) {
            disk.write(List.of(new Change(key(0, length), new byte[length])));
            model.put(ByteBuffer.wrap(key(0, length)), ByteBuffer.allocate(length));
          }
        }
      }
    }
  }

  @Test
  void aStepOfAScanStaysSmallHoweverWellItsValuesWereCompressed() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      for (int i = 0; i < 40; i++) {
        writeCold(disk, List.of(new Change(key(0, i), new byte[1 << 20])));
      }
      BitSet all = new BitSet();
      all.set(0, PARTITIONS);
      Disk.Scan scan = disk.scan(all);
      int total = 0;
      for (boolean hasMore = true; hasMore; ) {
        List<Change> step = new ArrayList<>();
        hasMore = scan.advance(step::add);
        assertThat(step.size()).isLessThanOrEqualTo(4);
        total += step.size();
      }
      assertThat(total).isEqualTo(40);
    }
  }

  @Test
  void compactingAllKeepsWhatIsLiveAndNoFileFromBefore() throws Exception {
    for (int run = 0; run < 6; run++) {
      try (HashDisk disk = HashDisk.open(folder, run % 2 * 1_000_000, FILE_BITS)) {
        assertThat(contents(disk)).isEqualTo(model);
        for (int step = 0; step < 5 * run; step++) {
          act(disk, 100);
        }
        List<Path> before = files();
        disk.compactAll();

        assertThat(files()).doesNotContainAnyElementsOf(before);
        assertThat(contents(disk)).isEqualTo(model);
      }
    }
  }

  @Test
  void theTimeSinceAFullCompactionOutlivesTheProcess() throws Exception {
    Duration day = Duration.ofDays(1);
    HashDisk.open(folder, 0, FILE_BITS).close();
    new CacheFolder(folder).noteFullCompaction(Instant.now().minus(day.multipliedBy(2)));
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      assertThat(disk.timeSinceFullCompaction()).isGreaterThan(day);
      disk.compactAll();
      assertThat(disk.timeSinceFullCompaction()).isLessThan(day);
    }
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      assertThat(disk.timeSinceFullCompaction()).isLessThan(day);
    }
  }

  @Test
  void addressesMayPassWhatASlotCanHold() throws IOException {
    long start = (1L << IndexSlot.ADDRESS_BITS) - (12L << FILE_BITS);
    new SegmentBounds(start, start).writeTo(folder);
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      for (int step = 0; step < 400; step++) {
        act(disk, 100);
        for (int i = 0; i < 20; i++) {
          byte[] key = key(random.nextInt(PARTITIONS), random.nextInt(1_000));
          assertThat(disk.read(key)).isEqualTo(expected(key));
        }
      }
      assertThat(contents(disk)).isEqualTo(model);
    }
    assertThat(SegmentBounds.readFrom(folder, 1 << FILE_BITS).start())
        .isGreaterThan(1L << IndexSlot.ADDRESS_BITS);
  }

  @Test
  void aDamagedBlockStopsTheWorker() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 1_000_000, FILE_BITS)) {
      writeCold(disk, List.of(new Change(key(1, 1), new byte[9])));
      overwrite(files().getFirst(), 4, new byte[] {0x55, 0x66}); // The hash of its key.
      assertThatThrownBy(() -> disk.read(key(1, 1))).isInstanceOf(FatalException.class);
      assertThatThrownBy(() -> contents(disk)).isInstanceOf(FatalException.class);
    }
  }

  @Test
  void coldValuesThatResembleEachOtherTakeLittleRoomAndComeBackWhole() throws IOException {
    byte[] phrases = new byte[300];
    random.nextBytes(phrases);
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      byte[] key = key(i % PARTITIONS, i);
      changes.add(new Change(key, patchwork(phrases, key, i % 500 == 0 ? 3_000 : 200)));
    }
    List<byte[]> keys = new ArrayList<>(changes.stream().map(Change::key).toList());
    keys.addAll(List.of(key(0, -1), key(PARTITIONS, 0)));
    List<byte[]> values = new ArrayList<>(changes.stream().map(Change::value).toList());
    values.addAll(Collections.nCopies(2, null));
    for (List<Change> written : List.of(changes, List.<Change>of())) {
      try (HashDisk disk = HashDisk.open(folder, 1_000_000, FILE_BITS)) {
        writeCold(disk, written);
        assertThat(readAll(disk, keys)).containsExactlyElementsOf(values);
      }
    }
    long valueBytes = changes.stream().mapToLong(change -> change.value().length).sum();
    assertThat((long) files().size() << FILE_BITS).isLessThan(valueBytes / 2);
  }

  /** Both keys then have the very same slot, and the block goes on holding an outdated value. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void twoKeysWithOneTagInOneBlockKeepTheirOwnValues() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      write(disk, List.of(new Change(key(0, 0), null))); // This decides how they are tagged.
      List<byte[]> twins = twoKeysWithOneTag(disk);
      for (int step = 0; step < 600; step++) {
        List<Change> changes = new ArrayList<>();
        for (byte[] key : twins) {
          if (random.nextInt(3) > 0) {
            changes.add(new Change(key, random.nextInt(4) == 0 ? null : key(0, step)));
          }
        }
        random
            .ints(random.nextInt(200), -2_000, 0)
            .distinct()
            .forEach(other -> changes.add(new Change(key(0, other), new byte[9])));
        write(disk, changes);
        assertThat(disk.tagOf(twins.getFirst())).isEqualTo(disk.tagOf(twins.getLast()));
        twins.forEach(key -> assertThat(disk.read(key)).isEqualTo(expected(key)));
      }
      assertThat(contents(disk)).isEqualTo(model);
      assertThat(files()).doesNotContain(folder.resolve("0.entries"));
    }
  }

  @Test
  void keysThatComeAndGoLeaveNothingBehind() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      for (int from = 0; from < 60_000; from += 100) {
        List<Change> changes = new ArrayList<>();
        for (int i = from; i < from + 100; i++) {
          changes.add(new Change(key(0, i), key(0, i)));
          changes.add(new Change(key(0, i - 500), null));
        }
        write(disk, changes);
        assertThat(files()).hasSizeLessThan(6);
      }
    }
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      assertThat(contents(disk)).hasSize(500).isEqualTo(model);
    }
  }

  @Test
  void recordsDatedBeforeTheHorizonGoAndAllOthersStay() throws IOException {
    int keptMillis = 2_000;
    int endMillis = 60_000;
    Map<Long, byte[]> dated = new HashMap<>();
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      for (long now = 0; now < endMillis; now += 100) {
        List<Change> records = new ArrayList<>();
        for (long millis = now; millis < now + 100; millis++) {
          dated.put(millis, StateKey.ofRequest(datedId(millis)).encode(Partitioner.UNKEYED));
          records.add(new Change(dated.get(millis), key(0, (int) millis)));
        }
        writeCold(disk, records);
        write(
            disk,
            Stream.of(
                    StateKey.ofRequest("undated" + now),
                    StateKey.ofRequest(datedId(now + (1L << 47))),
                    new StateKey("Order", datedId(now)))
                .map(key -> new Change(key.encode(Partitioner.UNKEYED), new byte[1]))
                .toList());
        disk.expireBefore(now - keptMillis);
        assertThat(files()).hasSizeLessThan(16);
      }
      assertThat(Files.exists(folder.resolve("16.entries"))).isFalse();
      model.forEach((key, value) -> assertThat(disk.read(key.array())).isEqualTo(value.array()));
      for (long millis = endMillis - 100 - keptMillis; millis < endMillis; millis++) {
        assertThat(disk.read(dated.get(millis))).isEqualTo(key(0, (int) millis));
      }
    }
  }

  /** Damage anywhere may cost everything, but what is left must be a state that once was. */
  @Test
  void afterLostOrDamagedBytesItHoldsAnEarlierState() throws IOException {
    List<Map<ByteBuffer, ByteBuffer>> history = new ArrayList<>(List.of(Map.of()));
    int partlyKept = 0;
    for (int run = 0; run < 40; run++) {
      try (HashDisk disk = HashDisk.open(folder, 1_000_000, 11)) {
        Map<ByteBuffer, ByteBuffer> found = contents(disk);
        int age = history.lastIndexOf(found);
        assertThat(age).isNotNegative();
        partlyKept += age > 0 && age < history.size() - 1 ? 1 : 0;
        history.subList(age + 1, history.size()).clear();
        model.clear();
        model.putAll(found);
        for (int step = random.nextInt(600); step > 0; step--) {
          act(disk, 1);
          history.add(Map.copyOf(model));
        }
      }
      List<Path> files = files();
      Path victim = run % 4 > 0 ? files.getLast() : files.get(random.nextInt(files.size()));
      overwrite(victim, random.nextInt(1 << 10), new byte[64]);
    }
    assertThat(partlyKept).isPositive();
  }

  /** Each block of each file, and each small file, goes back to each version that it has had. */
  @Test
  void anOlderVersionOfOneBlockLeavesAnEarlierState(@TempDir Path copies) throws IOException {
    List<Map<ByteBuffer, ByteBuffer>> history = new ArrayList<>(List.of(Map.of()));
    List<Map<String, byte[]>> images = new ArrayList<>();
    try (HashDisk disk = HashDisk.open(folder, 1_000_000, 11)) {
      for (int step = 1; step <= 700; step++) {
        if (step <= 400) {
          act(disk, 1);
        } else { // New keys end the compaction, so the last file may count as torn.
          write(disk, List.of(new Change(key(0, step), new byte[30])));
        }
        history.add(Map.copyOf(model));
        if (step % 10 == 0) {
          images.add(image());
        }
      }
    }

    Set<Integer> ages = new HashSet<>();
    for (Map.Entry<String, ByteBuffer> older : withOneOlderBlock(images)) {
      Path copy = Files.createTempDirectory(copies, "store");
      for (Map.Entry<String, byte[]> file : images.getLast().entrySet()) {
        Files.write(copy.resolve(file.getKey()), file.getValue());
      }
      Files.write(copy.resolve(older.getKey()), older.getValue().array());
      try (HashDisk disk = HashDisk.open(copy, 1_000_000, 11)) {
        ages.add(history.lastIndexOf(contents(disk)));
      }
    }

    assertThat(images.getLast()).containsKey("bounds");
    assertThat(ages).doesNotContain(-1).hasSizeGreaterThan(2);
  }

  /** A fill would keep an older one, since it does not apply earlier deltas again. */
  @Test
  void aScanVisitsNoValueThatWasReplacedBeforeItsStep() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 1_000_000, FILE_BITS)) {
      IntStream.range(0, 30).forEach(_ -> act(disk, 300));
      List<Change> visited = new ArrayList<>();

      Disk.Scan scan = disk.scan(IndexTables.ALL_PARTITIONS);
      while (scan.advance(
          change -> {
            assertThat(change.value()).isEqualTo(expected(change.key()));
            visited.add(change);
          })) {
        act(disk, 300);
      }

      assertThat(visited).hasSizeGreaterThan(1_000);
    }
  }

  /** The files have no tags, and the last release must open them on the way back. */
  @Test
  void itWritesTheBytesThatTheLastReleaseDid() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 1_000_000, 7)) {
      for (String name : List.of("ada", "adam", "bob", "bobby", "cy", "dora", "eve", "finn")) {
        disk.write(
            List.of(
                new Change(
                    new StateKey("Account", name).encode(Partitioner.UNKEYED),
                    new byte[] {1, 2, 3, 4})));
      }
      disk.write(List.of(new Change(key(1, 1), null)));
      disk.erase(1, 2);
    }

    CRC32C sum = new CRC32C();
    for (Path file : files()) {
      sum.update(Files.readAllBytes(file));
    }
    assertThat(files()).hasSize(2);
    assertThat(sum.getValue()).isEqualTo(757_881_377L);
  }

  private Map<String, byte[]> image() throws IOException {
    Map<String, byte[]> bytesByName = new HashMap<>();
    try (Stream<Path> all = Files.list(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        bytesByName.put(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    return bytesByName;
  }

  private static Set<Map.Entry<String, ByteBuffer>> withOneOlderBlock(
      List<Map<String, byte[]>> images) {
    int blockBytes = 256;
    Set<Map.Entry<String, ByteBuffer>> files = new HashSet<>();
    for (Map.Entry<String, byte[]> last : images.getLast().entrySet()) {
      for (Map<String, byte[]> image : images) {
        byte[] older = image.getOrDefault(last.getKey(), new byte[0]);
        for (int at = 0; at < older.length; at += blockBytes) {
          byte[] mixed = Arrays.copyOf(last.getValue(), older.length);
          System.arraycopy(older, at, mixed, at, Math.min(blockBytes, older.length - at));
          files.add(Map.entry(last.getKey(), ByteBuffer.wrap(mixed)));
        }
      }
    }
    return files;
  }

  @Test
  void aDamagedEntryStopsTheWorkerAndIsEmptiedAtTheNextStart() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 1_000_000, FILE_BITS)) {
      disk.write(List.of(new Change(key(1, 1), new byte[9]), new Change(key(1, 2), new byte[9])));
      overwrite(files().getFirst(), 30, new byte[] {0x55});
      assertThatThrownBy(() -> disk.read(key(1, 2)))
          .isInstanceOf(FatalException.class)
          .hasMessageContaining("it will rebuild");
    }
    try (HashDisk disk = HashDisk.open(folder, 1_000_000, FILE_BITS)) {
      assertThat(contents(disk)).isEmpty();
    }
  }

  @Test
  void aFileFromBeforeTheBoundsWereLostIsNeverReadAgain() throws Exception {
    byte[] key = key(1, 1);
    for (byte value = 1; value <= 2; value++) {
      try (HashDisk disk = HashDisk.open(folder, 1_000_000, FILE_BITS)) {
        assertThat(contents(disk)).isEmpty();
        assertThat(files()).containsExactly(folder.resolve("0.entries"));
        disk.write(List.of(new Change(key, new byte[] {value})));
        disk.compactAll();
        disk.compactAll();
      }
      Files.delete(folder.resolve("bounds"));
    }
  }

  /** A scan owes only the keys that are not written meanwhile. Compaction moves those all along. */
  @Test
  void readersAndScansMissNothingWhileFilesAreReclaimed() throws IOException {
    List<Change> all =
        IntStream.range(0, 14_000).mapToObj(i -> new Change(key(0, i), key(0, i))).toList();
    List<Change> rewritten = all.subList(0, 2_000);
    List<Change> untouched = all.subList(2_000, all.size());
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      disk.write(all.subList(0, 10_000));
      writeCold(disk, all.subList(10_000, all.size()));
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> IntStream.range(0, 100).forEach(_ -> disk.write(rewritten)));
      while (!writer.isDone()) {
        Map<ByteBuffer, ByteBuffer> scanned = contents(disk);
        assertThat(untouched).allMatch(it -> scanned.containsKey(ByteBuffer.wrap(it.key())));
        assertThat(scanned).allSatisfy((key, value) -> assertThat(value).isEqualTo(key));
        all.forEach(change -> assertThat(disk.read(change.key())).isEqualTo(change.value()));
      }
      writer.join();
      assertThat(contents(disk)).hasSize(all.size());
      assertThat(files()).doesNotContain(folder.resolve("0.entries"));
    }
  }

  @Test
  void aCancelledScanVisitsNothingMoreAndHarmsNoOther() throws IOException {
    List<Change> all =
        IntStream.range(0, 10_000).mapToObj(i -> new Change(key(0, i), key(0, i))).toList();
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      disk.write(all);
      List<ByteBuffer> visited = new ArrayList<>();
      Consumer<Change> visitor = it -> visited.add(ByteBuffer.wrap(it.key()));
      Disk.Scan cancelled = disk.scan(BitSet.valueOf(new long[] {1}));
      Disk.Scan other = disk.scan(BitSet.valueOf(new long[] {1}));
      assertThat(cancelled.advance(_ -> {})).isTrue();
      assertThat(other.advance(visitor)).isTrue();

      cancelled.cancel();

      assertThat(cancelled.advance(visitor)).isFalse();
      while (other.advance(visitor)) {}
      assertThat(visited).hasSameSizeAs(all).doesNotHaveDuplicates();
      IntStream.range(0, 15).forEach(_ -> disk.write(all));
      assertThat(files()).hasSizeLessThan(16);
    }
  }

  @Test
  void scansThatWaitHoldNoSpaceAndStillVisitEachUnchangedKeyOnce() throws IOException {
    List<Change> all =
        IntStream.range(0, 14_000).mapToObj(i -> new Change(key(0, i), key(0, i))).toList();
    List<Change> rewritten = all.subList(0, 4_000);
    List<ByteBuffer> untouched =
        all.stream().skip(rewritten.size()).map(it -> ByteBuffer.wrap(it.key())).toList();
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      disk.write(all.subList(0, 10_000));
      writeCold(disk, all.subList(10_000, all.size()));
      IntStream.range(0, 30).forEach(_ -> disk.write(rewritten));
      long usualBytes = disk.sizeBytes();
      Map<Disk.Scan, List<ByteBuffer>> visited = new LinkedHashMap<>();

      for (int round = 0; round < 4; round++) {
        visited.put(disk.scan(BitSet.valueOf(new long[] {1})), new ArrayList<>());
        visited.forEach((scan, keys) -> scan.advance(it -> keys.add(ByteBuffer.wrap(it.key()))));
        IntStream.range(0, 50).forEach(_ -> disk.write(rewritten));
        assertThat(disk.sizeBytes()).isLessThan(usualBytes * 3 / 2);
      }

      visited.forEach(
          (scan, keys) -> {
            while (scan.advance(it -> keys.add(ByteBuffer.wrap(it.key())))) {
              disk.write(rewritten.subList(0, 500));
            }
            keys.retainAll(new HashSet<>(untouched));
            assertThat(keys).hasSameSizeAs(untouched).doesNotHaveDuplicates();
          });
    }
  }

  @Test
  void scansOfOnePartitionEachMissNoUnchangedKeyWhileFilesAreReclaimed() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 0, FILE_BITS)) {
      for (int round = 0; round < 10; round++) {
        IntStream.range(0, 100).forEach(_ -> writeBlocksOfOnePartition(disk));
        Map<ByteBuffer, ByteBuffer> unchanged = new HashMap<>(model);
        Map<ByteBuffer, ByteBuffer> found = new HashMap<>();
        List<Disk.Scan> scans = new ArrayList<>();
        for (int partition = 0; partition < PARTITIONS; partition++) {
          scans.add(disk.scan(BitSet.valueOf(new long[] {1L << partition})));
        }
        while (!scans.isEmpty()) {
          Disk.Scan scan = scans.get(random.nextInt(scans.size()));
          if (!scan.advance(
              it -> found.put(ByteBuffer.wrap(it.key()), ByteBuffer.wrap(it.value())))) {
            scans.remove(scan);
          }
          writeBlocksOfOnePartition(disk)
              .forEach(it -> unchanged.remove(ByteBuffer.wrap(it.key())));
        }

        found.keySet().retainAll(unchanged.keySet());
        assertThat(found).isNotEmpty().isEqualTo(unchanged);
      }
      assertThat(files()).doesNotContain(folder.resolve("0.entries"));
    }
  }

  /** Enough keys that some share a tag, and that slots in files outlive their entries. */
  @Test
  void aReaderSeesEveryFinishedWriteWhileSlotsMoveToFiles() throws IOException {
    int keyCount = 12_000;
    AtomicInteger writtenCount = new AtomicInteger();
    try (HashDisk disk = HashDisk.open(folder, 0, 17)) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (int from = 0; from < 5 * keyCount; from += 100) {
                  disk.write(
                      IntStream.range(from, from + 100)
                          .mapToObj(i -> new Change(key(0, i % keyCount), key(0, i)))
                          .toList());
                  writtenCount.set(from + 100);
                }
              });
      while (!writer.isDone()) {
        int end = writtenCount.get();
        int[] writes = IntStream.range(Math.max(0, end - 200), end).toArray();
        List<byte[]> values =
            readAll(disk, IntStream.of(writes).mapToObj(i -> key(0, i % keyCount)).toList());
        for (int i = 0; i < writes.length; i++) {
          assertThat(ByteBuffer.wrap(values.get(i)).getInt(2)).isGreaterThanOrEqualTo(writes[i]);
        }
      }
      writer.join();
      for (int i = 0; i < keyCount; i++) {
        assertThat(disk.read(key(0, i))).isEqualTo(key(0, 4 * keyCount + i));
      }
      assertThat(contents(disk)).hasSize(keyCount);
      assertThat(files()).doesNotContain(folder.resolve("0.entries"));
    }
  }

  @Test
  void aScanOfLargeValuesVisitsEachOnce() throws IOException {
    try (HashDisk disk = HashDisk.open(folder, 0, 20)) {
      byte[] value = new byte[20_000];
      disk.write(IntStream.range(0, 400).mapToObj(i -> new Change(key(0, i), value)).toList());
      assertThat(contents(disk)).hasSize(400);
    }
  }

  private List<Change> writeBlocksOfOnePartition(HashDisk disk) {
    int partition = random.nextInt(PARTITIONS);
    List<Change> changes = new ArrayList<>();
    for (int key = random.nextInt(3_000); changes.size() < 100; key++) {
      byte[] value = new byte[20];
      random.nextBytes(value);
      changes.add(new Change(key(partition, key), value));
      model.put(ByteBuffer.wrap(key(partition, key)), ByteBuffer.wrap(value));
    }
    writeCold(disk, changes);
    return changes;
  }

  private void act(HashDisk disk, int changeCount) {
    if (random.nextInt(30) == 0) {
      int partition = random.nextInt(PARTITIONS);
      disk.erase(partition, partition + 1);
      model.keySet().removeIf(key -> key.getShort(0) == partition);
      return;
    }
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < changeCount; i++) {
      byte[] key = key(random.nextInt(PARTITIONS), random.nextInt(10 * changeCount));
      byte[] value = new byte[random.nextInt(40)];
      random.nextBytes(value);
      changes.add(new Change(key, random.nextInt(8) == 0 ? null : value));
    }
    write(disk, changes);
  }

  /** To the disk, hot or cold, and to the model. */
  private void write(HashDisk disk, List<Change> changes) {
    Map<ByteBuffer, Change> latest = new LinkedHashMap<>();
    for (Change change : changes) {
      ByteBuffer key = ByteBuffer.wrap(change.key());
      latest.put(key, change);
      model.compute(key, (_, _) -> change.isDeletion() ? null : ByteBuffer.wrap(change.value()));
    }
    if (random.nextBoolean()) {
      disk.write(changes);
    } else {
      writeCold(disk, List.copyOf(latest.values()));
    }
  }

  private byte[] expected(byte[] key) {
    ByteBuffer value = model.get(ByteBuffer.wrap(key));
    return value == null ? null : value.array();
  }

  private String datedId(long millis) {
    return new UUID(millis << 16 | 0x7000, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }

  private static void writeCold(HashDisk disk, List<Change> changes) {
    try (Compressor compressor = new Compressor()) {
      disk.writeBlocks(Block.pack(changes, compressor));
    }
  }

  private static List<byte[]> readAll(HashDisk disk, List<byte[]> keys) {
    byte[][] values = new byte[keys.size()][];
    disk.readAll(
        keys.stream().map(key -> HashedKey.of(key, disk.hashSeed())).toArray(HashedKey[]::new),
        (value, i) -> values[i] = value);
    return Arrays.asList(values);
  }

  private static List<byte[]> twoKeysWithOneTag(HashDisk disk) {
    Map<Integer, byte[]> keysByTag = new HashMap<>();
    for (int i = 0; ; i++) {
      byte[] key = key(0, i);
      byte[] twin = keysByTag.put(disk.tagOf(key), key);
      if (twin != null) {
        return List.of(twin, key);
      }
    }
  }

  /** Stretches of the phrases, the key, zeros and noise. */
  private byte[] patchwork(byte[] phrases, byte[] key, int mostBytes) {
    ByteWriter out = new ByteWriter();
    for (int size = random.nextInt(mostBytes); out.size() < size; ) {
      switch (random.nextInt(6)) {
        case 0 -> out.writeRaw(key, 0, key.length);
        case 1 -> out.writeRaw(new byte[80], 0, random.nextInt(80));
        case 2 -> random.ints(random.nextInt(20)).forEach(out::writeByte);
        default -> out.writeRaw(phrases, random.nextInt(200), random.nextInt(100));
      }
    }
    return out.toByteArray();
  }

  private static Map<ByteBuffer, ByteBuffer> contents(HashDisk disk) {
    Map<ByteBuffer, ByteBuffer> contents = new HashMap<>();
    Consumer<Change> visitor =
        change ->
            assertThat(contents.put(ByteBuffer.wrap(change.key()), ByteBuffer.wrap(change.value())))
                .isNull();
    Disk.Scan scan = disk.scan(BitSet.valueOf(new long[] {(1 << PARTITIONS) - 1}));
    for (boolean hasMore = true; hasMore; ) {
      hasMore = scan.advance(visitor);
    }
    return contents;
  }

  private static void overwrite(Path file, int position, byte[] bytes) throws IOException {
    try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
      out.seek(position);
      out.write(bytes);
    }
  }

  /** Oldest first. */
  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.toString().endsWith(".entries"))
          .sorted(
              Comparator.comparing((Path file) -> file.toString().length())
                  .thenComparing(file -> file))
          .toList();
    }
  }

  private static byte[] key(int partition, int key) {
    return ByteBuffer.allocate(6).putShort((short) partition).putInt(key).array();
  }
}
