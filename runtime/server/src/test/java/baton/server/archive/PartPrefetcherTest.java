package baton.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.server.backup.FolderStore;
import baton.server.backup.LayeredHistory;
import baton.server.backup.StoreBucket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartPrefetcherTest {
  @TempDir Path folder;
  private Bucket bucket;
  private Log log;
  private SnapshotIndex index;

  @BeforeEach
  void begin() {
    bucket = new StoreBucket(new FolderStore(folder));
    LayeredHistory history = new LayeredHistory(Optional.of(bucket));
    log = history.log;
    index = new SnapshotIndex(1, history.latest(), List.of());
  }

  @Test
  void partsOfEverySizeAndPlaceComeInOrderAndFewAreHeld() {
    Random random = new Random(1);
    List<BlobRef> all = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      List<byte[]> some = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        some.add(new byte[i == 100 ? PartPrefetcher.MAX_BYTES + 1 : 4 << random.nextInt(17)]);
        random.nextBytes(some.getLast());
      }
      List<BlobRef> written =
          i % 3 == 0 ? Blobs.writeFile(log, "a", some) : Blobs.write(log, Streams.state(i), some);
      all.addAll(i % 2 == 0 ? written : written.reversed());
    }
    List<Integer> checksums = new ArrayList<>();

    try (PartPrefetcher ahead = new PartPrefetcher(readerOf(log))) {
      for (int i = 0; i < all.size(); i++) {
        ahead.add(index, partAt(all.get(i)), bytes -> checksums.add(Blobs.checksum(bytes, 0)));
        assertThat(all.subList(checksums.size(), i + 1).stream().mapToInt(BlobRef::length).sum())
            .isLessThanOrEqualTo(PartPrefetcher.MAX_BYTES);
      }
      ahead.then(() -> assertThat(checksums).hasSameSizeAs(all));
      ahead.finish();
    }

    assertThat(checksums).isEqualTo(all.stream().map(BlobRef::checksum).toList());
  }

  /** No read ends until all have begun, so one at a time would never finish. */
  @Test
  void neighboursShareAReadAndReadsOverlap() {
    Phaser allBegun = new Phaser(4);
    AtomicInteger readCount = new AtomicInteger();
    Log slow =
        new LayeredHistory.MemoryLog(Optional.empty()) {
          @Override
          @SuppressWarnings("UnsynchronizedOverridesSynchronized")
          public List<byte[]> read(int stream, long[] offsets) {
            readCount.incrementAndGet();
            allBegun.arriveAndAwaitAdvance();
            return super.read(stream, offsets);
          }
        };
    List<Integer> got = new ArrayList<>();

    try (PartPrefetcher ahead = new PartPrefetcher(readerOf(slow))) {
      for (int i = 0; i < 40; i++) {
        BlobRef blob = Blobs.write(slow, Streams.input(i % 4), new byte[] {(byte) i});
        ahead.add(index, partAt(blob), bytes -> got.add((int) bytes[0]));
      }
      ahead.finish();
    }

    assertThat(got).isEqualTo(IntStream.range(0, 40).boxed().toList());
    assertThat(readCount).hasValue(4);
  }

  @Test
  void nothingComesAfterAPartThatCannotBeRead() {
    List<BlobRef> all =
        IntStream.range(0, 9)
            .mapToObj(i -> Blobs.writeFile(log, "a", List.of(new byte[] {(byte) i})).getFirst())
            .toList();
    bucket.delete(all.get(3).file());
    List<Integer> got = new ArrayList<>();

    try (PartPrefetcher ahead = new PartPrefetcher(readerOf(log))) {
      all.forEach(blob -> ahead.add(index, partAt(blob), bytes -> got.add((int) bytes[0])));

      assertThatThrownBy(ahead::finish)
          .isInstanceOf(LogUnavailable.class)
          .hasMessageContaining(all.get(3).file());
    }
    assertThat(got).containsExactly(0, 1, 2);
  }

  @Test
  void batchesThatAreReadTogetherKeepTheirOwnParts() {
    List<LoggedBatch> batches = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      List<Payload> parts = new ArrayList<>();
      for (int part = 0; part < i; part++) {
        byte[] bytes = {(byte) (10 * i + part)};
        parts.add(
            part == 1
                ? new Payload.InlinePayload(bytes)
                : Blobs.write(log, Streams.input(part), bytes));
      }
      batches.add(
          new LoggedBatch(new Batch(i, 0, 0, 0, Settings.DEFAULT.limits()), i + 1, parts, 0, 0));
    }

    assertThat(readerOf(log).input(0, batches))
        .map(
            batch ->
                batch.parts().stream()
                    .map(part -> (int) ((Payload.InlinePayload) part).bytes()[0])
                    .toList())
        .containsExactly(
            List.of(), List.of(10), List.of(21, 20), List.of(31, 30, 32), List.of(41, 40, 42, 43));
  }

  private static SnapshotPart partAt(BlobRef blob) {
    return new SnapshotPart(new BitSet(), blob, blob.length());
  }

  private static LogReader readerOf(Log log) {
    return new LogReader(log, Duration.ZERO);
  }
}
