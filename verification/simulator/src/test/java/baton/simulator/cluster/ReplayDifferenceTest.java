package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LifecycleEvent;
import baton.steps.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a crash of all workers, every result has something more at its end. */
class ReplayDifferenceTest extends ClusterFixture {
  private String suffix = "";

  @BeforeEach
  void leaveEverythingToReplay() {
    cluster.settings = cluster.settings.with("snapshotMillis", Integer.MAX_VALUE);
    programs.set(
        0,
        new InterceptedProgram(
            programs.getFirst(),
            (runner, method, arguments) -> {
              Object result = method.invoke(runner, arguments);
              return result instanceof Outcome.Committed committed && !suffix.isEmpty()
                  ? new Outcome.Committed(
                      (new String(committed.resultJson(), UTF_8) + suffix).getBytes(UTF_8))
                  : result;
            }));
    form(3);
    serveFor(2 * SECOND);
  }

  @Test
  void otherWordingIsReportedAndTheClusterServes() {
    suffix = ", \"details\":{\"description\": \"other\"}";
    restartAll();
    assertThat(notices).contains(LifecycleEvent.REPLAY_DIFFERED, LifecycleEvent.SERVING);
  }

  @Test
  void anotherResultStopsTheWorkersUntilItIsAccepted() {
    suffix = "0";
    assertThatThrownBy(this::restartAll)
        .isInstanceOf(FatalException.class)
        .hasMessageContainingAll("A reply differs", "in the request")
        .satisfies(
            stop -> {
              String end = stop.getMessage().replaceAll(".*acceptReplayBefore=(\\d+).*", "$1");
              cluster.settings = cluster.settings.with("acceptReplayBefore", Long.parseLong(end));
            });
    assertThat(notices).doesNotContain(LifecycleEvent.REPLAY_DIFFERED);
    restartAll();
    assertThat(notices).contains(LifecycleEvent.REPLAY_DIFFERED, LifecycleEvent.SERVING);
  }
}
