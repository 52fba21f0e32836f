package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.wire.Message;
import baton.engine.cluster.wire.PeerMessage;
import baton.steps.program.Program;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.function.Predicate;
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
    cluster.settings = cluster.settings.with("budgetBytes", 1 << 16).with("snapshotMillis", 2_000);
    form(4);
    eventLoop.runFor(2 * SECOND);
    clients.sendEvenlyOver(5 * SECOND); // Bursts may leave too little after the cut for lanes.
    assertThat(eventLoop.runUntil(() -> oracle.snapshotNumber() > 0, 3 * SECOND)).isTrue();
    cluster.log.takeDown(Streams.CATALOG, 5 * SECOND);
    eventLoop.runFor(4 * SECOND);
    cluster.noticeObserver =
        notice -> {
          if (notice == LifecycleEvent.REPLAYING) {
            cluster.network.loses = losingTheLeadersNextPacket();
            eventLoop.after(200 * MILLI, () -> cluster.network.loses = _ -> false);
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

  /** And whatever would deliver it again. */
  private static Predicate<byte[]> losingTheLeadersNextPacket() {
    boolean[] hasLost = {false};
    return bytes ->
        switch (PeerMessage.CODEC.decode(bytes)) {
          case PeerMessage.Missing _, PeerMessage.Relayed _ -> true;
          case PeerMessage.Numbered(_, int from, _, _, Message.Packet _)
              when from == 0 && !hasLost[0] -> {
            hasLost[0] = true;
            yield true;
          }
          default -> false;
        };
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
