package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Batch;
import baton.engine.batch.Reply;
import baton.engine.batch.Reply.Status;
import baton.engine.batch.Submission;
import baton.engine.schedule.Policy;
import baton.engine.schedule.Tuning;
import baton.engine.schedule.metrics.Counter;
import baton.engine.state.Placement;
import baton.simulator.batch.BatchSimulator;
import baton.steps.Limits;
import baton.testkit.Call;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SchedulerTest {
  private static final BothForms RELAYS =
      BothForms.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              import java.util.List;
              public class Relay extends Entity {
                private long count;
                Relay(String key) { super(key); }
                @Workflow public static void open(String key) { new Relay(key); }
                @Workflow public long add() { return ++count; }

                // Needs its own state after the answer.
                @Workflow public long collect(List<String> onward) {
                  long beyond = onward.isEmpty() ? 0 : first(onward).collect(rest(onward));
                  return count += beyond % 10 + 1;
                }

                // Needs none.
                @Workflow public long pass(List<String> onward) {
                  count++;
                  return onward.isEmpty() ? 1 : first(onward).pass(rest(onward)) + 1;
                }

                // The two differ only on a state that never was.
                @Workflow public static long addToBoth(Relay left, Relay right, boolean loops) {
                  long leftCount = left.add();
                  if (leftCount != right.add()) {
                    open("trace" + Request.id());
                    while (loops) left.add();
                    throw new IllegalStateException();
                  }
                  return leftCount;
                }

                @Workflow public static long addToAll(List<String> keys) {
                  long sum = 0;
                  for (String key : keys) sum += get(Relay.class, key).add();
                  return sum;
                }

                static Relay first(List<String> keys) { return get(Relay.class, keys.get(0)); }
                static List<String> rest(List<String> keys) {
                  return List.copyOf(keys.subList(1, keys.size()));
                }
              }
              """));

  private final SplittableRandom random = new SplittableRandom(1);
  private final Tuning tuning = new Tuning();
  private BatchSimulator cluster;
  private long position;
  private int requestCount;

  @Test
  void aRetryGetsTheFirstAbortEvenIfItWouldNowSucceed() {
    start(4, Policy.HUDDLE_FIRST);
    Submission early = RELAYS.submission("early", Call.on("Relay", "a", "add"));
    List<Reply> first = run(Stream.of(early, fresh(Call.of("Relay", "open", "a")), early));
    Reply later = run(Stream.of(early)).getFirst();

    assertThat(first.getFirst().status()).isEqualTo(Status.ABORTED);
    assertThat(List.of(first.getLast(), later))
        .allSatisfy(retry -> assertThat(retry).usingRecursiveComparison().isEqualTo(first.get(0)));
    assertThat(bodyOf(run(Stream.of(fresh(Call.on("Relay", "a", "add")))).get(0))).isEqualTo("1");
  }

  @Test
  void aCondemnedPositionAbortsWithoutRunning() {
    start(4, Policy.HUDDLE_FIRST);
    Batch batch = new Batch(List.of(new Batch.Span(0, 0, 0, 0)), 2, Limits.DEFAULT, Set.of(0L));
    Call open = Call.of("Relay", "open", "a");

    assertThat(cluster.run(batch, List.of(fresh(open), fresh(open))).replies())
        .extracting(Reply::status)
        .containsExactly(Status.ABORTED, Status.COMMITTED);
  }

  @ParameterizedTest
  @EnumSource(Policy.class)
  void codeThatLoopsOrThrowsOnlyWhileSpeculatingLeavesNoTrace(Policy policy) {
    start(8, policy);
    open(2);
    // Opposite orders make each transaction overtake its neighbour on one of the two.
    List<Reply> replies =
        run(
            IntStream.range(0, 12)
                .mapToObj(n -> Call.of("Relay", "addToBoth", "r" + n % 2, "r" + (1 - n % 2), n < 6))
                .map(this::fresh));

    assertThat(replies.stream().map(SchedulerTest::bodyOf))
        .containsExactlyElementsOf(IntStream.rangeClosed(1, 12).mapToObj(n -> "" + n).toList());
    assertThat(RELAYS.describe(cluster.snapshot())).containsOnlyKeys("Relay/r0", "Relay/r1");
    assertThat(cluster.acrossWorkers(Counter.REEXECUTIONS).getSum()).isPositive();
  }

  @Test
  void repliesOfUniformChainsSpreadOverTheWorkers() {
    start(32, Policy.REPAIR_FIRST);
    open(20_000);
    run(Stream.generate(() -> chain("collect", random.ints(6, 0, 20_000))).limit(1_000));

    LongSummaryStatistics replies = cluster.acrossWorkers(Counter.RETURNS_RECEIVED);
    assertThat(replies.getSum()).isGreaterThan(4_000);
    assertThat((double) replies.getMax()).isLessThan(2 * replies.getAverage());
  }

  @Test
  void repliesThatNeedNoStateSkipTheObjectsThatTheCallsWentThrough() {
    start(32, Policy.REPAIR_ALONE);
    open(1_000);
    List<Reply> replies =
        run(
            IntStream.range(1, 300)
                .mapToObj(n -> chain("pass", IntStream.of(3 * n, 0, 1, 2, 3 * n + 1, 3 * n + 2))));

    assertThat(replies).allMatch(reply -> bodyOf(reply).equals("6"));
    assertThat(cluster.acrossWorkers(Counter.RETURNS_RECEIVED).getSum()).isZero();
  }

  @Test
  void aTransactionThatListsItsKeysHasThemBroughtToIt() {
    start(8, Policy.REPAIR_ALONE);
    open(300);
    List<String> keys = IntStream.range(0, 300).mapToObj(n -> "r" + n).toList();
    Call early = Call.on("Relay", "r299", "add");
    List<Reply> replies =
        run(Stream.of(early, Call.of("Relay", "addToAll", keys), early).map(this::fresh));

    assertThat(replies.stream().map(SchedulerTest::bodyOf)).containsExactly("1", "301", "3");
    assertThat(cluster.acrossWorkers(Counter.RETURNS_RECEIVED).getSum()).isZero();
    assertThat(cluster.acrossWorkers(Counter.LOANS).getSum()).isGreaterThan(200);
  }

  @Test
  void aHuddleThatWouldOverfillItsHostIsGivenUpBeforeItRuns() {
    tuning.prefixBytes = 2 << 20;
    start(16, Policy.HUDDLE_FIRST);
    open(2_001);
    run(IntStream.rangeClosed(1, 2_000).mapToObj(n -> chain("pass", IntStream.of(n, 0))));

    assertThat(cluster.acrossWorkers(Counter.HUDDLES).getMax()).isPositive();
    assertThat(cluster.acrossWorkers(Counter.OVERFULL_PREFIXES).getMax()).isPositive();
  }

  private void start(int workerCount, Policy policy) {
    tuning.policies = List.of(policy);
    cluster =
        new BatchSimulator(
            RELAYS.program(), Placement.even(workerCount), tuning, new HashMap<>(), random);
  }

  private void open(int count) {
    run(IntStream.range(0, count).mapToObj(n -> fresh(Call.of("Relay", "open", "r" + n))));
  }

  private Submission chain(String method, IntStream numbers) {
    List<String> keys = numbers.mapToObj(number -> "r" + number).toList();
    return fresh(Call.on("Relay", keys.getFirst(), method, keys.subList(1, keys.size())));
  }

  private Submission fresh(Call call) {
    return RELAYS.submission("id" + requestCount++, call);
  }

  private List<Reply> run(Stream<Submission> stream) {
    List<Submission> submissions = stream.toList();
    position += submissions.size();
    Batch batch = SerialRun.batchOf(position - submissions.size(), position);
    return cluster.run(batch, submissions).replies();
  }

  private static String bodyOf(Reply reply) {
    return new String(reply.body(), StandardCharsets.UTF_8);
  }
}
