package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Layers;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.state.Partitions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker at a time serves, and each request stores a key that does not compress. */
class LayersTest {
  private static final int KEY_BYTES = 3_000;

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT
              .with("minBytesBetweenBases", 100_000)
              .with("layerMillis", 2_000)
              .with("trimMillis", 100)
              .with("maxUncutBytes", 1 << 20)
              .with("coldStartMillis", 0),
          new SimulatedReleases(
              List.of(new RelayProgram(0, 0), new RelayProgram(1, 0)), this::compareSlowly));
  private final SimulatedMachine first = cluster.addMachine();
  private final SimulatedMachine second = cluster.addMachine();
  private final List<LifecycleEvent> notices = new ArrayList<>();
  private int sentCount;

  @Test
  void withABucketTenTimesTheHistoryMakesNeitherTheLogNorALayerLarger() {
    var _ = cluster.log.addBucket();
    start(first);
    long earlyLogBytes = mostLogBytesWhileAdding(first, 300);
    long earlyLayerBytes = bytesOfTheNextLayer(first);

    add(first, 2_400);

    assertThat(mostLogBytesWhileAdding(first, 300)).isLessThan(earlyLogBytes * 3 / 2);
    assertThat(bytesOfTheNextLayer(first)).isLessThan(earlyLayerBytes * 3 / 2);
    assertThat(notices).doesNotContain(LifecycleEvent.BASE_COMMITTED);
    assertAnEmptyDiskGetsTheSameState();
  }

  @Test
  void inTheLogNewKeysStayInTheirDeltas() {
    start(first);

    add(first, 1_000);

    assertThat(notices)
        .doesNotContain(LifecycleEvent.BASE_COMMITTED, LifecycleEvent.LAYER_COMMITTED);
  }

  @Test
  void inTheLogOverwrittenKeysGoWithoutARewriteOfTheOthers() {
    start(first);
    add(first, 300);
    purge(first);
    long stateBytes = latest().base().bytes();

    for (int i = 0; i < 300; i++) {
      send(first, 0);
      eventLoop.runFor(SECOND);
    }

    assertThat(latest().bytesSinceBase()).isGreaterThan(stateBytes);
    assertThat(latest().base().bytes()).isEqualTo(stateBytes);
    assertThat(latest().unmergedBytes()).isLessThan(stateBytes / 2);
    assertAnEmptyDiskGetsTheSameState();
  }

  @Test
  void beforeClusterVersion17ABucketStaysEmpty() {
    SimulatedBucket bucket = cluster.log.addBucket();
    first.newestVersion = ClusterVersion.V0_3_1;
    start(first);

    add(first, 200);
    purge(first);

    assertThat(bucket.names()).isEmpty();
  }

  @Test
  void aDiskThatIsOlderThanEveryDeltaReadsOnlyTheLayersSince() {
    var _ = cluster.log.addBucket();
    start(first);
    add(first, 1_000);
    first.stop();
    long held = latest().number();
    start(second);
    add(second, 200);
    second.stop();
    assertThat(latest().oldestKeptNumber()).isGreaterThan(held);

    start(first);

    long restoredBytes =
        first.process().orElseThrow().worker.status().counters().get("restored_bytes");
    assertThat(restoredBytes).isLessThan(400L * KEY_BYTES);
    assertThat(stateOf(first)).isEqualTo(stateOf(second));
  }

  @Test
  void suchADiskOfAnotherHistoryIsRefused() {
    var _ = cluster.log.addBucket();
    start(first);
    add(first, 100);
    Runnable putTheLogBack = cluster.log.copy();
    add(first, 20);
    first.stop();
    long held = latest().number();
    putTheLogBack.run();
    start(second);
    add(second, 200);
    second.stop();
    assertThat(latest().oldestKeptNumber()).isGreaterThan(held);

    first.start();

    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("another snapshot of that number");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void aCopyOfTheLogDeletesNothingOnceTheOriginalHasGoneOn(int countInTheCopy) {
    SimulatedBucket bucket = cluster.log.addBucket();
    start(first);
    add(first, 100);
    eventLoop.runFor(5 * SECOND);
    Runnable useTheCopy = cluster.log.copy();
    add(first, 1);
    eventLoop.runFor(2 * SECOND);
    first.stop();
    Set<String> originals = Set.copyOf(bucket.names());
    useTheCopy.run();

    start(second);
    add(second, countInTheCopy);
    purge(second);

    assertThat(bucket.names()).containsAll(originals);
  }

  @Test
  void aCopyOfTheLogWaitsForTheMarkOfAnIdleOriginal() {
    cluster.settings = cluster.settings.with("trimMillis", 5_000);
    SimulatedBucket bucket = cluster.log.addBucket();
    start(first);
    add(first, 100);
    eventLoop.runFor(30 * SECOND);
    first.stop();
    Set<String> originals = Set.copyOf(bucket.names());
    String markOfTheNextPosition =
        BucketNames.prefixOf(0, latest())
            .replace(
                HexFormat.of().toHexDigits(latest().position()),
                HexFormat.of().toHexDigits(latest().position() + 1));
    start(second);
    add(second, 1);
    long number = latest().number() + 2;
    second.process().orElseThrow().post(worker -> worker.purgeBefore(number));
    assertThat(eventLoop.runUntil(() -> latest().oldestBaseNumber() >= number, 60 * SECOND))
        .isTrue();

    eventLoop.runFor(14 * SECOND);
    bucket.put(markOfTheNextPosition, new byte[1]);
    eventLoop.runFor(60 * SECOND);

    assertThat(bucket.names()).containsAll(originals);
    bucket.names().remove(markOfTheNextPosition);
    eventLoop.runFor(60 * SECOND);
    assertThat(bucket.names()).doesNotContainAnyElementsOf(originals);
  }

  @Test
  void whileTheBucketIsDownTheClusterServesAndTheLogKeepsItsDeltas() {
    SimulatedBucket bucket = cluster.log.addBucket();
    start(first);
    add(first, 100);
    bucket.downUntil = Long.MAX_VALUE;
    add(first, 40);
    long oldestKept = latest().oldestKeptNumber();

    add(first, 1_000);
    assertThat(latest().oldestKeptNumber()).isEqualTo(oldestKept);
    bucket.downUntil = 0;
    add(first, 200);

    assertThat(latest().oldestKeptNumber()).isGreaterThan(latest().number() - 20);
    assertThat(notices).doesNotContain(LifecycleEvent.LEFT_GENERATION);
    assertAnEmptyDiskGetsTheSameState();
  }

  @Test
  void aLostBucketIsNeverTakenForAnEmptyOneAndAPurgeReplacesIt() {
    SimulatedBucket bucket = cluster.log.addBucket();
    start(first);
    add(first, 200);
    first.stop();
    bucket.names().clear();

    second.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 60 * SECOND)).isFalse();
    second.stop();
    start(first);
    Snapshot.Base lost = latest().base();
    add(first, 200);
    assertThat(latest().base()).isEqualTo(lost);
    purge(first);

    assertAnEmptyDiskGetsTheSameState();
  }

  @Test
  void aClusterMovesItsStateToANewBucketAndThenNeedsIt() {
    start(first);
    add(first, 300);
    purge(first);
    first.stop();
    long logBytes = cluster.log.keptBytes();
    var _ = cluster.log.addBucket();

    start(first);
    add(first, 200);
    assertThat(cluster.log.keptBytes()).isLessThan(logBytes / 2);
    assertAnEmptyDiskGetsTheSameState();
    second.stop();

    first.isGivenTheBucket = false;
    first.start();
    assertThatThrownBy(() -> eventLoop.runFor(20 * SECOND))
        .isInstanceOf(FatalException.class)
        .hasMessageContaining("--bucket");
  }

  @Test
  void aPurgeWritesTheStateOnceAndLeavesNoEarlierFile() {
    SimulatedBucket bucket = cluster.log.addBucket();
    start(first);
    add(first, 200);
    Set<String> earlier = Set.copyOf(bucket.names());

    purge(first);

    assertThat(notices).containsOnlyOnce(LifecycleEvent.BASE_COMMITTED);
    assertThat(bucket.names()).doesNotContainAnyElementsOf(earlier);
    assertAnEmptyDiskGetsTheSameState();
  }

  @Test
  void anIdleClusterWritesNoLayer() {
    SimulatedBucket bucket = cluster.log.addBucket();
    start(first);
    add(first, 200);
    eventLoop.runFor(10 * SECOND);
    Set<String> files = Set.copyOf(bucket.names());

    eventLoop.runFor(600 * SECOND);

    assertThat(bucket.names()).isEqualTo(files);
  }

  @Test
  void noLayerTakesAwayTheDeltasThatADeployIsStillToSearch() {
    var _ = cluster.log.addBucket();
    start(first);
    add(first, 100);
    DeployRequest deploy = new DeployRequest(SimulatedReleases.codeOf(1));
    first.process().orElseThrow().post(worker -> worker.deploy(deploy, _ -> {}));
    Snapshot reviewed = latest();

    add(first, 160);
    assertThat(notices).doesNotContain(LifecycleEvent.DEPLOYED);
    assertThat(latest().keepsStateOf(reviewed)).isTrue();
    add(first, 600);

    assertThat(notices).contains(LifecycleEvent.DEPLOYED);
    assertThat(latest().keepsStateOf(reviewed)).isFalse();
  }

  private void compareSlowly() {
    cluster.spentMicros += 10 * SECOND;
  }

  private void start(SimulatedMachine machine) {
    cluster.noticeObserver = notices::add;
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 60 * SECOND)).isTrue();
  }

  private void purge(SimulatedMachine machine) {
    long number = latest().number() + 2;
    machine.process().orElseThrow().post(worker -> worker.purgeBefore(number));
    eventLoop.runFor(20 * SECOND);
    assertThat(latest().oldestBaseNumber()).isGreaterThanOrEqualTo(number);
  }

  private void assertAnEmptyDiskGetsTheSameState() {
    eventLoop.runFor(2 * SECOND);
    first.stop();
    start(second);
    assertThat(stateOf(second)).hasSizeGreaterThan(sentCount).isEqualTo(stateOf(first));
  }

  private long mostLogBytesWhileAdding(SimulatedMachine machine, int count) {
    long mostBytes = 0;
    for (int i = 0; i < count; i++) {
      add(machine, 1);
      mostBytes = Math.max(mostBytes, cluster.log.keptBytes());
    }
    return mostBytes;
  }

  private long bytesOfTheNextLayer(SimulatedMachine machine) {
    Layers before = latest().base().layers().orElseThrow();
    for (int i = 0; i < 200 && latest().base().lastNumber() == before.number(); i++) {
      add(machine, 1);
    }
    assertThat(latest().base().layers().orElseThrow().count()).isEqualTo(before.count() + 1);
    return latest().base().layers().orElseThrow().bytes() - before.bytes();
  }

  /** Twenty new keys a second. */
  private void add(SimulatedMachine machine, int count) {
    for (int i = 0; i < count; i++) {
      send(machine, sentCount);
      eventLoop.runFor(SECOND / 20);
    }
  }

  private void send(SimulatedMachine machine, int keyNumber) {
    byte[] key = new byte[KEY_BYTES];
    new SplittableRandom(keyNumber).nextBytes(key);
    byte[] message =
        RelayProgram.message(sentCount % 256, List.of(Base64.getEncoder().encodeToString(key)));
    Submission call = new Submission.Call("call-" + sentCount++, message);
    machine.process().orElseThrow().post(worker -> worker.submit(0, List.of(call), _ -> {}));
  }

  private Snapshot latest() {
    return ControlLogState.read(cluster.log.connect(() -> false, () -> {}))
        .snapshot()
        .orElseThrow();
  }

  private static List<ByteBuffer> stateOf(SimulatedMachine machine) {
    List<ByteBuffer> values = new ArrayList<>();
    machine.disk.scan(0, Partitions.COUNT, change -> values.add(ByteBuffer.wrap(change.value())));
    return values;
  }
}
