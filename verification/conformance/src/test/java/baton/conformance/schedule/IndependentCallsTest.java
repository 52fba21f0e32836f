package baton.conformance.schedule;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.cluster.settings.Settings;
import baton.simulator.cluster.FleetSimulation;
import baton.testkit.Call;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loops over cold entities on an idle cluster with 2 ms between workers, in simulated time. */
class IndependentCallsTest {
  private static final PlainAndCompiled PURSES =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              import java.util.*;
              public class Purse extends Entity {
                private long cents = 5;
                private final List<Purse> friends = new ArrayList<>();
                Purse(String key) { super(key); }
                long cents() { return cents; }
                long add(long more) { return cents += more; }
                void befriend(Purse other) { friends.add(other); }
                List<Purse> friends() { return List.copyOf(friends); }
                Purse next() { return friends.isEmpty() ? null : friends.getFirst(); }
                @Workflow public static void open(String key, List<String> keys) {
                  Purse last = new Purse(key), first = last;
                  for (String each : keys) {
                    Purse purse = new Purse(each);
                    first.befriend(purse);
                    if (last != first) last.befriend(purse);
                    last = purse;
                  }
                }
                @Workflow(readOnly = true) public static long sum(String key, List<String> keys) {
                  long sum = 0;
                  for (String each : keys) sum += get(Purse.class, each).cents();
                  return sum;
                }
                @Workflow public static long pay(String key, List<String> keys) {
                  long sum = 0;
                  for (String each : keys) sum += get(Purse.class, each).add(1) - 1;
                  return sum;
                }
                @Workflow public static long payFriends(String key, List<String> unused) {
                  long sum = 0;
                  for (Purse friend : get(Purse.class, key).friends()) sum += friend.add(1) - 1;
                  return sum;
                }
                @Workflow public static long follow(String key, List<String> unused) {
                  long sum = 0;
                  for (Purse at = get(Purse.class, key).next(); at != null; at = at.next()) sum += at.cents();
                  return sum;
                }
              }
              """));
  private static final int WORKER_COUNT = 6;
  private static final int CALL_COUNT = 100;
  private static final int CALLS_A_SECOND = 2;
  private static final int WIDTH = 20;

  private final FleetSimulation fleet =
      new FleetSimulation(1, PURSES.program(), Settings.DEFAULT, WORKER_COUNT, 2 * MILLI);
  private final SplittableRandom random = new SplittableRandom(1);
  private int requestCount;

  @ParameterizedTest
  @ValueSource(strings = {"sum", "pay", "payFriends"})
  void twentyTakeAtMostTwiceAsLongAsOne(String workflow) {
    long one = medianMicros(run(workflow, 1));
    long twenty = medianMicros(run(workflow, WIDTH));

    assertThat(twenty).isLessThanOrEqualTo(2 * one);
  }

  /** With their keys in the arguments, twenty take about as long as one. */
  @Test
  void knownIssueEightTakeAHopEach() {
    long one = medianMicros(run("sum", 1));
    long eight = medianMicros(run("sum", 8));

    assertThatThrownBy(() -> assertThat(eight).isLessThanOrEqualTo(one * 5 / 4))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aChainStillTravelsToItsEnd() {
    FleetSimulation.Measured run = run("follow", WIDTH);

    assertThat(run.counters().get("wide_journeys")).isZero();
    assertThat(run.counters().get("stands")).isEqualTo(CALL_COUNT);
  }

  /** Each call has purses of its own. */
  private FleetSimulation.Measured run(String workflow, int width) {
    List<List<String>> groups =
        Stream.generate(() -> Stream.generate(this::newKey).limit(1 + width).toList())
            .limit(CALL_COUNT)
            .toList();
    send(groups, keys -> submission("open", keys));
    fleet.idle(15 * SECOND);

    FleetSimulation.Measured run = send(groups, keys -> submission(workflow, keys));

    assertThat(run.replies())
        .allMatch(reply -> new String(reply.body(), UTF_8).equals(Integer.toString(5 * width)));
    return run;
  }

  private FleetSimulation.Measured send(
      List<List<String>> groups, Function<List<String>, Submission.Call> calls) {
    return fleet.run(groups.stream().map(calls).toList(), CALLS_A_SECOND, 1);
  }

  private Submission.Call submission(String workflow, List<String> keys) {
    Call call = Call.of("Purse", workflow, keys.getFirst(), keys.subList(1, keys.size()));
    return PURSES.submission("r" + requestCount++, call);
  }

  private String newKey() {
    return Long.toHexString(random.nextLong()) + "p";
  }

  private static long medianMicros(FleetSimulation.Measured run) {
    return IntStream.range(0, CALL_COUNT)
        .mapToLong(n -> run.answeredMicros()[n] - run.sentMicros()[n])
        .sorted()
        .toArray()[CALL_COUNT / 2];
  }
}
