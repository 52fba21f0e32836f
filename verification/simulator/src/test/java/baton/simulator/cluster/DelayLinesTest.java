package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.Streams;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the leader tells an operator about slow batches. */
class DelayLinesTest extends ClusterFixture {
  private final List<String> slowRuns = new ArrayList<>();
  private final List<String> slowCommits = new ArrayList<>();

  @BeforeEach
  void collectLines() {

    cluster.delayObserver =
        (kind, detail) -> {
          if (kind == DelayKind.RUN) {
            slowRuns.add(detail);
          } else if (kind == DelayKind.DURABILITY) {
            slowCommits.add(detail);
          }
        };
    form(3);
  }

  @Test
  void aHealthyClusterReportsNothing() {
    serveFor(10 * SECOND);

    assertThat(slowRuns).isEmpty();
    assertThat(slowCommits).isEmpty();
  }

  @Test
  void aStallOfTheLogGetsOneLineHoweverManyBatchesItDelays() {
    eventLoop.after(SECOND, () -> cluster.log.takeDown(Streams.CONTROL, SECOND));
    serveFor(10 * SECOND);

    assertThat(slowRuns).isEmpty();
    assertThat(slowCommits).hasSize(1);
  }

  @Test
  void aSlowRunNamesItsWorker() {
    SimulatedMachine distant = machineOf(2);
    distant.lagMicros = 300 * MILLI;
    clients.sendOver(SECOND);
    eventLoop.runFor(2 * SECOND);

    assertThat(slowRuns).anyMatch(line -> line.endsWith(", on " + distant.name()));
  }
}
