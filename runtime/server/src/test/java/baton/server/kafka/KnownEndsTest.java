package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import org.junit.jupiter.api.Test;

class KnownEndsTest {
  private final KnownEnds ends = new KnownEnds();

  @Test
  void aLeaderThatEndsBeforeAnAcknowledgedRecordHasLostIt() {
    ends.reached(0, 10);
    assertThatThrownBy(() -> ends.confirm(0, () -> 9)).isInstanceOf(FatalException.class);
    assertThatThrownBy(() -> ends.of(1)).hasMessageContaining("lost acknowledged records");
  }

  @Test
  void anAppendThatOvertakesTheAnswerIsNoLoss() {
    ends.confirm(
        0,
        () -> {
          ends.reached(0, 10);
          return 9;
        });
    assertThat(ends.of(0)).isEqualTo(10);
  }
}
