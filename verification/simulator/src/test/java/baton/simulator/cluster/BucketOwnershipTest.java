package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.BucketNotOwned;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.storage.BucketOwnership;
import baton.engine.cluster.storage.ReadBack;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose a bucket's files are, and which bucket is the cluster's. */
class BucketOwnershipTest extends BucketFixture {
  private Set<String> earlier;

  @BeforeEach
  void storeSomeLayers() {
    first.disk.extraLastingBytes = 1L << 40; // So no base is due.
    runLogAt("a:1", "b:2", "c:3");
    start(first);
    add(first, 100);
    eventLoop.runFor(5 * SECOND);
    earlier = filesWithState();
    assertThat(earlier).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x:4 y:5 z:6", "a:7 b:8 c:9", "a: b:8 c:9", "x: y: z:"})
  void anImageOfAStoppedClusterDeletesNothingUntilItIsTold(String nodes) {
    first.stop();
    runLogAt(nodes.split(" "));
    start(second);
    add(second, 20);

    assertThat(purge(second)).isTrue();
    assertThat(bucket.names()).containsAll(earlier);

    BucketOwnership.claim(log(), latest());
    assertOldFilesGo(second);
  }

  /** Nothing tells the two apart, so the bucket must not grow without end for either. */
  @Test
  void anImageOrARebootedLogStillDeletesTheBasesThatOnlyItHasHad() {
    first.stop();
    runLogAt("a:7", "b:8", "c:9");
    start(first);
    add(first, 20);
    assertThat(purge(first)).isTrue();
    Set<String> itsOwn = filesOfBase(latest().base());
    runLogAt("a:4", "b:8", "c:9");
    add(first, 20);

    assertThat(purge(first)).isTrue();

    assertThat(bucket.names()).containsAll(earlier).doesNotContainAnyElementsOf(itsOwn);
    new ReadBack(log()).requireWhole(latest());
  }

  @Test
  void anOriginalDeletesNothingThatAnIdleCopyNeeds() {
    first.stop();
    Runnable useTheOriginal = cluster.log.copy();
    runLogAt("x:4", "y:5", "z:6");
    start(second);
    eventLoop.runFor(SECOND);
    second.stop();
    useTheOriginal.run();
    runLogAt("a:1", "b:2", "c:3");
    start(first);
    add(first, 20);

    assertThat(purge(first)).isTrue();

    assertThat(bucket.names()).containsAll(earlier);
  }

  @Test
  void logNodesAreReplacedOneByOneWithNoOperator() {
    for (String nodes :
        List.of("x:7 b:2 c:3", "x: b: c:", "x:7 b:8 c:", "x:7 b:8 z:9", "y:4 b:8")) {
      runLogAt(nodes.split(" "));
      eventLoop.runFor(SECOND);
    }

    assertOldFilesGo(first);
  }

  @Test
  void logNodesThatBeginToNameTheirFoldersAreStillTheSame() {
    runLogAt("a:", "b:", "c:");
    bucket.names().removeIf(name -> name.contains("sitemark"));
    eventLoop.runFor(SECOND);
    runLogAt("a:1", "b:2", "c:3");

    assertOldFilesGo(first);
  }

  @Test
  void aCopyInTheSamePlaceTakesNoFileForItsOwnOnceItHasForgottenWhereTheyParted() {
    Runnable useTheCopy = cluster.log.copy();
    add(first, 1);
    eventLoop.runFor(2 * SECOND);
    first.stop();
    useTheCopy.run();
    restartUntilAllIsForgotten(second);

    assertThat(purge(second)).isTrue();

    assertThat(bucket.names()).containsAll(earlier);
  }

  @Test
  void aClusterStillKnowsItsOwnFilesOnceItHasForgottenTheirEpochs() {
    restartUntilAllIsForgotten(first);
    restartUntilAllIsForgotten(first);
    assertThat(bucket.names()).containsAll(earlier);

    assertOldFilesGo(first);
  }

  @Test
  void nothingIsWrittenToAnotherBucketUntilAnOperatorMovesThere() {
    first.stop();
    Snapshot.Base base = latest().base();
    bucket = cluster.log.addBucket();
    bucket.address = "s3://mistyped";
    start(first);
    add(first, 100);

    assertThat(purge(first)).isFalse();
    assertThat(bucket.names()).isEmpty();
    assertThat(latest().base()).isEqualTo(base);

    BucketOwnership.claim(log(), latest());
    eventLoop.runFor(10 * SECOND);
    assertThat(purge(first)).isTrue();
    new ReadBack(log()).requireWhole(latest());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldBaseStaysUntilAWholeReplacementHasBeenReadBack(boolean keepsItsFiles) {
    long number = latest().number() + 2;
    first.process().orElseThrow().post(worker -> worker.purgeBefore(number));
    assertThat(eventLoop.runUntil(() -> latest().oldestBaseNumber() >= number, 20 * SECOND))
        .isTrue();
    Snapshot.Base damaged = latest().base();
    if (keepsItsFiles) {
      filesOfBase(damaged).stream()
          .filter(name -> !name.contains("index"))
          .forEach(name -> bucket.put(name, new byte[1 << 20]));
    } else {
      bucket.names().removeIf(name -> !earlier.contains(name) && !name.matches(".*(mark|index).*"));
    }
    bucket.deletionObserver =
        name -> {
          if (earlier.contains(name)) {
            assertThat(latest().base().number()).isGreaterThan(damaged.number());
            new ReadBack(log()).requireWhole(latest());
          }
        };

    eventLoop.runFor(20 * SECOND);

    assertThat(bucket.names()).doesNotContainAnyElementsOf(earlier);
  }

  @Test
  void anIndexThatRecordsNoAddressIsKnownByTheOtherFilesOfItsBase() {
    Snapshot.Base base = latest().base();
    BlobRef index = base.lastIndex();
    String lost = index.file().replaceFirst("index-.*", "as-0.4.0-named-it");
    Snapshot.Base old =
        new Snapshot.Base(
            base.number(),
            new BlobRef(0, List.of(), index.length(), index.checksum(), lost, index.start()),
            base.bytes(),
            base.streamOffsets());

    Set<String> others = filesOfBase(base);
    bucket.names().removeIf(name -> name.contains("sitemark"));
    BucketOwnership.requireNamedBy(old, log());

    bucket.names().removeAll(others);
    assertThatThrownBy(() -> BucketOwnership.requireNamedBy(old, log()))
        .isInstanceOf(BucketNotOwned.class);
  }

  private Set<String> filesOfBase(Snapshot.Base base) {
    String prefix = BucketNames.prefixOf(latest().clusterId()) + "%016x".formatted(base.number());
    Set<String> files = filesWithState();
    files.removeIf(name -> !name.startsWith(prefix));
    assertThat(files).isNotEmpty();
    return files;
  }

  private void restartUntilAllIsForgotten(SimulatedMachine machine) {
    machine.disk.extraLastingBytes = 1L << 40;
    long position = latest().position() + 2;
    while (!ControlLogState.read(log()).timeline().hasForgotten(position)) {
      machine.stop();
      start(machine);
      add(machine, 1);
      eventLoop.runFor(SECOND / 5);
    }
  }

  private void assertOldFilesGo(SimulatedMachine machine) {
    assertThat(purge(machine)).isTrue();
    assertThat(bucket.names()).doesNotContainAnyElementsOf(earlier);
    new ReadBack(log()).requireWhole(latest());
  }

  private Set<String> filesWithState() {
    return bucket.names().stream()
        .filter(name -> !name.contains("mark"))
        .collect(Collectors.toSet());
  }

  /** Each is an address and the ID of a folder, which a node that is down does not give. */
  private void runLogAt(String... nodes) {
    cluster.log.nodePlaces =
        Arrays.stream(nodes)
            .map(node -> node.split(":", -1))
            .map(
                parts ->
                    new Log.NodePlace(
                        parts[0],
                        parts[1].isEmpty()
                            ? OptionalLong.empty()
                            : OptionalLong.of(Long.parseLong(parts[1]))))
            .toList();
  }
}
