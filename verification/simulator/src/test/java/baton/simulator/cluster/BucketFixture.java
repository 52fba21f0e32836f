package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** A cluster with a bucket. Each request stores a new key that does not compress. */
abstract class BucketFixture {
  private static final int KEY_BYTES = 3_000;

  final EventLoop eventLoop = new EventLoop(1, null);
  final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT
              .with("minBytesBetweenBases", 100_000)
              .with("layerMillis", 2_000)
              .with("trimMillis", 100)
              .with("coldStartMillis", 0),
          new SimulatedReleases(List.of(new RelayProgram(0, 0)), () -> {}));
  SimulatedBucket bucket = cluster.log.addBucket();
  final SimulatedMachine first = cluster.addMachine();
  final SimulatedMachine second = cluster.addMachine();
  final SimulatedMachine third = cluster.addMachine();
  final List<LifecycleEvent> notices = new ArrayList<>();
  private int sentCount;

  void start(SimulatedMachine... machines) {
    cluster.noticeObserver = notices::add;
    List.of(machines).forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).as("all serve").isTrue();
  }

  /** Twenty new keys a second, and waits until a snapshot has them all. */
  void add(SimulatedMachine machine, int count) {
    long endPosition = latest().position() + count;
    for (int i = 0; i < count; i++) {
      byte[] key = new byte[KEY_BYTES];
      new SplittableRandom(sentCount).nextBytes(key);
      byte[] message =
          RelayProgram.message(sentCount % 256, List.of(Base64.getEncoder().encodeToString(key)));
      Submission call = new Submission.Call("call-" + sentCount++, message);
      machine.process().orElseThrow().post(worker -> worker.submit(0, List.of(call), _ -> {}));
      eventLoop.runFor(SECOND / 20);
    }
    for (int i = 0; i < 50 && latest().position() < endPosition; i++) {
      eventLoop.runFor(SECOND / 10);
    }
    assertThat(latest().position()).as("requests go on").isGreaterThanOrEqualTo(endPosition);
  }

  /** Returns whether the log has given up all earlier bases. */
  boolean purge(SimulatedMachine machine) {
    long number = latest().number() + 2;
    machine.process().orElseThrow().post(worker -> worker.purgeBefore(number));
    eventLoop.runFor(20 * SECOND);
    return latest().oldestBaseNumber() >= number;
  }

  Snapshot latest() {
    return ControlLogState.read(log()).snapshot().orElseThrow();
  }

  Log log() {
    return cluster.log.connect(
        () -> false, Optional.of(bucket.connect(() -> false, () -> {})), () -> {});
  }
}
