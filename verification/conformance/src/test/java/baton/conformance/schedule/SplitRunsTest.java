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
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A first run may be split over workers or a rehearsal's fetches, and finds objects in the cache. A
 * replay runs on one stack from stored bytes. Both must give the same replies and bytes.
 */
class SplitRunsTest {
  private static final String SHOP =
      """
      import baton.*;
      public class Product extends Entity {
        enum Kind { PLAIN }
        public static class Maker extends Entity {
          Maker(String key) { super(key); }
          String name() { return "the firm " + key(); }
        }
        private final Maker maker;
        private final Kind kind = Kind.values()[0];
        private String text = "x".repeat(3_000);
        /* more */
        Product(String key) { super(key); maker = new Maker("maker of " + key); }
        @Workflow public static void stock() { for (int n = 0; n < 8; n++) new Product("p" + n); }
        @Workflow public String quote() {
          String[] words = maker.name().split(" ");
          words[0] = "The";
          return String.join(" ", words);
        }
        @Workflow public void rewrite() { text = "short"; }
      }
      """;

  private static final byte[] TILLS =
      compile(
          """
          import baton.*;
          import java.util.*;
          public class Till extends Entity {
            private static final RuntimeException SHUT = new IllegalStateException("shut");
            private RuntimeException failure;
            Till(String key) { super(key); }
            int spin(int turns) { int sum = 0; for (int n = 0; n != turns; n++) sum += n; return sum; }
            int refuse() { spin(300_000); throw SHUT; }
            int fail() { return 1 / spin(0); }
            RuntimeException make() { return new IllegalStateException("made"); }
            static Till till(String key) { return get(Till.class, key); }
            @Workflow public static void open() { for (int n = 0; n < 8; n++) new Till("t" + n); }
            void keep() { failure = new IllegalStateException("kept"); }
            int rethrow() { throw failure; }
            int takeOut() { RuntimeException taken = failure; failure = null; throw taken; }
            @Workflow public static void store() { till("t3").keep(); }
            @Workflow public static int stored() { return 1 + till("t3").rethrow(); }
            @Workflow public static int takenOut() { return 1 + till("t3").takeOut(); }
            @Workflow public static int endless() { return 1 + till("t1").spin(-1); }
            @Workflow public static int constant() { return 1 + till("t1").refuse(); }
            @Workflow public static int beneathAStream() {
              till("t0").spin(300_000);
              return List.of("t1", "t2").stream().mapToInt(key -> till(key).fail()).sum();
            }
            @Workflow public static int madeElsewhere() {
              till("t0").spin(300_000);
              throw till("t1").make();
            }
          }
          """);

  private final Map<StateKey, byte[]> stored = new HashMap<>();
  private Limits limits = Limits.DEFAULT;
  private boolean comparesBytes = true;
  private long position;
  private int requestCount;

  @ParameterizedTest
  @CsvSource({
    "/* more */, int added;",
    "enum Kind { PLAIN }, @baton.Migration(2) enum Kind { @Renamed(\"PLAIN\") USUAL }"
  })
  void whatIsOnlyReadAfterADeployKeepsItsBytes(String before, String after) {
    Program next = stockAndDeploy(SHOP.replace(before, after));
    Map<StateKey, byte[]> old = new HashMap<>(stored);

    assertThat(runAndReplay(next, 4, quotes())).allMatch(reply -> reply.contains("The firm"));
    old.forEach((key, bytes) -> assertThat(stored.get(key)).isEqualTo(bytes));

    runAndReplay(next, 4, List.of(Call.on("Product", "p0", "rewrite")));
    assertThat(stored.get(new StateKey("Product", "p0"))).hasSizeLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"endless", "constant", "beneathAStream", "madeElsewhere"})
  void theTraceOfAnAbortIsThatOfOneStack(String workflow) {
    Program program = Programs.loadTracing(TILLS);
    limits = limits.withLoopTurns(1_000_000);
    runAndReplay(program, 1, List.of(Call.of("Till", "open")));

    for (int workers : new int[] {1, 4}) {
      assertThat(runAndReplay(program, workers, List.of(Call.of("Till", workflow))))
          .singleElement()
          .asString()
          .contains("\"trace\":[\"Till.");
    }
  }

  @Test
  void groupsMayAllReadWhatAnEarlierBatonStoredInAnotherForm() {
    Program program = stockAndDeploy(SHOP);
    // These decode as before, but are not what an encoder writes.
    stored.replaceAll(
        (key, bytes) -> key.isEntity() ? Arrays.copyOf(bytes, bytes.length + 1) : bytes);
    comparesBytes = false;

    assertThat(runAndReplay(program, 4, quotes())).allMatch(reply -> reply.contains("The firm"));
  }

  @Test
  void anEntityThatIsOverALoweredLimitAbortsTheSameWhereverItsFramesRun() {
    Program program = stockAndDeploy(SHOP);
    limits =
        new Limits(
            limits.calls(), limits.depth(), limits.loopTurns(), limits.allocatedBytes(), 2_000);

    assertThat(runAndReplay(program, 4, quotes())).hasSize(32);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stored", "takenOut"})
  void theTraceOfAStoredExceptionDoesNotDependOnWhenItWasDecoded(String workflow) {
    Program program = Programs.loadTracing(TILLS);
    runAndReplay(program, 1, List.of(Call.of("Till", "open")));
    Map<StateKey, byte[]> before = new HashMap<>(stored);
    Call store = Call.of("Till", "store");
    Call rethrow = Call.of("Till", workflow);

    String together = runAndReplay(program, 1, List.of(store, rethrow)).getLast();
    stored.clear();
    stored.putAll(before);
    runAndReplay(program, 1, List.of(store));

    assertThat(together).contains("kept");
    assertThat(runAndReplay(program, 1, List.of(rethrow))).containsExactly(together);
  }

  private static byte[] compile(String source) {
    return Compiler.compile(ApplicationReader.fromSources(source));
  }

  private static List<Call> quotes() {
    return IntStream.range(0, 32).mapToObj(n -> Call.on("Product", "p" + n / 4, "quote")).toList();
  }

  private Program stockAndDeploy(String source) {
    byte[] jar = compile(SHOP);
    Program first = Programs.load(jar);
    runAndReplay(first, 1, List.of(Call.of("Product", "stock")));
    Review review =
        Compatibility.review(jar, compile(source), first.storedKinds(), AcceptedLosses.NONE);
    assertThat(review.obstacles()).isEmpty();
    return Programs.load(review.code());
  }

  /** Returns the replies, having checked that replays on two sizes of cluster agree. */
  private List<String> runAndReplay(Program program, int workers, List<Call> calls) {
    Map<StateKey, byte[]> before = new HashMap<>(stored);
    SchedulerSimulator cluster = newCluster(program, workers, stored);
    cluster.serve(new Batch(position, 0, 11, 13, limits));
    for (Call call : calls) {
      byte[] bytes =
          program
              .catalogue()
              .encode(call.className(), call.key(), call.method(), call.argumentsJson());
      cluster.submitAll(List.of(new Submission.Call("r" + requestCount++, bytes)));
    }
    List<Logged> log = new ArrayList<>();
    List<String> replies = new ArrayList<>();
    while (cluster.unansweredCount() > 0) {
      SchedulerSimulator.Result result = cluster.runBatch(0);
      log.add(result.logged());
      result.answers().forEach(answer -> replies.add(new String(answer.reply().body(), UTF_8)));
    }
    position = log.getLast().endPosition();
    cluster.snapshot();
    for (int replayers : new int[] {1, 3}) {
      SchedulerSimulator other = newCluster(program, replayers, new HashMap<>(before));
      log.forEach(logged -> assertThat(other.replay(List.of(logged))).isEqualTo(logged.digest()));
      Map<StateKey, byte[]> replayed = other.snapshot();
      if (comparesBytes) {
        stored.forEach(
            (key, bytes) -> assertThat(replayed.get(key)).as("%s", key).isEqualTo(bytes));
      }
    }
    return replies;
  }

  private static SchedulerSimulator newCluster(
      Program program, int workers, Map<StateKey, byte[]> state) {
    return new SchedulerSimulator(
        program,
        Placement.even(workers),
        Tuning.DEFAULT,
        state,
        new SplittableRandom(1),
        new SchedulerSimulator.Options());
  }
}
