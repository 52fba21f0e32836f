package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.compiler.application.ApplicationReader;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.InterceptedProgram;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entity whose stored form cannot be decoded fails its own requests, and nothing else. */
class UnreadableStateTest {
  private static final PlainAndCompiled TILLS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Till extends Entity {
                private int sales;
                private String note = "a note that is cut short";
                Till(String key) { super(key); }
                @Workflow public static void open(String key) { new Till(key); }
                int sell() { return ++sales; }
                @Workflow public static int sellAt(Till till) { return till.sell(); }
                @Workflow public static String name(Till till) { return till.key(); }
                @Workflow public static int sellAtBoth(Till first, Till second) {
                  try { return first.sell() + second.sell(); } catch (RuntimeException e) { return -1; }
                }
              }
              """));
  private static final StateKey BAD = new StateKey("Till", "bad");

  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private final SerialRun serial = new SerialRun(TILLS);
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void itsRequestsAbortAndItsBytesAreKept(int workerCount) {
    SchedulerSimulator first = start(workerCount);
    run(first, Call.of("Till", "open", "bad"), Call.of("Till", "open", "good"));
    byte[] damaged = Arrays.copyOf(first.snapshot().get(BAD), 8);
    stored.put(BAD, damaged);

    SchedulerSimulator cluster = start(workerCount);
    for (int i = 0; i < workerCount; i++) {
      assertThat(
              run(
                  cluster,
                  Call.of("Till", "sellAt", "bad"),
                  Call.of("Till", "sellAtBoth", "good", "bad"),
                  Call.of("Till", "sellAtBoth", "good", "bad"),
                  Call.of("Till", "open", "bad")))
          .hasSize(4)
          .allMatch(reply -> reply.contains("the stored state of Till/bad cannot be read"));
      assertThat(run(cluster, Call.of("Till", "name", "bad"))).containsExactly("\"bad\"");
    }
    assertThat(run(cluster, Call.of("Till", "sellAt", "good"))).containsExactly("1");
    assertThat(cluster.snapshot().get(BAD)).isEqualTo(damaged);
  }

  /**
   * A stated limit. The failure shows only after the commit, as it would for a large, busy entity
   * that no digest covers. No application is known to get here, so it is planted.
   */
  @Test
  void anEntityThatCannotBeEncodedStopsItsWorkerRatherThanGetLost() {
    SchedulerSimulator cluster = start(1, failingToEncode(TILLS.program()));
    assertThat(run(cluster, Call.of("Till", "open", "good"))).containsExactly("null");

    assertThatThrownBy(
            () -> {
              run(cluster, Call.of("Till", "open", "bad"));
              cluster.snapshot();
            })
        .hasStackTraceContaining("Till/bad cannot be stored");
  }

  private static Program failingToEncode(Program program) {
    return new InterceptedProgram(
        program,
        (runner, method, arguments) -> {
          if (method.getName().equals("encode")
              && ((Entity) arguments[0]).key().equals(BAD.key())) {
            throw new IllegalStateException(BAD + " cannot be stored");
          }
          return method.invoke(runner, arguments);
        });
  }

  private SchedulerSimulator start(int workerCount) {
    return start(workerCount, TILLS.program());
  }

  private SchedulerSimulator start(int workerCount, Program program) {
    SchedulerSimulator cluster =
        new SchedulerSimulator(
            program,
            Placement.even(workerCount),
            Tuning.DEFAULT,
            stored,
            new SplittableRandom(1),
            new SchedulerSimulator.Options());
    cluster.serve(SerialRun.FIRST_BATCH);
    return cluster;
  }

  private List<String> run(SchedulerSimulator cluster, Call... calls) {
    cluster.submitAll(
        Arrays.stream(calls)
            .map(call -> serial.submissionOf(new Scenario.Request("id" + requestCount++, call)))
            .toList());
    List<String> replies = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      cluster
          .runBatch(0)
          .answers()
          .forEach(each -> replies.add(new String(each.reply().body(), UTF_8)));
    }
    return replies;
  }
}
