package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class KafkaSettingsTest {
  /** On real nodes, an append that waits for one replica is lost only if a kill comes in time. */
  @Test
  void anAppendWaitsForEveryReplicaInSyncWhateverTheOverridesSay() {
    Properties overrides = new Properties();
    overrides.setProperty("acks", "1");
    overrides.setProperty("max.in.flight.requests.per.connection", "5");
    KafkaSettings settings = new KafkaSettings("localhost:9092", "baton", overrides);
    for (ProducerProfile profile : List.of(ProducerProfile.URGENT, ProducerProfile.BULK)) {
      assertThat(settings.forProducer(profile))
          .containsEntry("acks", "all")
          .containsEntry("max.in.flight.requests.per.connection", 1);
    }
  }
}
