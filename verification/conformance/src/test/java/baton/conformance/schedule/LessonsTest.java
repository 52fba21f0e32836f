package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.Settings;
import baton.simulator.cluster.FleetSimulation;
import baton.testkit.Call;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the scheduler has learnt outlasts a change of generation, in simulated time. */
class LessonsTest {
  private static final PlainAndCompiled TILLS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Till extends Entity {
                private int sum;
                Till(String key) { super(key); }
                void add(int amount) { sum += amount; }
                @Workflow public static void open(String key) { new Till(key); }
                @Workflow public static void pay(String from, String to) {
                  get(Till.class, from).add(-1);
                  get(Till.class, to).add(1);
                }
              }
              """));
  private static final int CALLS_PER_SECOND = 5_000;
  private static final int COUNT = 5_000;
  private static final int HOT_COUNT = 30;

  /** Far too few for any origin to learn from. */
  private static final int FEW = 60;

  private FleetSimulation fleet;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void theFirstCallsAfterAFailoverKnowTheirKeysAndFindBusyObjectsAtTheirHosts(int seed) {
    fleet = new FleetSimulation(seed, TILLS.program(), Settings.DEFAULT, 4, 1_000);
    run(COUNT, n -> Call.of("Till", "open", "till-" + n));
    IntFunction<Call> payment =
        n ->
            Call.of(
                "Till",
                "pay",
                "till-" + (HOT_COUNT + n % (COUNT - HOT_COUNT)),
                "till-" + n % HOT_COUNT);
    // Within a second, an owner may halve its counts before it has heard of most uses.
    run(2 * CALLS_PER_SECOND, payment);

    fleet.kill(1, 0);
    fleet.idle(500_000);
    Map<String, Long> counters = run(FEW, payment);

    assertThat(counters.get("predicted_requests")).isGreaterThan(FEW * 3L / 4);
    // Each call carries its ID and its cold till. The dead owner's hot ones are cold again too.
    assertThat(counters.get("luggage_loans")).isLessThan(2 * FEW + FEW * 2L / 3);
  }

  private Map<String, Long> run(int count, IntFunction<Call> calls) {
    List<Submission.Call> submissions =
        IntStream.range(0, count)
            .mapToObj(n -> TILLS.submission("r" + requestCount++, calls.apply(n)))
            .toList();
    FleetSimulation.Measured run = fleet.run(submissions, CALLS_PER_SECOND, 10);
    assertThat(run.replies()).allMatch(reply -> reply.status() == SubmissionReply.Status.COMMITTED);
    return run.counters();
  }
}
