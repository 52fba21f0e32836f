package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.simulator.scheduler.SchedulerSimulator.Logged;
import baton.steps.Limits;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Many workers crash, a few small ones with no caches replay their work, and new code is deployed
 * before the next crash. Each deploy makes the stored entities decode to several times their size.
 * The simulator fails any replay that holds more than its budget.
 */
class ReplayAcrossDeploysTest {
  private static final int HALL_COUNT = 60;
  private static final String HALL =
      """
      import baton.*;
      public class Hall extends Entity {
        private final String plan = "x".repeat(1_000);
        private int sold;
        /* more */
        Hall(String key) { super(key); }
        static Hall at(int number) { return get(Hall.class, "h" + number); }
        int sold() { return sold; }
        int sell(Hall rival) {
          int[] counts = new int[rival.sold() % 2 + 1];
          counts[0] = ++sold;
          return 1_000 * counts[0] + rival.sold();
        }
        @Workflow public static void open(int number) { new Hall("h" + number); }
        @Workflow public static int sell(int number, int rival) { return at(number).sell(at(rival)); }
      }
      """;
  private static final List<Program> RELEASES =
      deployInTurn(
          "",
          "private final int[] seats = new int[4_000];",
          "private final int[] seats = new int[4_000]; private final String terms = \"t\".repeat(9_000);");

  private final int[] sold = new int[HALL_COUNT];
  private final Map<String, int[]> sales = new HashMap<>();
  private Map<StateKey, byte[]> stored = new HashMap<>();
  private SplittableRandom random;
  private long position;

  static LongStream seeds() {
    return LongStream.range(0, 6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void fewSmallWorkersReplayWithinTheirBudgetsAfterEachDeploy(long seed) {
    random = new SplittableRandom(seed);
    SchedulerSimulator first = serving(RELEASES.getFirst());
    for (int number = 0; number < HALL_COUNT; number++) {
      first.submit(0, call(RELEASES.getFirst(), "open" + number, "open", "[" + number + "]"));
    }
    position = runAll(first).getLast().endPosition();
    first.snapshot();

    for (Program release : RELEASES) {
      crashAndReplay(release);
      crashAndReplay(release);
    }
  }

  /** What the replay stores is where the next cluster starts. */
  private void crashAndReplay(Program program) {
    Map<StateKey, byte[]> lastSnapshot = new HashMap<>(stored);
    SchedulerSimulator cluster = serving(program);
    for (int count = 0; count < HALL_COUNT; count++) {
      // A third are only ever read, and so stay in their first layout.
      int[] halls = {random.nextInt(HALL_COUNT * 2 / 3), random.nextInt(HALL_COUNT)};
      String id = "sale" + sales.size();
      sales.put(id, halls);
      cluster.submitAll(
          List.of(call(program, id, "sell", "[%d,%d]".formatted(halls[0], halls[1]))));
    }
    List<Logged> log = runAll(cluster);
    position = log.getLast().endPosition();
    Map<StateKey, byte[]> expected = cluster.snapshot();

    Tuning small =
        Tuning.DEFAULT.with("budgetBytes", 8_192 << random.nextInt(3)).with("cacheBytes", 0);
    SchedulerSimulator.Options options = new SchedulerSimulator.Options();
    options.maxUnstoredBytes = 8_192L << random.nextInt(6);

    SchedulerSimulator sideBySide =
        new SchedulerSimulator(
            program, Placement.even(3), small, new HashMap<>(lastSnapshot), random, options);
    sideBySide.replayAndCheck(log);
    assertThat(sideBySide.snapshot()).usingRecursiveComparison().isEqualTo(expected);
    options.knowsRunners = false;
    SchedulerSimulator survivors =
        new SchedulerSimulator(
            program, Placement.even(1 + random.nextInt(3)), small, lastSnapshot, random, options);
    survivors.replayAndCheck(log);
    stored = survivors.snapshot();

    assertThat(survivors.total("replay_slices")).isPositive();
    assertThat(stored.keySet()).isEqualTo(expected.keySet());
    expected.forEach((key, bytes) -> assertThat(stored.get(key)).as("%s", key).isEqualTo(bytes));
  }

  private SchedulerSimulator serving(Program program) {
    Placement placement = Placement.even(4 + random.nextInt(8));
    SchedulerSimulator cluster =
        new SchedulerSimulator(
            program, placement, Tuning.DEFAULT, stored, random, new SchedulerSimulator.Options());
    cluster.serve(new Batch(position, 0, 11, 13, Limits.DEFAULT));
    return cluster;
  }

  /** Returns the log, having checked each sale's reply against those before it. */
  private List<Logged> runAll(SchedulerSimulator cluster) {
    List<Logged> log = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      log.add(result.logged());
      result.answers().stream()
          .sorted(Comparator.comparingLong(answer -> answer.reply().position()))
          .forEach(this::check);
    }
    return log;
  }

  private void check(SchedulerSimulator.Answer answer) {
    if (sales.get(((Submission.Call) answer.submission()).requestId()) instanceof int[] halls) {
      sold[halls[0]]++;
      assertThat(new String(answer.reply().body(), UTF_8))
          .isEqualTo(Integer.toString(1_000 * sold[halls[0]] + sold[halls[1]]));
    }
  }

  private static Submission.Call call(Program program, String id, String method, String json) {
    return new Submission.Call(id, program.catalogue().encode("Hall", null, method, json));
  }

  private static List<Program> deployInTurn(String... addedFields) {
    List<Program> releases = new ArrayList<>();
    byte[] running = null;
    for (String fields : addedFields) {
      byte[] jar =
          Compiler.compile(ApplicationReader.fromSources(HALL.replace("/* more */", fields)));
      if (running != null) {
        Review review =
            Compatibility.review(
                running, jar, releases.getLast().storedKinds(), AcceptedLosses.NONE);
        assertThat(review.obstacles()).isEmpty();
        jar = review.code();
      }
      running = jar;
      releases.add(Programs.load(jar));
    }
    return releases;
  }
}
