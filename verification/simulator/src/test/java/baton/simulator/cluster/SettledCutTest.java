package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.wire.PeerMessage;
import baton.steps.program.Program;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker dies after a snapshot has been cut, and before that can be committed. */
class SettledCutTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void theOthersReplayOnlyWhatFollowsTheCut(int victim) {
    form(4);
    holdUpASnapshot();

    machineOf(victim).stop();
    finish();

    assertThat(total("replays_from_a_cut")).isOne();
    assertThat(total("positions_spared")).isPositive();
  }

  @Test
  void aStandbyThatLacksItsCopyMakesAllReplayFromTheSnapshot() {
    form(4);
    cluster.network.loses =
        message -> PeerMessage.CODEC.holds(message, PeerMessage.StandbyDelta.class);
    holdUpASnapshot();

    machineOf(2).stop();
    finish();

    assertThat(total("replays_from_a_cut")).isZero();
    assertThat(total("positions_replayed")).isPositive();
  }

  @Test
  void soDoesAClusterOfAnEarlierVersion() {
    SimulatedMachine older = cluster.addMachine();
    older.newestVersion = ClusterVersion.V0_3_1;
    older.start();
    form(3);
    holdUpASnapshot();

    machineOf(2).stop();
    finish();

    assertThat(total("replays_from_a_cut")).isZero();
    assertThat(total("positions_replayed")).isPositive();
  }

  @Test
  void anOwnerServesNoLaneBeforeItHasHeardWhereTheReplayStarts() {
    cluster.settings = cluster.settings.with("budgetBytes", 1 << 16);
    form(4);
    holdUpASnapshot();
    SimulatedMachine leader = machineOf(0);
    SimulatedMachine owner = machineOf(1);
    cluster.noticeObserver =
        notice -> {
          if (notice == LifecycleEvent.REPLAYING) {
            cluster.network.cut(
                leader, owner, 15 * MILLI + 4 * cluster.network.maxDelayMicros, /* holds= */ true);
          }
        };

    machineOf(3).stop();
    finish();

    assertThat(total("replays_from_a_cut")).isOne();
    assertThat(total("stretches_replayed_side_by_side")).isOne();
  }

  /** No replay encodes it again, so only the copy of the victim's delta can tell. */
  @Test
  void aKindThatOnlyTheVictimHasStoredReachesTheNextSnapshot() {
    form(3);
    BitSet kinds = new BitSet();
    Program plain = programs.getFirst();
    programs.set(
        0,
        (Program)
            Proxy.newProxyInstance(
                Program.class.getClassLoader(),
                new Class<?>[] {Program.class},
                (_, method, arguments) ->
                    method.getName().equals("storedKinds")
                        ? kinds.clone()
                        : method.invoke(plain, arguments)));
    SimulatedMachine victim = cluster.addMachine();
    victim.start();
    assertThat(eventLoop.runUntil(() -> memberNames().size() == 4, 10 * SECOND)).isTrue();
    eventLoop.runFor(3 * SECOND);
    serveUntilASnapshot();
    kinds.set(7);
    holdUpTheNext();

    victim.stop();
    finish();

    assertThat(total("replays_from_a_cut")).isOne();
    ControlLogState logged = ControlLogState.read(cluster.log.connect(() -> false, () -> {}));
    assertThat(logged.snapshot().orElseThrow().storedKinds().toBitSet()).isEqualTo(kinds);
  }

  private void holdUpASnapshot() {
    serveUntilASnapshot();
    holdUpTheNext();
  }

  private void serveUntilASnapshot() {
    clients.sendOver(5 * SECOND);
    assertThat(eventLoop.runUntil(() -> oracle.snapshotNumber() > 1, 3 * SECOND)).isTrue();
  }

  private void holdUpTheNext() {
    cluster.log.takeDown(Streams.CATALOG, 3 * SECOND);
    eventLoop.runFor(2 * SECOND);
  }

  private void finish() {
    eventLoop.runFor(10 * SECOND);
    clients.repeatAll();
    assertThat(
            eventLoop.runUntil(
                () -> clients.openCount() == 0 && oracle.isAllInSnapshot() && cluster.staysIdle(),
                LONG_FAULT))
        .isTrue();
    DiskAudit.checkDisks(cluster, oracle);
  }
}
