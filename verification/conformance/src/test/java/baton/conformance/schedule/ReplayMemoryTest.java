package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Entity;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.InterceptedProgram;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.Runner;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.testkit.Call;
import java.lang.ref.WeakReference;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Entities that are stored in a few bytes and take far more when decoded. The collector is asked
 * how many are alive at once, so these tests do not rely on the engine's own count.
 */
class ReplayMemoryTest {
  private static final int SHOW_COUNT = 200;
  private static final int SEATS = 25_000;
  private static final int BUDGET_BYTES = 256 << 10;

  /** A budget allows four times its size in decoded objects. A worker's caches have as much. */
  private static final int SHOWS_IN_A_BUDGET = 4 * BUDGET_BYTES / (SEATS * Integer.BYTES);

  private static final Tuning SMALL =
      Tuning.DEFAULT.with("budgetBytes", BUDGET_BYTES).with("cacheBytes", BUDGET_BYTES / 2);

  private static final String SHOW =
      """
              import baton.*;
              public class Show extends Entity {
                private final int[] seats;
                private final Show previous;
                private int sold;
                Show(String key, int count, Show previous) {
                  super(key);
                  seats = new int[count];
                  this.previous = previous;
                }

                @Workflow public static void open(int number, int count, boolean isLinked) {
                  new Show("s" + number, count, isLinked ? get(Show.class, "s" + (number - 1)) : null);
                }

                public int take() { return seats[sold++] = sold; }
                public Show previous() { return previous; }

                @Workflow public static int sell(int number) { return get(Show.class, "s" + number).take(); }

                public int sold() { return sold; }
                @Workflow public static int count(int number) { return get(Show.class, "s" + number).sold(); }
                @Workflow public static int sellTo(int number, String buyer) { return sell(number); }

                @Workflow public static void failAfter(int last) {
                  throw new IllegalStateException("sold " + sellBack(last));
                }

                @Workflow public static int sellBack(int last) {
                  int total = 0;
                  for (Show show = get(Show.class, "s" + last); show != null; show = show.previous()) {
                    total += show.take();
                  }
                  return total;
                }
              }
              """;
  private static final PlainAndCompiled SHOWS =
      PlainAndCompiled.of(ApplicationReader.fromSources(SHOW));

  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private final SerialRun serial = new SerialRun(SHOWS);
  private final List<SchedulerSimulator.Logged> log = new ArrayList<>();
  private final Census census = new Census();
  private final Program counted = new InterceptedProgram(SHOWS.program(), census);
  private SchedulerSimulator cluster;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFewWorkersReplayWhatTwentyRan(int workerCount) {
    start(SHOWS.program(), 20, SMALL);
    run(SHOW_COUNT, show -> Call.of("Show", "open", show, SEATS, false));
    Map<StateKey, byte[]> snapshot = new HashMap<>(cluster.snapshot());
    log.clear();
    run(SHOW_COUNT, show -> Call.of("Show", "sell", show));

    replayAndCompare(snapshot, workerCount);

    assertThat(census.mostAlive).isBetween(1, SHOWS_IN_A_BUDGET + 2);
  }

  /** All the calls change one show, so their order shows in the replies. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 20})
  void aBatchWhoseCallsDoNotFitIsReplayedInParts(int workerCount) {
    String buyer = "x".repeat(BUDGET_BYTES / 8);
    start(SHOWS.program(), 20, Tuning.DEFAULT);
    run(1, show -> Call.of("Show", "open", show, 1_000, false));
    Map<StateKey, byte[]> snapshot = new HashMap<>(cluster.snapshot());
    log.clear();
    run(200, _ -> Call.of("Show", "sellTo", 0, buyer));
    assertThat(log).filteredOn(batch -> batch.callsInOrder().size() > 8).isNotEmpty();

    SchedulerSimulator other = replayAndCompare(snapshot, workerCount);

    assertThat(other.acrossWorkers("replay_slices").getMax())
        .isGreaterThanOrEqualTo(200 / 8 / workerCount + 2);
    // No slice has room for more than eight of the calls.
    int splitCount = log.stream().mapToInt(batch -> (batch.callsInOrder().size() - 1) / 8).sum();
    assertThat(other.total("replay_slices_within_batches")).isGreaterThanOrEqualTo(splitCount);
  }

  /** With traces it is run once more, and what it has fetched by then is still its own need. */
  @Test
  void aLargeRequestThatAbortsWithATraceStaysWithinTheBudget() {
    Program tracing = Programs.loadTracing(Compiler.compile(ApplicationReader.fromSources(SHOW)));
    cluster = newCluster(tracing, 1, Tuning.DEFAULT, stored);
    cluster.serve(SerialRun.FIRST_BATCH);
    for (int link = 0; link <= 20; link++) {
      Call call =
          link < 20 ? Call.of("Show", "open", link, 1, link > 0) : Call.of("Show", "failAfter", 19);
      cluster.submit(0, serial.submissionOf(new Scenario.Request("id" + link, call)));
      log.add(cluster.runBatch(0).logged());
    }

    SchedulerSimulator other =
        newCluster(tracing, 1, SMALL.with("budgetBytes", 1_024), new HashMap<>());
    log.forEach(batch -> assertThat(other.replay(List.of(batch))).isEqualTo(batch.digest()));
  }

  @Test
  void theFirstRunCountsThemAsDecodedToo() {
    start(SHOWS.program(), 1, SMALL);
    run(SHOW_COUNT, show -> Call.of("Show", "open", show, SEATS, false));
    cluster.snapshot();
    start(counted, 1, SMALL);

    run(2 * SHOW_COUNT, sale -> Call.of("Show", "sell", sale / 2));

    assertThat(census.mostAlive).isBetween(1, 4 * SHOWS_IN_A_BUDGET);
  }

  @Test
  void aBusyEntityThatIsLargerThanTheBudgetIsDecodedOnce() {
    start(SHOWS.program(), 2, SMALL);
    run(1, show -> Call.of("Show", "open", show, 2 * BUDGET_BYTES, false));
    Map<StateKey, byte[]> snapshot = new HashMap<>(cluster.snapshot());
    log.clear();
    run(100, _ -> Call.of("Show", "sell", 0));

    SchedulerSimulator other = newCluster(counted, 1, SMALL, snapshot);
    other.replay(log);

    assertThat(census.decodedCount).isOne();
  }

  /** One worker would decode a show for every call, since it forgets all after each slice. */
  @Test
  void lanesGoOnIfOnlySomeOfTheirEntitiesFitDecoded() {
    int showCount = 4 * SHOWS_IN_A_BUDGET;
    int roundCount = 20;
    start(SHOWS.program(), 4, Tuning.DEFAULT);
    run(showCount, show -> Call.of("Show", "open", show, SEATS, false));
    for (int round = 0; round < 2 * roundCount; round++) { // They become hot, and stay on hosts.
      run(showCount, show -> Call.of("Show", "sell", show));
    }
    Map<StateKey, byte[]> snapshot = new HashMap<>(cluster.snapshot());
    log.clear();
    for (int round = 0; round < roundCount; round++) {
      run(showCount, show -> Call.of("Show", "count", show));
    }

    SchedulerSimulator other = replayAndCompare(snapshot, 4);

    assertThat(other.total("stretches_replayed_again")).isZero();
    assertThat(census.decodedCount).isLessThan(showCount * roundCount * 3 / 4);
    assertThat(census.mostAlive).isLessThanOrEqualTo(showCount * 3 / 2);
  }

  /** Each owner has room for its own few, and a replay would have to hold them all at once. */
  @Test
  void aRequestWhoseEntitiesFitNoWorkerIsNotCommitted() {
    int links = 4 * SHOWS_IN_A_BUDGET;
    start(SHOWS.program(), 20, SMALL.with("budgetAllocatedBytes", BUDGET_BYTES / 2));
    for (int link = 0; link < links; link++) {
      int number = link;
      run(1, _ -> Call.of("Show", "open", number, SEATS, number > 0));
    }
    run(1, _ -> Call.of("Show", "sellBack", SHOWS_IN_A_BUDGET / 2));

    Scenario.Request all = new Scenario.Request("all", Call.of("Show", "sellBack", links - 1));
    cluster.submit(0, serial.submissionOf(all));
    List<SchedulerSimulator.Answer> answers = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      answers.addAll(cluster.runBatch(0).answers());
    }

    assertThat(answers).singleElement().extracting(SchedulerSimulator.Answer::reply).isNull();
  }

  /** Starting the call again at each link would take the square of its length. */
  @Test
  void aChainThatNoLoggedKeyFitsIsFollowedOnce() {
    int links = 600;
    start(SHOWS.program(), 2, Tuning.DEFAULT);
    for (int link = 0; link < links; link++) {
      int number = link;
      run(1, _ -> Call.of("Show", "open", number, 1, number > 0));
    }
    Map<StateKey, byte[]> snapshot = new HashMap<>(cluster.snapshot());
    log.clear();
    run(1, _ -> Call.of("Show", "sellBack", links - 1));

    SchedulerSimulator other = newCluster(counted, 1, SMALL.with("budgetBytes", 1_024), snapshot);
    other.replay(log);

    assertThat(other.total("entity_calls")).isLessThan(4L * links);
    assertThat(other.snapshot()).usingRecursiveComparison().isEqualTo(cluster.snapshot());
  }

  private SchedulerSimulator replayAndCompare(Map<StateKey, byte[]> snapshot, int workerCount) {
    SchedulerSimulator other = newCluster(counted, workerCount, SMALL, snapshot);
    other.replayAndCheck(log);
    assertThat(other.snapshot()).usingRecursiveComparison().isEqualTo(cluster.snapshot());
    return other;
  }

  private void start(Program program, int workerCount, Tuning tuning) {
    cluster = newCluster(program, workerCount, tuning, stored);
    long position = log.isEmpty() ? 0 : log.getLast().endPosition();
    cluster.serve(SerialRun.FIRST_BATCH.movedTo(position, 0, SerialRun.FIRST_BATCH.idRules()));
  }

  private static SchedulerSimulator newCluster(
      Program program, int workerCount, Tuning tuning, Map<StateKey, byte[]> state) {
    return new SchedulerSimulator(
        program,
        Placement.even(workerCount),
        tuning,
        state,
        new SplittableRandom(1),
        new SchedulerSimulator.Options());
  }

  private void run(int count, IntFunction<Call> calls) {
    cluster.submitAll(
        IntStream.range(0, count)
            .mapToObj(i -> new Scenario.Request("id" + requestCount++, calls.apply(i)))
            .map(serial::submissionOf)
            .toList());
    while (cluster.unansweredCount() > 0) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      serial.check(result);
      log.add(result.logged());
    }
  }

  /** Counts the decoded shows of full size that the collector cannot free. */
  private static final class Census implements InterceptedProgram.Interceptor {
    private static final int DECODES_BETWEEN_COUNTS = 37;

    private final List<WeakReference<Entity>> decoded = new ArrayList<>();
    private int decodedCount;
    private int mostAlive;

    @Override
    public Object call(Runner runner, Method method, Object[] arguments)
        throws ReflectiveOperationException {
      Object result = method.invoke(runner, arguments);
      if (method.getName().equals("decode")) {
        note((Entity) result, runner.lastHeapBytes() >= SEATS);
      }
      return result;
    }

    private void note(Entity entity, boolean isLarge) {
      decodedCount++;
      decoded.add(new WeakReference<>(entity));
      if (isLarge && decodedCount % DECODES_BETWEEN_COUNTS == 0) {
        System.gc();
        decoded.removeIf(each -> each.refersTo(null));
        mostAlive = Math.max(mostAlive, decoded.size());
      }
    }
  }
}
