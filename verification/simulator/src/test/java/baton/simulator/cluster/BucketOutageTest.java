package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.BucketUnavailable;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.ReadBack;
import baton.engine.cluster.storage.StateIndexes;
import baton.engine.cluster.storage.Witness;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket fails for longer than anybody should wait. */
class BucketOutageTest extends BucketFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWorkerLeavesThoughTheOthersHaveOldCopiesOfItsPartitions(int leaver) {
    leaveOldCopiesAndLoseTheBucket();
    SimulatedMachine machine = cluster.machines.get(leaver);

    machine.process().orElseThrow().post(worker -> worker.leave(() -> {}));
    eventLoop.runFor(15 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.CUT_OFF_FROM_LOG);
    SimulatedMachine other = machine == first ? second : first;
    assertThat(other.process().orElseThrow().worker.status().members()).hasSize(2);
    add(other, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void partitionsGoToTheCurrentCopiesOfWorkersThatReturn(int survivor) {
    leaveOldCopiesAndLoseTheBucket();
    List<SimulatedMachine> killed =
        cluster.machines.stream().filter(machine -> machine.number != survivor).toList();

    killed.forEach(SimulatedMachine::stop);
    eventLoop.runFor(3 * SECOND);
    start(killed.toArray(SimulatedMachine[]::new));

    add(first, 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "lost", "damaged"})
  void noStoreIsReplaceableUntilEveryFileHasBeenReadBack(String fault) {
    start(first);
    add(first, 200);
    first.stop();
    Log log = log();
    String name = StateIndexes.partsOf(log, latest()).getFirst().blobRef().file();
    int length = log.bucket().orElseThrow().sizes(name).get(name).intValue();
    byte[] bytes = log.bucket().orElseThrow().read(name, 0, length);
    switch (fault) {
      case "down" -> bucket.downUntil = Long.MAX_VALUE;
      case "lost" -> bucket.names().remove(name);
      default -> bucket.put(name, new byte[length]);
    }
    ReadBack readBack = new ReadBack(log);

    assertThatThrownBy(() -> Witness.requireReplaceable(first.disk, log, readBack, first.name()))
        .isInstanceOf(BucketUnavailable.class);

    bucket.downUntil = 0;
    bucket.put(name, bytes);
    Witness.requireReplaceable(first.disk, log, readBack, first.name());
  }

  @Test
  void whatWasSetAsideIsKeptUntilItsReplacementHasBeenReadBack() {
    start(first);
    add(first, 200);
    first.stop();
    var _ = first.disk.setAside(latest().clusterId(), new byte[0]);
    bucket.downUntil = Long.MAX_VALUE;

    start(first);
    eventLoop.runFor(30 * SECOND);
    assertThat(first.disk.setAside).isNotEmpty();

    bucket.downUntil = 0;
    eventLoop.runFor(30 * SECOND);
    assertThat(first.disk.setAside).isEmpty();
  }

  @Test
  void aWorkerThatWasAwayForSomeLayersJoins() {
    keepAwayForSomeLayers(third);
    bucket.downUntil = Long.MAX_VALUE;

    start(third);

    add(third, 20);
  }

  @Test
  void suchADiskIsComparedBeforeAnythingIsBuiltOnIt() {
    third.disk.extraLastingBytes = first.disk.extraLastingBytes = 1L << 40;
    start(third);
    add(third, 20);
    long number = latest().number();
    // The log loses a snapshot, but none of its requests, so the disk's epoch is still in it.
    Runnable[] putTheLogBack = new Runnable[1];
    cluster.log.stateObserver = () -> putTheLogBack[0] = cluster.log.copy();
    add(third, 1);
    eventLoop.runFor(SECOND);
    cluster.log.stateObserver = () -> {};
    third.stop();
    putTheLogBack[0].run();
    assertThat(latest().number()).isEqualTo(number);
    start(first);
    add(first, 300);
    first.stop();
    bucket.downUntil = eventLoop.now() + 4 * SECOND;

    third.start();

    assertThatThrownBy(() -> eventLoop.runFor(30 * SECOND))
        .hasMessageContaining("another snapshot of that number");
  }

  private void keepAwayForSomeLayers(SimulatedMachine machine) {
    cluster.machines.forEach(each -> each.disk.extraLastingBytes = 1L << 40);
    start(first, second, third);
    add(first, 20);
    machine.stop();
    eventLoop.runFor(5 * SECOND);
    long number = latest().number();
    add(first, 300);
    assertThat(latest().spare().lastNumber()).isGreaterThan(number);
  }

  /** While the third is away the others take its partitions, and they keep those copies. */
  private void leaveOldCopiesAndLoseTheBucket() {
    // The state then seems so large that no base is due, and that layers look cheaper than a fill.
    cluster.machines.forEach(machine -> machine.disk.extraLastingBytes = 1L << 40);
    start(first, second, third);
    add(first, 20);
    third.stop();
    eventLoop.runFor(5 * SECOND);
    add(first, 100);
    start(third);
    eventLoop.runFor(5 * SECOND);
    long number = latest().number();
    add(first, 300);
    assertThat(latest().spare().lastNumber()).isGreaterThan(number);
    bucket.downUntil = Long.MAX_VALUE;
    add(first, 20);
    notices.clear();
  }
}
