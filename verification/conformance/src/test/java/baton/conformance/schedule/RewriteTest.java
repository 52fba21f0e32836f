package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.settings.Tuning;
import baton.engine.state.StateKey;
import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.simulator.cluster.EventLoop;
import baton.simulator.cluster.RandomTuning;
import baton.simulator.scheduler.RandomSchedulerTuning;
import baton.simulator.scheduler.SchedulerCluster;
import baton.simulator.scheduler.SchedulerHistory;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A purge's rewrites, among other requests and through crashes, remove dropped values only. */
class RewriteTest {
  private static final int TILL_COUNT = 12;
  private static final String SECRET = "someone@example.org";
  private static final String SOURCE =
      """
      import baton.*;
      public class Till extends Entity {
        private long cents = 100;
        private String padding = "x".repeat(key().length() % 2 * 2000);
        private String email = "someone@example.org";
        Till(String key) { super(key); }
        long balance() { return cents; }
        void add(long more) { cents += more; }
        @Workflow public static void open(String key) { new Till(key); }
        @Workflow public static long look(Till till, Till other) { return till.balance() + other.balance(); }
        @Workflow public static void pay(Till from, Till to) { from.add(-1); to.add(1); }
      }
      """;
  private static final byte[] FIRST_JAR = jarOf(SOURCE);
  private static final Program FIRST = Programs.load(FIRST_JAR);
  private static final Program DROPPED = withoutEmail();

  private final List<Submission> unanswered = new ArrayList<>();
  private SplittableRandom random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("baton.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCrashKeepsADroppedValueOrLosesAnother(int seed) {
    EventLoop loop = new EventLoop(seed, null);
    random = loop.random;
    IntStream.range(0, TILL_COUNT).forEach(till -> unanswered.add(call(FIRST, "open", till)));
    SchedulerHistory history = new SchedulerHistory(FIRST);
    runThroughCrashes(loop, history);

    long[] expected = submitRewritesAmongOthers();
    history.deploy(DROPPED);
    runThroughCrashes(loop, history);

    checkTills(history.snapshot(), expected);
  }

  private void runThroughCrashes(EventLoop loop, SchedulerHistory history) {
    for (int life = 1; !unanswered.isEmpty() || !history.isAllInSnapshot(); life++) {
      assertThat(life).isLessThan(1_000);
      SchedulerCluster generation =
          new SchedulerCluster(
              loop,
              history,
              RandomSchedulerTuning.next(random),
              RandomTuning.tighten(Tuning.DEFAULT, random),
              /* isTracing= */ false,
              answer -> {
                assertThat(answer.reply().status()).isEqualTo(SubmissionReply.Status.COMMITTED);
                unanswered.remove(answer.request().submission());
              });
      unanswered.forEach(submission -> generation.submit(() -> submission));
      loop.runFor(life * loop.span(1_000, 20_000));
      generation.end(true);
    }
  }

  private static void checkTills(Map<StateKey, byte[]> stored, long[] expected) {
    for (int till = 0; till < TILL_COUNT; till++) {
      byte[] state = stored.get(new StateKey("Till", "" + till));
      assertThat(new String(state, ISO_8859_1)).doesNotContain(SECRET);
      assertThat(DROPPED.stateJson(DROPPED.entityTypes().getFirst(), "" + till, state))
          .containsPattern("\"cents\": ?" + expected[till] + "\\b");
    }
  }

  /** Half of the tills are only read, so nothing but a rewrite stores them. Returns the sums. */
  private long[] submitRewritesAmongOthers() {
    long[] cents = IntStream.range(0, TILL_COUNT).mapToLong(_ -> 100).toArray();
    for (int till = 0; till < TILL_COUNT; till++) {
      byte[] rewrite = new InternalCall.Rewrite("Till", "" + till).toBytes();
      unanswered.add(new Submission.Call("rewrite-" + till, rewrite));
      int from = 2 * random.nextInt(TILL_COUNT / 4) + TILL_COUNT / 2 * random.nextInt(2);
      int to = 2 * random.nextInt(TILL_COUNT / 2);
      cents[from]--;
      cents[to]++;
      unanswered.add(call(DROPPED, "pay", from, to));
      unanswered.add(call(DROPPED, "look", till, random.nextInt(TILL_COUNT)));
    }
    Collections.shuffle(unanswered, random);
    return cents;
  }

  private Submission call(Program program, String workflow, int... tills) {
    List<String> keys = IntStream.of(tills).mapToObj(till -> "\"" + till + "\"").toList();
    return new Submission.Call(
        "id" + random.nextLong(),
        program.catalogue().encode("Till", null, workflow, keys.toString()));
  }

  private static Program withoutEmail() {
    byte[] next = jarOf(SOURCE.replaceFirst("private String email.*", ""));
    AcceptedLosses consent = new AcceptedLosses(Set.of("Till.email"), false);
    BitSet everything = new BitSet();
    everything.set(0, 1_000);
    return Programs.load(Compatibility.review(FIRST_JAR, next, everything, consent).code());
  }

  private static byte[] jarOf(String source) {
    return Compiler.compile(ApplicationReader.fromSources(source));
  }
}
