package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderlessStreamsTest {
  private static final long LONG_MILLIS = LeaderlessStreams.TOLERATED_MILLIS;

  private final LeaderlessStreams streams = new LeaderlessStreams();

  @Test
  void appendsWaitFromWhenAnElectionIsOverdueUntilItIsMade() {
    streams.heard(ledBy(-1), 0);
    assertThatCode(streams::requireNone).doesNotThrowAnyException();

    streams.heard(ledBy(-1), LONG_MILLIS);
    streams.heard(List.of(), 2 * LONG_MILLIS);
    assertThatThrownBy(streams::requireNone).hasMessageContaining("streams [9] have no leader");

    streams.heard(ledBy(1), 3 * LONG_MILLIS);
    streams.heard(ledBy(-1), 4 * LONG_MILLIS);
    assertThatCode(streams::requireNone).doesNotThrowAnyException();
  }

  private static List<Replicas> ledBy(int leader) {
    return List.of(new Replicas(9, leader, List.of(0, 1, 2), List.of()));
  }
}
