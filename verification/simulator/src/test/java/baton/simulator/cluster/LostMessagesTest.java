package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.wire.PeerMessage;
import org.junit.jupiter.api.Test;

class LostMessagesTest extends ClusterFixture {
  @Test
  void theyAreSentAgainAndEndNoGeneration() {
    form(4);
    long generation = oracle.generation();

    cluster.network.loses =
        message ->
            PeerMessage.CODEC.holds(message, PeerMessage.Numbered.class) && eventLoop.chance(0.01);
    serveFor(6 * SECOND);

    assertThat(total("messages_sent_again")).isPositive();
    assertThat(oracle.generation()).isEqualTo(generation);
  }

  @Test
  void aGapThatStaysOpenEndsTheGeneration() {
    form(4);
    loseOne();
    cluster.network.loses =
        cluster.network.loses.or(
            message ->
                PeerMessage.CODEC.holds(message, PeerMessage.Missing.class)
                    || PeerMessage.CODEC.holds(message, PeerMessage.Relayed.class));

    serveFor(6 * SECOND);

    assertThat(count(LifecycleEvent.CLAIM_WON)).isOne();
  }

  @Test
  void soDoesOneThatTheSenderHasNotKept() {
    cluster.settings = cluster.settings.with("maxUnconfirmedBytes", 0);
    form(4);
    loseOne();

    serveFor(6 * SECOND);

    assertThat(count(LifecycleEvent.CLAIM_WON)).isOne();
  }

  @Test
  void nobodyAsksAWorkerOfAnEarlierVersion() {
    SimulatedMachine older = cluster.addMachine();
    older.newestVersion = ClusterVersion.V0_3_1;
    older.start();
    form(3);
    loseOne();

    serveFor(6 * SECOND);

    assertThat(count(LifecycleEvent.LINK_BROKEN)).isPositive();
    assertThat(total("messages_sent_again")).isZero();
  }

  private void loseOne() {
    int[] countdown = {100};
    cluster.network.loses =
        message ->
            PeerMessage.CODEC.holds(message, PeerMessage.Numbered.class) && --countdown[0] == 0;
  }
}
