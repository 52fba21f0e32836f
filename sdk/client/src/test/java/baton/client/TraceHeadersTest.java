package baton.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TraceHeadersTest {
  private static final String SPAN = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-";

  @Test
  void sendsOnlyASampledContextAndNothingThatHttpWouldRefuse() {
    assertThat(
            of(Map.of("Traceparent", SPAN + "03", "tracestate", "k=v", "baggage", "x=y"))
                .current(0))
        .isEqualTo(Map.of("traceparent", SPAN + "03", "tracestate", "k=v"));
    assertThat(of(Map.of("traceparent", SPAN + "01", "tracestate", "k\nv")).current(0))
        .containsOnlyKeys("traceparent");
    assertThat(of(Map.of("traceparent", SPAN + "02")).current(0)).isEmpty();
    assertThat(of(Map.of("traceparent", "nonsense")).current(0)).isEmpty();
  }

  @Test
  void tracesOnlySoManyCallsInASecond() {
    TraceHeaders headers = of(Map.of("traceparent", SPAN + "01"));
    for (int i = 0; i < TraceHeaders.MAX_CALLS_A_SECOND; i++) {
      assertThat(headers.current(i)).isNotEmpty();
    }
    assertThat(headers.current(999_999_999)).isEmpty();
    assertThat(headers.current(1_000_000_000)).isNotEmpty();
  }

  private static TraceHeaders of(Map<String, String> given) {
    return new TraceHeaders(given::forEach);
  }
}
