package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BasesTest {
  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedWorkload workload = new Relays(1, 0);

  @Test
  void noBaseIsWrittenUntilItWouldBeFarSmallerThanWhatItReplaces() {
    Settings settings =
        Settings.DEFAULT
            .with("expectedWorkers", 3)
            .with("snapshotMillis", 100)
            .with("minBytesBetweenBases", 4_096);
    SimulatedCluster cluster =
        new SimulatedCluster(eventLoop, settings, new SimulatedReleases(workload.releases()));
    for (int i = 0; i < settings.membership().expectedWorkers(); i++) {
      cluster.addMachine().start();
    }
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    Log log = cluster.log.connect(() -> false, () -> {});
    long baseBefore = ControlLogState.read(log).snapshot().orElseThrow().base().number();

    // Only its owner counts this key, whichever worker that is.
    byte[] key = new StateKey("Large", "state").encode(Partitioner.UNKEYED);
    cluster.machines.forEach(it -> it.disk.write(List.of(new Change(key, new byte[1 << 20]))));
    send(cluster, workload.calls().subList(0, 10));
    Snapshot large = ControlLogState.read(log).snapshot().orElseThrow();
    assertThat(large.bytesSinceBase())
        .isGreaterThan(
            Math.max(settings.snapshots().minBytesBetweenBases(), 2 * large.base().bytes()));
    assertThat(large.base().number()).isEqualTo(baseBefore);

    cluster.machines.forEach(it -> it.disk.write(List.of(new Change(key, null))));
    send(cluster, workload.calls().subList(10, 13));
    assertThat(ControlLogState.read(log).snapshot().orElseThrow().base().number())
        .isGreaterThan(large.number());
  }

  @Test
  void aBaseIsWrittenInAppendsThatASlowLogCanTake() {
    Settings settings = Settings.DEFAULT.with("expectedWorkers", 1);
    SimulatedCluster cluster =
        new SimulatedCluster(eventLoop, settings, new SimulatedReleases(workload.releases()));
    SimulatedMachine machine = cluster.addMachine();
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    send(cluster, workload.calls().subList(0, 1));
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 100; i++) {
      byte[] value = new byte[100_000];
      random.nextBytes(value);
      machine.disk.write(
          List.of(new Change(new StateKey("Large", "k" + i).encode(Partitioner.UNKEYED), value)));
    }
    List<LifecycleEvent> notices = new ArrayList<>();
    cluster.noticeObserver = notices::add;
    cluster.log.maxAppendBytes = 1 << 20;

    machine.process().orElseThrow().post(worker -> worker.purgeBefore(1));
    eventLoop.runFor(60 * SECOND);

    assertThat(notices)
        .contains(LifecycleEvent.BASE_COMMITTED)
        .doesNotContain(LifecycleEvent.LEFT_GENERATION);
  }

  /** The keys do not compress, and are nearly all of the state. */
  @ParameterizedTest
  @CsvSource({"1000000, 2, false", "200, 8, false", "200, 8, true"})
  void theLogStaysWithinAMultipleOfTheState(int keyCount, int maxRatio, boolean hasACutReplica) {
    Settings settings =
        Settings.DEFAULT.with("minBytesBetweenBases", 4_096).with("trimMillis", 100);
    SimulatedCluster cluster =
        new SimulatedCluster(
            eventLoop, settings, new SimulatedReleases(List.of(new RelayProgram(0, 0))));
    SimulatedMachine machine = cluster.addMachine();
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    BitSet all = new BitSet();
    all.set(0, Partitions.COUNT);
    cluster.log.confirmsNoTrim = stream -> hasACutReplica && stream == Streams.CONTROL;

    for (int i = 0; i < 3_000; i++) {
      post(machine, i, i % keyCount);
      if (i >= 500 && i % 10 == 0) {
        assertThat(cluster.log.keptBytes()).isLessThan(maxRatio * machine.disk.lastingBytes(all));
      }
    }
  }

  /** A base takes three seconds, and a generation little more than one. */
  @Test
  void theLogIsTrimmedThoughEachBaseIsInterrupted() {
    Settings settings =
        Settings.DEFAULT
            .with("minBytesBetweenBases", 4_096)
            .with("trimMillis", 100)
            .with("maxUncutBytes", 64 << 10)
            .with("baseBytesPerSecond", 64 << 10);
    SimulatedCluster cluster =
        new SimulatedCluster(
            eventLoop, settings, new SimulatedReleases(List.of(new RelayProgram(0, 0))));
    SimulatedMachine machine = cluster.addMachine();
    int sentCount = 0;
    for (long peakBytes = 0; cluster.log.keptBytes() > peakBytes - 200_000; machine.stop()) {
      assertThat(sentCount).as("requests before the log drops a state's worth").isLessThan(3_600);
      peakBytes = Math.max(peakBytes, cluster.log.keptBytes());
      machine.start();
      assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
      for (int end = sentCount + 24; sentCount < end; sentCount++) {
        post(machine, sentCount, sentCount % 200);
      }
    }
    Snapshot last =
        ControlLogState.read(cluster.log.connect(() -> false, () -> {})).snapshot().orElseThrow();
    assertThat(last.base().number()).isPositive();

    SimulatedMachine empty = cluster.addMachine();
    // It starts alone on an empty disk, and would first wait for a witness.
    empty.settings = () -> settings.with("coldStartMillis", 0);
    for (SimulatedMachine each : List.of(machine, empty)) {
      each.start();
      assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
      eventLoop.runFor(2 * SECOND);
      each.stop();
    }
    assertThat(stateOf(empty)).hasSizeGreaterThan(1_000).isEqualTo(stateOf(machine));
  }

  private static List<ByteBuffer> stateOf(SimulatedMachine machine) {
    List<ByteBuffer> values = new ArrayList<>();
    machine.disk.scan(0, Partitions.COUNT, change -> values.add(ByteBuffer.wrap(change.value())));
    return values;
  }

  private void post(SimulatedMachine machine, int number, int keyNumber) {
    byte[] key = new byte[750];
    new SplittableRandom(keyNumber).nextBytes(key);
    byte[] message = RelayProgram.message(number, List.of(Base64.getEncoder().encodeToString(key)));
    Submission call = new Submission.Call("call-" + number, message);
    machine.process().orElseThrow().post(worker -> worker.submit(0, List.of(call), _ -> {}));
    eventLoop.runFor(SECOND / 20);
  }

  /** Each gets a snapshot of its own. */
  private void send(SimulatedCluster cluster, List<Submission.Call> calls) {
    for (Submission.Call call : calls) {
      cluster
          .anyMachine()
          .process()
          .orElseThrow()
          .post(worker -> worker.submit(0, List.of(call), _ -> {}));
      eventLoop.runFor(SECOND);
    }
  }
}
