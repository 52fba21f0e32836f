package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.PendingEffect;
import baton.steps.program.Program;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The code in {@code docs/runs.md} does what that page says, uncompiled and compiled. */
class RunsPageTest {
  /** What the page only describes: compensation, and children that report to their parent. */
  private static final String MORE =
      """
      public static class Launch extends Run<Integer> {
        private int ready;

        Launch(String key) { super(key); }

        @Workflow
        public static void plan(String key) { new Launch(key).start(); }

        @Override
        protected Integer run() {
          for (int stage = 1; stage <= 3; stage++) new Stage(key() + "." + stage, this, stage).start();
          await("stages", () -> ready == 3);
          return ready;
        }

        void report() { ready++; }
      }

      public static class Stage extends Run<Void> {
        private final Launch launch;
        private final int minutes;

        Stage(String key, Launch launch, int minutes) { super(key); this.launch = launch; this.minutes = minutes; }

        @Override
        protected Void run() {
          sleep("fuelling", Duration.ofMinutes(minutes));
          launch.report();
          return null;
        }
      }

      public static class Trip extends Run<String> {
        record Book(Trip of, String what) implements Effect<String> {
          public String idempotencyKey() { return "book-" + what + "-" + of.key(); }
        }
        record Undo(String booking) implements Effect<Void> {
          public String idempotencyKey() { return "undo-" + booking; }
        }

        Trip(String key) { super(key); }

        @Workflow
        public static void book(String key) { new Trip(key).start(); }

        @Override
        protected String run() {
          Answer<String> flight = ask(new Book(this, "flight"));
          try {
            await("flight", flight);
            sleep("free cancellation", Duration.ofDays(1));
            return flight.get();
          } catch (Cancelled cancelled) {
            String booking = await("late flight", flight);
            await("undo", ask(new Undo(booking)));
            throw cancelled;
          }
        }
      }
      """;

  private static PlainApplication plain;
  private static Program compiled;

  @BeforeAll
  static void compile() throws IOException {
    String source = Pages.examplesIn("runs.md", "Runs").replaceFirst("}$", MORE + "}");
    plain = new PlainApplication(ApplicationReader.fromSources(source));
    compiled = Testkit.compile(ApplicationReader.fromSources(source));
  }

  static Stream<Testkit> both() {
    return Stream.of(plain.newTestkit(), new CompiledTestkit(compiled, Mode.REMOTE));
  }

  @ParameterizedTest
  @MethodSource("both")
  void anApprovalThatComesEarlyLetsALoanBePaid(Testkit kit) {
    kit.run("l1", day(0), Call.of("Loan", "apply", 500_000)).result();
    kit.run(Call.on("Loan", "l1", "approve", "ada")).result();
    answer(kit, "Loan/l1", "650");
    kit.wake("Loan/l1", day(0)).result();
    assertThat(waitOf(kit, "Loan/l1")).isEqualTo("cooling off");

    kit.wake("Loan/l1", day(1)).result();
    assertThat(kit.cancel("Loan/l1", false).json()).isEqualTo("false");
    answer(kit, "Loan/l1", "null");
    kit.wake("Loan/l1", day(1)).result();

    assertThat(resultOf(kit, "Loan/l1")).isEqualTo("paid at a score of 650");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aLoanThatNobodyApprovesIsRefusedAndADayLaterDeleted(Testkit kit) {
    kit.run("l1", day(0), Call.of("Loan", "apply", 500_000)).result();
    answer(kit, "Loan/l1", "650");
    kit.wake("Loan/l1", day(0)).result();
    assertThat(waitOf(kit, "Loan/l1")).isEqualTo("approval");

    kit.wake("Loan/l1", day(3)).result();
    assertThat(resultOf(kit, "Loan/l1")).isEqualTo("refused");

    kit.wake("Loan/l1", day(4)).result();
    assertThat(kit.state()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("both")
  void aLaunchWaitsForAllItsStages(Testkit kit) {
    kit.run(Call.of("Launch", "plan", "x")).result();
    for (int stage = 1; stage <= 3; stage++) {
      assertThat(kit.wake("Launch/x", day(1))).isEqualTo(Reply.GAP);
      kit.wake("Stage/x." + stage, day(1)).result();
    }
    kit.wake("Launch/x", day(1)).result();

    assertThat(resultOf(kit, "Launch/x")).isEqualTo("3");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aTripThatIsCancelledBeforeItsBookingIsAnsweredUndoesIt(Testkit kit) {
    kit.run(Call.of("Trip", "book", "t")).result();
    assertThat(kit.cancel("Trip/t", false).json()).isEqualTo("true");
    kit.wake("Trip/t", day(0)).result();
    answer(kit, "Trip/t", "\"BA 117\"");
    kit.wake("Trip/t", day(0)).result();
    assertThat(kit.pendingEffects("Trip/t"))
        .map(PendingEffect::json)
        .containsExactly("{\"booking\":\"BA 117\"}");

    answer(kit, "Trip/t", "null");
    kit.wake("Trip/t", day(0)).result();

    assertThat(kit.status("Trip/t").json()).isEqualTo("{\"state\":\"cancelled\"}");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aClassWithAMigrationRunsLikeAnyOther(Testkit kit) {
    kit.run(Call.of("Rental", "open", "r")).result();

    assertThat(waitOf(kit, "Rental/r")).isEqualTo("return");
  }

  private static void answer(Testkit kit, String run, String json) {
    kit.answer(run, kit.pendingEffects(run).getFirst().id(), json).result();
  }

  private static String waitOf(Testkit kit, String run) {
    return kit.status(run).result().path("at").asText();
  }

  private static String resultOf(Testkit kit, String run) {
    return kit.status(run).result().path("result").asText();
  }

  private static Instant day(int day) {
    return Instant.EPOCH.plus(Duration.ofDays(day));
  }
}
