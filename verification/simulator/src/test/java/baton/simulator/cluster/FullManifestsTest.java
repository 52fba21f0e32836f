package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FullManifestsTest extends ClusterFixture {
  @Test
  void inputThatOverflowsItsManifestIsAnsweredAndReplayed() {
    cluster.settings =
        cluster.settings.with("maxManifestInputBytes", 200).with("snapshotMillis", 60_000);

    form(3);
    cluster.appendMicros = SECOND;
    clients.sendOver(SECOND);
    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 10 * SECOND)).isTrue();
    assertThat(total("overflowed_input_bytes") > 0)
        .as(
            "%d bytes were inline, and %d not",
            total("inline_input_bytes"), total("appended_input_bytes"))
        .isEqualTo(inlinesBatches);

    cluster.appendMicros = 0;
    restartAll();
    clients.repeatAll();

    assertThat(eventLoop.runUntil(() -> clients.openCount() == 0, 10 * SECOND)).isTrue();
    assertThat(total("positions_replayed")).isPositive();
  }
}
