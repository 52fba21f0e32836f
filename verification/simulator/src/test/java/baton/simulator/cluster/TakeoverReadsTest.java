package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * What a change of leader may read: three tails, and a constant for each worker. Here one tail
 * takes a log node a second to send, so one for each worker would take most of a minute.
 */
@Tag("campaign")
class TakeoverReadsTest {
  private static final int WORKER_COUNT = 40;
  private static final int CALL_COUNT = 1_000;
  private static final int BYTES_FOR_EACH_WORKER = 40_000;

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT.with("expectedWorkers", WORKER_COUNT).with("snapshotMillis", 600_000),
          new SimulatedReleases(new ArrayList<>(List.of(new RelayProgram(0, 0)))));
  private final List<LifecycleEvent> notices = new ArrayList<>();
  private long tailBytes;
  private long sentBefore;

  @BeforeEach
  void makeALongTail() {
    for (int i = 0; i < WORKER_COUNT; i++) {
      cluster.addMachine().start();
    }
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < CALL_COUNT; i++) {
      String key =
          random.ints(4_000, '0', 'z').mapToObj(Character::toString).collect(Collectors.joining());
      submit(new Submission.Call("r" + i, RelayProgram.message(i, List.of(key))));
      eventLoop.runFor(3 * MILLI);
    }
    eventLoop.runFor(SECOND);
    for (int offset = 0; offset < cluster.log.recordCount(Streams.CONTROL); offset++) {
      tailBytes += cluster.log.archived(Streams.CONTROL, offset).length;
    }
    assertThat(tailBytes).isGreaterThan(2L * WORKER_COUNT * BYTES_FOR_EACH_WORKER);
    cluster.log.links.bytesPerSecond = tailBytes;
    sentBefore = cluster.log.links.sentBytes();
    cluster.noticeObserver = notices::add;
  }

  @Test
  void aKilledLeaderCostsOneReadOfTheTail() {
    member(0).stop();

    requireRecovery(WORKER_COUNT - 1, 3 * SECOND);
    assertThat(notices).doesNotContain(LifecycleEvent.LEFT_GENERATION);
  }

  @Test
  void soDoesOneWhoseSuccessorDiesWithIt() {
    List.of(member(0), member(1)).forEach(SimulatedMachine::stop);

    requireRecovery(WORKER_COUNT - 2, 4 * SECOND);
  }

  @Test
  void nobodyGivesUpOnAReadThatAdvances() {
    cluster.log.links.bytesPerSecond = tailBytes / 15.0;
    member(0).stop();

    requireRecovery(WORKER_COUNT - 1, 25 * SECOND);
    assertThat(notices).containsOnlyOnce(LifecycleEvent.CLAIM_WON);
    assertThat(notices).doesNotContain(LifecycleEvent.LEFT_GENERATION);
  }

  @Test
  void aLogThatWasAwayForLongIsNotReadByAllAtItsReturn() {
    cluster.log.takeDown(Streams.CONTROL, 15 * SECOND);
    eventLoop.runFor(15 * SECOND);
    assertThat(notices.stream().filter(LifecycleEvent.LEFT_GENERATION::equals))
        .hasSize(WORKER_COUNT);

    requireRecovery(WORKER_COUNT, 8 * SECOND);
  }

  @Test
  void norByAllWhenTheyStartAgain() {
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.machines.forEach(SimulatedMachine::start);

    requireRecovery(WORKER_COUNT, 8 * SECOND);
  }

  @Test
  void workersThatAreCutOffFromTheLeaderReadNoTail() {
    List<SimulatedMachine> few = List.of(member(37), member(38), member(39));
    for (SimulatedMachine cutOff : few) {
      for (SimulatedMachine other : cluster.machines) {
        if (!few.contains(other)) {
          cluster.network.cut(cutOff, other, 60 * SECOND, true);
          cluster.network.cut(other, cutOff, 60 * SECOND, true);
        }
      }
    }
    requireRecovery(WORKER_COUNT - few.size(), 10 * SECOND);
    eventLoop.runFor(10 * SECOND);
    sentBefore = cluster.log.links.sentBytes();

    eventLoop.runFor(20 * SECOND);

    assertThat(cluster.log.links.sentBytes() - sentBefore).isLessThan(tailBytes / 10);
  }

  private void requireRecovery(int servingCount, long micros) {
    boolean hasRecovered =
        eventLoop.runUntil(
            () -> notices.stream().filter(LifecycleEvent.SERVING::equals).count() >= servingCount,
            micros);
    assertThat(cluster.log.links.sentBytes() - sentBefore)
        .isLessThan(3 * tailBytes + WORKER_COUNT * BYTES_FOR_EACH_WORKER);
    assertThat(hasRecovered).isTrue();
  }

  private SimulatedMachine member(int rank) {
    String name = cluster.processes().getFirst().worker.status().members().get(rank).name();
    return cluster.machines.stream().filter(each -> each.name().equals(name)).findFirst().get();
  }

  private void submit(Submission call) {
    cluster.processes().getFirst().post(worker -> worker.submit(0, List.of(call), _ -> {}));
  }
}
