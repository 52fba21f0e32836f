package baton.conformance.schedule;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.Settings;
import baton.simulator.cluster.FleetSimulation;
import baton.testkit.Call;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Waits in simulated time where a loan takes long, as it does among workers that are short of
 * processors, or very many.
 */
@Tag("campaign")
class SlowLoansTest {
  private static final PlainAndCompiled STONES =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Stone extends Entity {
                private int value;
                Stone(String key, int value) { super(key); this.value = value; }
                static Stone at(int n) { return get(Stone.class, "s" + n); }
                int step() { return value = (1_103_515_245 * value + 12_345) >>> 1; }
                @Workflow public static void lay(int n, int value) { new Stone("s" + n, value); }
                @Workflow public static int pair(int a, int b) { return at(a).step() ^ at(b).step(); }
                @Workflow public static int roam(int start, int length, int count) {
                  int sum = at(start).step();
                  for (int n = 0; n < length; n++) sum ^= at(sum % 17 == 0 ? sum / 17 % 4 : sum / 17 % count).step();
                  return sum;
                }
                @Workflow public static void layRow(int first, int count) { for (int n = first; n < first + count; n++) lay(n, n); }
                @Workflow public static int cross(int start, int count, int hotCount) {
                  int sum = at(start).step();
                  for (int n = 1; n <= 8; n++) sum ^= at(n == 3 ? start % hotCount : sum / 16 % count).step();
                  return sum;
                }
                @Workflow public static int walk(int length, int count) {
                  int sum = at(0).step();
                  for (int n = 0; n < length; n++) sum ^= at(sum % count).step();
                  return sum;
                }
              }
              """));
  private static final int STONE_COUNT = 20_000;
  private static final int MANY_STONES = 100_000;
  private static final Settings PATIENT =
      Settings.DEFAULT
          .with("heartbeatMillis", 400)
          .with("relayMillis", 400)
          .with("silenceMillis", 3_000);

  private final SplittableRandom random = new SplittableRandom(1);
  private FleetSimulation fleet;
  private FleetSimulation.Measured lastRun;
  private int requestCount;

  /** Whether the queue could collapse depends on timing, so one seed would pass by luck. */
  @ParameterizedTest
  @MethodSource("seeds")
  void longChainsThroughAHotObjectDoNotWaitForEachOthersRoundTrips(int seed) {
    start(seed, Settings.DEFAULT, 5, 10 * MILLI);

    assertThat(longestWaitOfWalks(0)).as("the control").isLessThan(5 * SECOND);
    assertThat(longestWaitOfWalks(20)).isLessThan(30 * SECOND);
    assertThat(lastRun.counters().get("cohort_fetches")).as("round trips").isLessThan(300);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Boolean.getBoolean("baton.long") ? 200 : 30);
  }

  private long longestWaitOfWalks(int length) {
    return waitsOf(6_000, 100_000, _ -> Call.of("Stone", "walk", length, STONE_COUNT)).getMax();
  }

  /** Each hot object has its own host, and all hosts' chains lead to the same cold objects. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void chainsThroughSeveralHotObjectsDoNotSpoilEachOthersCohorts(int seed) {
    layMany(seed, Settings.DEFAULT, 3, 20 * MILLI);

    assertThat(longestWaitOfCrossings(8_000, 4)).isLessThan(30 * SECOND);
  }

  /** Four hot objects often end on one host by chance, and so many do not. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void norDoChainsThroughManyHotObjectsOnManyHosts(int seed) {
    layMany(seed, Settings.DEFAULT, 8, 20 * MILLI);

    assertThat(longestWaitOfCrossings(8_000, 32)).isLessThan(30 * SECOND);
  }

  /** A lease then lasts for fewer round trips than a chain has links. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void suchChainsStillShareTheirRoundTripsWhereThoseAreSlow(int seed) {
    layMany(seed, PATIENT, 3, 150 * MILLI);

    assertThat(longestWaitOfCrossings(2_000, 4)).isLessThan(45 * SECOND);
  }

  static IntStream fewerSeeds() {
    return IntStream.rangeClosed(1, Boolean.getBoolean("baton.long") ? 4 : 2);
  }

  private void layMany(int seed, Settings settings, int workerCount, long roundTripMicros) {
    fleet = new FleetSimulation(seed, STONES.program(), settings, workerCount, roundTripMicros);
    waitsOf(MANY_STONES / 1_000, 20, n -> Call.of("Stone", "layRow", 1_000 * n, 1_000));
  }

  private long longestWaitOfCrossings(int count, int hotCount) {
    return waitsOf(count, 100_000, n -> Call.of("Stone", "cross", n, MANY_STONES, hotCount))
        .getMax();
  }

  /** Hosts take the same objects from each other, and hardly any request joins a cohort. */
  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void aFloodOfChainsThatCrossHotObjectsEndsInTime(int seed) {
    start(seed, PATIENT, 5, 10 * MILLI);
    assertThat(longestWaitOfAFlood()).as("the control").isLessThan(30 * SECOND);

    start(seed, PATIENT, 5, 150 * MILLI);

    assertThat(longestWaitOfAFlood()).as("the longest wait").isLessThan(30 * SECOND);
  }

  private long longestWaitOfAFlood() {
    int count = 8_000;
    IntFunction<Call> calls =
        n ->
            switch (n % 4) {
              case 0 ->
                  Call.of("Stone", "roam", random.nextInt(count), 2 + random.nextInt(10), count);
              case 1 -> Call.of("Stone", "pair", random.nextInt(12), random.nextInt(12));
              default -> Call.of("Stone", "pair", count, random.nextInt(count));
            };
    return waitsOf(28_800, 100_000, calls).getMax();
  }

  /** On cold workers that are short of processors, one round trip takes about 200 ms. */
  @Test
  void aBacklogEndsInTimeWhereRoundTripsExceedTheWindowsTarget() {
    assertThat(longestWaitOfABacklog(10 * MILLI)).as("the control").isLessThan(30 * SECOND);

    long wait = longestWaitOfABacklog(200 * MILLI);

    assertThat(wait).as("the longest wait").isLessThan(30 * SECOND);
  }

  private long longestWaitOfABacklog(long roundTripMicros) {
    start(1, PATIENT, 5, roundTripMicros);
    return waitsOf(60_000, 100_000, _ -> Call.of("Stone", "walk", 0, STONE_COUNT)).getMax();
  }

  /** Sixteen workers with hubs stand for a thousand, where a loan lasts a quarter of a second. */
  @Test
  void requestsThatShareFewColdObjectsDoNotThrash() {
    start(1, PATIENT.with("maxWorkersWithoutHubs", 1), 16, 60 * MILLI);

    double amongMany = meanWaitOfPairsAmong(STONE_COUNT);
    assertThat(amongMany).as("the control").isLessThan(2 * SECOND);
    assertThat(lastRun.counters().get("recalls")).as("the control's recalls").isLessThan(200);

    double amongFew = meanWaitOfPairsAmong(1_000);

    assertThat(lastRun.counters().get("recalls"))
        .as("hosts pull objects from each other")
        .isGreaterThan(2_000);
    assertThat(amongFew).as("the wait among few").isLessThan(2 * amongMany);
  }

  private double meanWaitOfPairsAmong(int count) {
    return waitsOf(
            20_000,
            2_000,
            _ -> Call.of("Stone", "pair", random.nextInt(count), random.nextInt(count)))
        .getAverage();
  }

  private void start(int seed, Settings settings, int workerCount, long roundTripMicros) {
    fleet = new FleetSimulation(seed, STONES.program(), settings, workerCount, roundTripMicros);
    waitsOf(STONE_COUNT, 2_000, n -> Call.of("Stone", "lay", n, random.nextInt(1 << 30)));
  }

  private LongSummaryStatistics waitsOf(int count, int callsPerSecond, IntFunction<Call> calls) {
    List<Submission.Call> submissions =
        IntStream.range(0, count)
            .mapToObj(n -> STONES.submission("r" + requestCount++, calls.apply(n)))
            .toList();
    FleetSimulation.Measured run = fleet.run(submissions, callsPerSecond, 10);
    lastRun = run;
    assertThat(run.replies()).allMatch(reply -> reply.status() == SubmissionReply.Status.COMMITTED);
    return IntStream.range(0, count)
        .mapToLong(n -> run.answeredMicros()[n] - run.sentMicros()[n])
        .summaryStatistics();
  }
}
