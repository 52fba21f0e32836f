package baton.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InFlightCallTest {
  @Test
  void aRefusalIsReportedAlthoughTheLastAttemptHadNoResponse() {
    var call = new InFlightCall(new RequestId("r"), new byte[0], Map.of(), Duration.ofMillis(500));

    long waitMillis = call.refused("deploy first");
    while (waitMillis >= 0) {
      waitMillis = call.failed("timed out", true);
    }

    assertThatThrownBy(call.answer::join)
        .hasCauseInstanceOf(InDoubt.class)
        .hasMessageContaining("deploy first");
  }
}
