package baton.conformance.schedule;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.cluster.settings.Settings;
import baton.simulator.cluster.FleetSimulation;
import baton.testkit.Call;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A frozen worker that long timeouts keep in the cluster, in simulated time. */
@Tag("campaign")
class FrozenWorkerTest {
  private static final PlainAndCompiled DEPOTS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Depot extends Entity {
                private int count;
                Depot(String key) { super(key); }
                @Workflow public static void open(int n) { new Depot("d" + n); }
                @Workflow public static int carry(int n) { return ++get(Depot.class, "d" + n).count; }
              }
              """));
  private static final int CALL_COUNT = 10_000;
  private static final long FREEZE_MICROS = 11 * SECOND;

  /** A call needs the workers of its client, its ID and its depot, so about half need no other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsThatNeedItDoNotKeepOutTheOthers(boolean isKilled) {
    Settings settings = Settings.DEFAULT;
    for (String timeout : List.of("maxQueue", "queueTimeout", "silence", "slowness", "stuck")) {
      settings = settings.with(timeout + "Millis", 30_000);
    }
    FleetSimulation fleet = new FleetSimulation(1, DEPOTS.program(), settings, 5, MILLI);
    run(fleet, "open");
    fleet.freeze(1, 0, FREEZE_MICROS);
    if (isKilled) {
      fleet.kill(1, FREEZE_MICROS - MILLI);
    }

    FleetSimulation.Measured run = run(fleet, "carry");

    assertThat(run.replies()).allMatch(reply -> new String(reply.body(), UTF_8).equals("1"));
    assertThat(
            LongStream.of(run.answeredMicros())
                .skip(CALL_COUNT / 2)
                .filter(at -> at < FREEZE_MICROS)
                .count())
        .as("answers to the second half of the calls during the freeze")
        .isGreaterThan(CALL_COUNT / 2 / 3);
  }

  private static FleetSimulation.Measured run(FleetSimulation fleet, String workflow) {
    List<Submission.Call> calls =
        IntStream.range(0, CALL_COUNT)
            .mapToObj(n -> DEPOTS.submission(workflow + n, Call.of("Depot", workflow, n)))
            .toList();
    return fleet.run(calls, 1_000, 1);
  }
}
