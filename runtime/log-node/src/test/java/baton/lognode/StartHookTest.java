package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.internals.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How {@link TruncationGuard} is installed, on Kafka's own metrics. */
class StartHookTest {
  private final Metrics metrics = new Metrics();
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void noteHalts() {
    Exit.setHaltProcedure((status, _) -> events.add("halt " + status));
  }

  @AfterEach
  void close() {
    Exit.resetHaltProcedure();
    metrics.close();
  }

  @Test
  void theStepIsTakenOnceAndAsSoonAsItCanBe() {
    start("replicas", () -> events.add("guard"));
    assertThat(events).containsExactly("logs", "replicas", "guard", "register");
  }

  @Test
  void aNodeWhoseGuardFailsHaltsBeforeItRegisters() {
    start(
        "replicas",
        () -> {
          throw new NoSuchFieldException("replicaFetcherManager");
        });
    assertThat(events).startsWith("logs", "replicas", "halt 1");
  }

  @Test
  void aNodeThatHasStartedWithoutItsGuardHalts() {
    start("never", () -> events.add("guard"));
    assertThat(events).containsExactly("logs", "replicas", "register", "halt 1");
  }

  private void start(String awaitedPart, Watches.Work step) {
    Runnable start =
        () -> {
          for (String part : List.of("logs", "replicas", "register")) {
            events.add(part);
            metrics.addMetric(metrics.metricName(part, "broker"), (_, _) -> 0.0);
          }
        };
    new StartHook(() -> events.contains(awaitedPart), step).during(start, metrics);
  }
}
