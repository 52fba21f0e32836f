package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LostRecords;
import java.util.ArrayList;
import java.util.List;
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
  void theListenerHearsOfALossOnceAndBeforeAnyCallFails() {
    List<LostRecords> heard = new ArrayList<>();
    ends.onLoss(
        lost -> {
          assertThat(ends.isReportingLoss()).isTrue();
          heard.add(lost);
        });
    assertThatThrownBy(() -> ends.requireNoLoss(9, 10, 7)).isInstanceOf(FatalException.class);
    assertThatThrownBy(() -> ends.requireNoLoss(0, 5, 5)).hasMessageContaining("stream 9");
    assertThat(heard).containsExactly(new LostRecords(9, 10));
    assertThat(ends.isReportingLoss()).isFalse();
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
