package baton.conformance.schedule;

import static baton.simulator.cluster.EventLoop.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.Settings;
import baton.simulator.cluster.FleetSimulation;
import baton.testkit.Call;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hot object must not collapse if the other keys of its requests change with each try. All times
 * are simulated.
 */
@Tag("campaign")
class ChangingKeysTest {
  private static final PlainAndCompiled TILLS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Till extends Entity {
                public static class Slip extends Entity {
                  private long uses;
                  Slip(String key) { super(key); }
                  long use() { return ++uses + key().hashCode(); }
                }
                private long sold;
                Till(String key) { super(key); }
                @Workflow public static void open() { new Till("t"); }
                @Workflow public static void print(int n) { new Slip(n + "th").uses = n; }
                @Workflow public void byId(int n) { sold++; new Slip(n + "/" + Request.id()); }
                @Workflow public void byTime(int n) { sold++; new Slip(n + "/" + Request.time()); }
                @Workflow public void byNumber(int n) { new Slip(n + "/" + sold++); }
                @Workflow public void byTotal(int n) { new Slip(sold + " so far"); sold += 1 + n % 97; }
                @Workflow public void byChance(int n) {
                  sold++;
                  new Slip(n + "/" + Request.random().nextLong());
                }
                @Workflow public void bySharedTime(int n) {
                  sold++;
                  String key = "" + Request.time();
                  find(Slip.class, key).orElseGet(() -> new Slip(key)).use();
                }
                @Workflow public void unlessTaken(int n) {
                  if (find(Slip.class, n + "/" + sold).isEmpty()) new Slip(n + "/" + sold++);
                }
                @Workflow public void unlessDeclined(int n) {
                  byNumber(n);
                  if (n % 3 == 0) throw new IllegalStateException("declined");
                }
                @Workflow public void existing(int n) {
                  get(Slip.class, (31 * n + 7 * sold++) % 20_000 + "th").use();
                }
                @Workflow public void inTwoSteps(int n) {
                  new Slip(n + "/" + get(Slip.class, (31 * n + 7 * sold++) % 20_000 + "th").use());
                }
                @Workflow public void longByTime(int n) {
                  for (int turn = 0; turn < 300_000; turn++) sold += turn;
                  byTime(n);
                }
              }
              """));
  private static final int CALL_COUNT = 10_000;

  private final FleetSimulation fleet =
      new FleetSimulation(1, TILLS.program(), Settings.DEFAULT, 3, 4 * MILLI);
  private int requestCount;

  @BeforeEach
  void open() {
    run(1, _ -> Call.of("Till", "open"));
    run(20_000, n -> Call.of("Till", "print", n));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "byTime",
        "byNumber",
        "byTotal",
        "byChance",
        "bySharedTime",
        "unlessTaken",
        "unlessDeclined",
        "existing",
        "inTwoSteps"
      })
  void itKeepsUpWithKeysThatHoldStill(String workflow) {
    FleetSimulation.Measured control = run(CALL_COUNT, n -> Call.on("Till", "t", "byId", n));

    FleetSimulation.Measured run = run(CALL_COUNT, n -> Call.on("Till", "t", workflow, n));

    assertThat(run.replies())
        .filteredOn(reply -> reply.status() == SubmissionReply.Status.COMMITTED)
        .hasSize(workflow.equals("unlessDeclined") ? 2 * CALL_COUNT / 3 : CALL_COUNT);
    assertThat(lengthOf(run)).isLessThan(3 * lengthOf(control));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void soItDoesIfOnlySomeRequestsHaveSuchKeys(int oneIn) {
    FleetSimulation.Measured control = run(CALL_COUNT, n -> Call.on("Till", "t", "byId", n));

    FleetSimulation.Measured run =
        run(CALL_COUNT, n -> Call.on("Till", "t", n % oneIn == 0 ? "byNumber" : "byId", n));

    assertThat(run.replies()).allMatch(reply -> reply.status() == SubmissionReply.Status.COMMITTED);
    assertThat(lengthOf(run)).isLessThan(3 * lengthOf(control));
  }

  @Test
  void aLongRequestNeedsOnlyAFewTries() {
    FleetSimulation.Measured run = run(1, n -> Call.on("Till", "t", "longByTime", n));

    assertThat(run.replies()[0].status()).isEqualTo(SubmissionReply.Status.COMMITTED);
    assertThat(run.counters().get("struck_for_missing_object")).isLessThan(4);
  }

  private static long lengthOf(FleetSimulation.Measured run) {
    return LongStream.of(run.answeredMicros()).max().orElseThrow();
  }

  private FleetSimulation.Measured run(int count, IntFunction<Call> calls) {
    List<Submission.Call> submissions =
        IntStream.range(0, count)
            .mapToObj(n -> TILLS.submission("r" + requestCount++, calls.apply(n)))
            .toList();
    return fleet.run(submissions, 5_000, 10);
  }
}
