package baton.server.spans;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TraceContextsTest {
  private static final List<Member> MEMBERS =
      List.of(new Member("a", "a", "", 0), new Member("b", "b", "", 0));
  private static final Map<String, String> FIRST = Map.of("traceparent", "1", "tracestate", "k=v");

  private final TraceContexts owner =
      new TraceContexts(MEMBERS.get(1), () -> MEMBERS, (_, _) -> {});
  private final TraceContexts origin =
      new TraceContexts(MEMBERS.get(0), () -> MEMBERS, (_, frame) -> owner.receive(frame));

  @Test
  void anotherWorkerGetsTheContextOfTheFirstRunEvenIfItAskedBefore() {
    var awaited = CompletableFuture.supplyAsync(() -> owner.await(7, Duration.ofMinutes(1)));
    origin.share(6, Map.of("traceparent", "another request"));
    origin.share(7, FIRST);
    origin.share(7, Map.of("traceparent", "a retry"));
    assertThat(awaited.join()).isEqualTo(FIRST);
    assertThat(owner.await(7, Duration.ZERO)).isEqualTo(FIRST);
  }

  @Test
  void forgetsTheOldest() {
    for (int position = 0; position <= TraceContexts.MOST_KEPT; position++) {
      origin.share(position, FIRST);
    }
    assertThat(owner.await(0, Duration.ofMillis(1))).isEmpty();
    assertThat(owner.await(1, Duration.ZERO)).isEqualTo(FIRST);
  }
}
