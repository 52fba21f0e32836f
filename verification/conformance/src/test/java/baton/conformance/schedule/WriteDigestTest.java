package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.batch.WriteDigest;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replay's digest must differ if it stores another value, and only then. No workflow here returns
 * anything. A program with another constant stands for a JDK with other rules.
 */
@ParameterizedClass
@EnumSource(names = {"OF_FORMS", "OF_TERMS"})
class WriteDigestTest {
  private static final String SHOP =
      """
      import baton.*;
      import java.time.*;
      import java.util.*;
      public class Shop {
        static int hour() { return 8; }
        record Mail(int hour) implements Effect<Void> {}
        record Seat(int row) {}
        public static class Booking extends Entity implements Deletable {
          int hour;
          final List<String> lines = new ArrayList<>();
          final long[] hours = new long[2];
          final Map<Seat, Integer> prices = new HashMap<>(Map.of(new Seat(1), 1));
          final List<Map<Seat, Integer>> shared = new ArrayList<>();
          final List<Object> kept = new ArrayList<>();
          String last = "";
          /* more */
          Booking(String key) { super(key); }
          @Workflow public void field() { hour += hour(); }
          @Workflow public void list() { lines.add("at " + hour()); }
          @Workflow public void array() { hours[hour() % 2]++; }
          @Workflow public void create() { new Booking(key() + "/" + hour++ + "/" + hour()); }
          @Workflow public void skip() { if (hour() == 8) hour++; }
          @Workflow public void extra() { if (hour() != 8) hour++; }
          @Workflow public void end() { if (hour() == 8) delete(); }
          @Workflow public void grow() { lines.add("x".repeat(1_100_000) + lines.size()); }
          @Workflow public void shift() { lines.addFirst("at " + hour()); }
          @Workflow public void map() { prices.put(new Seat(2), hour()); }
          @Workflow public void toggle() { hour = 1 - hour; }
          @Workflow public void borrow() { shared.add(get(Booking.class, "other").prices()); }
          @Workflow public void lookUp() { hour += shared.getLast().get(new Seat(1)); }
          @Workflow public void scratch() {
            int[] temporary = new int[1];
            temporary[0] = get(Booking.class, "other").prices().size();
          }
          @Workflow public void emptyArray() { kept.add(HexFormat.of().parseHex("")); }
          @Workflow public void exception() {
            kept.add(new MissingResourceException(last, "Prices", "adult"));
            last = "adult";
          }
          Map<Seat, Integer> prices() { return prices; }
        }
        public static class Clerk extends Entity implements Timed, Sender {
          Clerk(String key) { super(key); }
          @Workflow public void timer() { wakeAt(Instant.ofEpochSecond(3_600L * hour())); }
          @Workflow public void effect() { send(new Mail(hour())); }
          @Override public void wake() {}
        }
        @Workflow public static void open() { new Booking("k"); new Booking("other"); new Clerk("k"); }
      }
      """;
  private static final byte[] JAR = compile(SHOP);
  private static final Program USUAL = Programs.load(JAR);
  private static final Program DEVIANT =
      Programs.load(compile(SHOP.replace("return 8", "return 9")));

  @Parameter WriteDigest kind;

  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private final List<Logged> log = new ArrayList<>();
  private Map<StateKey, byte[]> snapshot;
  private SchedulerSimulator cluster;
  private Program program;
  private long position;
  private int requestCount;

  /** A lone call stands, and those of a crowd run on a host. */
  @ParameterizedTest
  @CsvSource({
    "Booking, field",
    "Booking, list",
    "Booking, shift",
    "Booking, map",
    "Booking, array",
    "Booking, create",
    "Booking, skip",
    "Booking, extra",
    "Booking, end",
    "Clerk, timer",
    "Clerk, effect"
  })
  void aReplayThatWritesSomethingElseHasAnotherDigest(String type, String method) {
    for (int callCount : List.of(1, 60)) {
      stored.clear();
      open(kind);
      run(callCount, type, method);
      assertThat(replayedDigests(USUAL)).containsOnly(loggedDigest());
      assertThat(replayedDigests(DEVIANT)).doesNotContain(loggedDigest());
    }
  }

  @Test
  void aBatchOfAnEarlierClusterVersionDigestsOnlyItsReplies() {
    open(WriteDigest.NONE);
    run(60, "Booking", "field");
    assertThat(replayedDigests(DEVIANT)).containsOnly(loggedDigest());
  }

  @Test
  void aLargeBusyEntityIsLeftOutOfBothDigests() {
    open(kind);
    run(1, "Booking", "grow");
    for (String method : List.of("field", "extra", "list", "shift", "field", "scratch")) {
      run(30, "Booking", method);
      run(3, "Booking", "extra");
      cluster.snapshot();
      run(3, "Booking", "scratch");
    }
    assertThat(cluster.total("undigested_writes")).isPositive();
    assertThat(replayedDigests(USUAL)).containsOnly(loggedDigest());
  }

  /** Whether each entity has its old layout and its old hashes depends on when it was encoded. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 40})
  void theDigestDoesNotShowWhenAnEntityWasEncodedAfterADeploy(int callCount) {
    open(kind);
    Review review =
        Compatibility.review(
            JAR,
            compile(SHOP.replace("/* more */", "String note = \"new\";")),
            USUAL.storedKinds(),
            AcceptedLosses.NONE);
    assertThat(review.obstacles()).isEmpty();
    serve(Programs.load(review.code()), kind);
    for (String method : "scratch toggle toggle borrow borrow lookUp scratch".split(" ", -1)) {
      run(callCount, "Booking", method);
    }
    assertThat(replayedDigests(program)).containsOnly(loggedDigest());
  }

  /** The JDK gives out one empty array, and serialises one string once. Decoding parts both. */
  @ParameterizedTest
  @ValueSource(strings = {"emptyArray", "exception"})
  void theDigestDoesNotShowWhatTheJdkHappensToShare(String method) {
    open(kind);
    for (int callCount : List.of(1, 1, 1, 40, 1)) {
      run(callCount, "Booking", method);
    }
    assertThat(replayedDigests(USUAL)).containsOnly(loggedDigest());
  }

  /**
   * In docs/known-issues.md. Only another JDK is known to cause a difference, and that does not
   * replay.
   */
  @Test
  void knownIssueWritesToALargeBusyEntityAreOnlyCounted() {
    open(kind);
    run(1, "Booking", "grow");
    run(30, "Booking", "shift");
    List<Long> digests = replayedDigests(DEVIANT);
    assertThat(cluster.total("undigested_writes")).isPositive();
    assertThatThrownBy(() -> assertThat(digests).doesNotContain(loggedDigest()))
        .isInstanceOf(AssertionError.class);
  }

  private void open(WriteDigest digest) {
    cluster = null;
    serve(USUAL, digest);
    run(1, "Shop", "open");
    serve(USUAL, digest);
  }

  /** Begins a generation, and a log, at a snapshot. */
  private void serve(Program next, WriteDigest digest) {
    snapshot = new HashMap<>(cluster == null ? stored : cluster.snapshot());
    log.clear();
    program = next;
    cluster = simulator(next, stored, Tuning.DEFAULT, new SchedulerSimulator.Options());
    cluster.serve(
        new Batch(position, 0, 11, 13, Limits.DEFAULT)
            .in("", digest, digest == WriteDigest.OF_FORMS));
  }

  private void run(int callCount, String type, String method) {
    byte[] call = program.catalogue().encode(type, type.equals("Shop") ? null : "k", method, "[]");
    for (int i = 0; i < callCount; i++) {
      cluster.submitAll(List.of(new Submission.Call("id" + requestCount++, call)));
    }
    while (cluster.unansweredCount() > 0) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      log.add(result.logged());
      position = result.logged().endPosition();
      assertThat(result.answers())
          .extracting(answer -> new String(answer.reply().body(), UTF_8))
          .allMatch(body -> body.equals("null") || method.equals("end"));
    }
  }

  private long loggedDigest() {
    return log.stream().mapToLong(Logged::digest).sum();
  }

  /** Of replays in lanes and in order, each whole and in little memory. */
  private List<Long> replayedDigests(Program replaying) {
    List<Long> digests = new ArrayList<>();
    for (boolean knowsRunners : List.of(true, false)) {
      for (int budgetBytes : List.of(4 << 10, 256 << 10, 64 << 20)) {
        SchedulerSimulator.Options options = new SchedulerSimulator.Options();
        options.knowsRunners = knowsRunners;
        Tuning tuning = Tuning.DEFAULT.with("budgetBytes", budgetBytes);
        digests.add(simulator(replaying, new HashMap<>(snapshot), tuning, options).replay(log));
      }
    }
    return digests;
  }

  private static SchedulerSimulator simulator(
      Program program,
      Map<StateKey, byte[]> state,
      Tuning tuning,
      SchedulerSimulator.Options options) {
    return new SchedulerSimulator(
        program, Placement.even(3), tuning, state, new SplittableRandom(1), options);
  }

  private static byte[] compile(String source) {
    return Compiler.compile(ApplicationReader.fromSources(source));
  }
}
