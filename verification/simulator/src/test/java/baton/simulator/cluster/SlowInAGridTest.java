package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** In a grid every change stops all sales, so it must pay. Here 25 requests a second are busy. */
@Tag("campaign")
class SlowInAGridTest {
  private static final int WORKER_COUNT = 26;

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop,
          Settings.DEFAULT.with("busyPerSecond", 5).with("expectedWorkers", WORKER_COUNT),
          new SimulatedReleases(new ArrayList<>(List.of(new RelayProgram(0, 0)))));
  private final List<LifecycleEvent> notices = new ArrayList<>();
  private SimulatedMachine victim;
  private boolean isSending = true;
  private int sentCount;

  @BeforeEach
  void serve() {
    for (int i = 0; i < WORKER_COUNT; i++) {
      cluster.addMachine().start();
    }
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
    victim = machineOf(20);
    keepSending(machineOf(0).process().orElseThrow());
    eventLoop.runFor(5 * SECOND);
    cluster.noticeObserver = notices::add;
  }

  @Test
  void aLittleLatencyCostsAWorkerItsPlaceOnlyOnceThatPays() {
    victim.lagMicros = 10 * MILLI; // Each way.

    eventLoop.runFor(60 * SECOND);
    assertThat(notices).doesNotContain(LifecycleEvent.CLAIM_WON);

    assertThat(eventLoop.runUntil(this::hasDismissed, 60 * SECOND)).isTrue();
  }

  @Test
  void soDoesANoisyNeighbour() {
    victim.makeNoisy(20 * SECOND, new SplittableRandom(1));

    eventLoop.runFor(30 * SECOND);

    assertThat(notices).doesNotContain(LifecycleEvent.CLAIM_WON);
  }

  @Test
  void aWorkerThatIsReallySlowGoesSoonAndReturnsOnceTheClusterIsQuiet() {
    dismissAndHeal();
    assertThat(memberCount()).isEqualTo(WORKER_COUNT - 1);

    isSending = false;
    assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND)).isTrue();
  }

  @Test
  void orWithTheNextChange() {
    dismissAndHeal();
    notices.clear();

    cluster.addMachine().start();

    assertThat(eventLoop.runUntil(() -> memberCount() >= WORKER_COUNT, 30 * SECOND)).isTrue();
    assertThat(memberCount()).isEqualTo(WORKER_COUNT + 1);
    assertThat(notices).containsOnlyOnce(LifecycleEvent.CLAIM_WON);
  }

  @Test
  void aSlowLeaderSoonHandsTheLeadToAWellMemberAndStays() {
    SimulatedMachine leader = machineOf(0);
    leader.lagMicros = 8 * MILLI;
    victim.lagMicros = 8 * MILLI;

    assertThat(eventLoop.runUntil(() -> machineOf(0) != leader, 8 * SECOND)).isTrue();

    eventLoop.runFor(40 * SECOND);
    assertThat(machineOf(0)).isNotIn(leader, victim);
    assertThat(memberCount()).isEqualTo(WORKER_COUNT);
    assertThat(notices).containsOnlyOnce(LifecycleEvent.CLAIM_WON);
  }

  @Test
  void butSlownessThatMovesWithTheLeadMovesItEverMoreRarely() {
    for (int second = 0; second < 80; second++) {
      SimulatedMachine leader = machineOf(0);
      cluster.machines.forEach(each -> each.lagMicros = each == leader ? 8 * MILLI : 0);
      eventLoop.runFor(SECOND);
    }

    assertThat(notices).filteredOn(LifecycleEvent.CLAIM_WON::equals).hasSize(2);
  }

  private void dismissAndHeal() {
    victim.lagMicros = 30 * MILLI;
    assertThat(eventLoop.runUntil(this::hasDismissed, 8 * SECOND)).isTrue();
    victim.lagMicros = 0;
    eventLoop.runFor(45 * SECOND);
  }

  private boolean hasDismissed() {
    return notices.contains(LifecycleEvent.DISMISSED_AS_SLOW);
  }

  private int memberCount() {
    return cluster.processes().stream()
        .mapToInt(each -> each.worker.status().members().size())
        .max()
        .orElseThrow();
  }

  private SimulatedMachine machineOf(int rank) {
    String name =
        cluster.processes().stream()
            .map(each -> each.worker.status().members())
            .filter(members -> !members.isEmpty())
            .findFirst()
            .orElseThrow()
            .get(rank)
            .name();
    return cluster.machines.stream().filter(each -> each.name().equals(name)).findFirst().get();
  }

  private void keepSending(SimulatedProcess entrance) {
    String id = "busy-" + sentCount;
    Submission call = new Submission.Call(id, RelayProgram.message(sentCount++, List.of(id)));
    entrance.post(worker -> worker.submit(0, List.of(call), _ -> {}));
    if (isSending) {
      eventLoop.after(40 * MILLI, () -> keepSending(entrance));
    }
  }
}
