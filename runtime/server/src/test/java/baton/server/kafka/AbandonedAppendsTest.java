package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.LogUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AbandonedAppendsTest {
  @Test
  @Tag("processes")
  @Timeout(120)
  void theConnectionIsResetSoThatNothingArrivesLater() throws Exception {
    AtomicBoolean hasArrived = new AtomicBoolean();
    try (FakeBroker broker =
            new FakeBroker(
                ApiKeys.PRODUCE,
                () -> {
                  hasArrived.set(true);
                  return null;
                });
        var appender = new KafkaAppender(broker.settings(), ProducerProfile.URGENT, () -> {})) {
      while (!hasArrived.get()) {
        assertThatThrownBy(() -> appender.append(0, List.of(new byte[1])))
            .isInstanceOf(LogUnavailable.class);
      }

      assertThat(broker.firstReset).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void appendsThatNeverArriveAtALogThatAnswersGetMoreTime() {
    Patience patience = new Patience();
    patience.failed(0, 7);
    patience.failed(0, 7);
    assertThat(patience.isNeeded()).isFalse();

    patience.failed(0, 7);
    assertThat(patience.isNeeded()).isTrue();
  }
}
