package baton.benchmarks.faults;

import static org.assertj.core.api.Assertions.assertThat;

import baton.EffectIds;
import baton.benchmarks.drive.HttpEncoding;
import baton.compiler.application.ApplicationReader;
import baton.testkit.PlainApplication;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each test spoils one detail of a sound history: a job is started, is woken and asks two
 * questions, of which one is answered, and is then read.
 */
class PendingRulesTest {
  private static final String SOURCE =
      """
      import baton.*;

      public class Job extends Entity implements Timed, Sender {
        public record Ask(Job of, int number) implements Effect<Integer> {
          public void onAnswer(Integer answer) { of.hear(answer); }
        }
        static final Index<Integer> LISTED = Index.named("listed");
        int heard;
        Job(String key) { super(key); wakeAt(Request.time().plusMillis(10)); }
        void hear(int answer) { heard += answer; }
        public void wake() {
          if (key().equals("bad")) throw new IllegalStateException("no");
          send(new Ask(this, 1));
          send(new Ask(this, 2));
        }
        @Workflow public static void start(String key) { new Job(key); }
        @Workflow public static void list(String key) { LISTED.add(key, 1); }
        @Workflow public static int heard(Job job) { return job.heard; }
      }
      """;
  private static final String RUN_SOURCE =
      """
      import baton.*;

      public class Nap extends Run<Void> {
        boolean roused;
        Nap(String key) { super(key); }
        protected Void run() {
          await("bell", () -> roused);
          return null;
        }
        @Workflow public static void begin(String key) { new Nap(key).start(); }
        @Workflow public static void rouse(Nap nap) { nap.roused = true; }
        @Workflow(readOnly = true) public static boolean isRoused(Nap nap) { return nap.roused; }
        @Workflow public static int sleepers(Nap nap) { return nap.waitingAt() == null ? 0 : 1; }
      }
      """;
  private static final String FIRST = EffectIds.of(1_010, 4, 0, "Job/j");
  private static final String SECOND = EffectIds.of(1_010, 4, 1, "Job/j");
  private static PlainApplication application;

  private final Map<String, ObjectNode> lines = new LinkedHashMap<>();

  @BeforeAll
  static void compile(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("Job.java"), SOURCE);
    Files.writeString(folder.resolve("Nap.java"), RUN_SOURCE);
    application = new PlainApplication(ApplicationReader.read(folder));
  }

  @BeforeEach
  void recordASoundHistory() {
    call("start", "start", "j", 1, 1_000, null);
    fromFeed("wake", "wake", "Job/j", 4, 1_010);
    delivery("first", FIRST, 1).put("answer", 7);
    delivery("second", SECOND, 2);
    fromFeed("answer", "answer", "Job/j", 6, 1_020).put("effect", FIRST).put("answer", 7);
    call("read", "heard", "j", 8, 1_030, 7);
    add("settled", "settled").put("position", 8);
    add("mark", "mark").put("through", 8);
  }

  @Test
  void acceptsTheSoundHistory() throws IOException {
    assertThat(violations()).isEmpty();
  }

  @Test
  void judgesTimersBesideAnIndex() throws IOException {
    call("listing", "list", "j", 2, 1_000, null);
    assertThat(violations()).isEmpty();

    call("other", "start", "k", 3, 1_000, null);
    assertBroken(Promise.TIMERS, "Job/k was due");
  }

  @Test
  void catchesAnEarlyWake() throws IOException {
    lines.get("wake").put("time", 1_009);
    assertBroken(Promise.TIMERS, "no timer was due");
  }

  @Test
  void catchesASecondWake() throws IOException {
    fromFeed("again", "wake", "Job/j", 5, 1_010);
    assertBroken(Promise.TIMERS, "no timer was due");
  }

  @Test
  void catchesALostTimerThatNoReplyShows() throws IOException {
    call("other", "start", "k", 2, 1_000, null);
    assertBroken(Promise.TIMERS, "Job/k was due");
  }

  @Test
  void acceptsATimerThatIsNotYetDueAndOneThatIsBackingOff() throws IOException {
    call("late", "start", "k", 7, 1_025, null);
    call("bad", "start", "bad", 2, 1_000, null);
    fromFeed("failure", "wake", "Job/bad", 3, 1_010)
        .put("status", "aborted")
        .putObject("error")
        .put("type", "java.lang.IllegalStateException")
        .put("message", "no");
    assertThat(violations()).isEmpty();

    lines.get("failure").put("status", "committed");
    assertBroken(Promise.SERIAL, "the plain classes give aborted");
  }

  @Test
  void catchesASecondAnswer() throws IOException {
    fromFeed("again", "answer", "Job/j", 7, 1_020).put("effect", FIRST).put("answer", 7);
    assertBroken(Promise.EFFECTS, "no effect was pending");
  }

  @Test
  void catchesALostAnswer() throws IOException {
    lines.remove("answer");
    assertBroken(Promise.DURABLE, "the plain classes give committed 0");
  }

  @Test
  void catchesAnAnswerThatNobodyGave() throws IOException {
    lines.get("first").put("answer", 8);
    assertBroken(Promise.EFFECTS, "no receiver gave");
  }

  @Test
  void catchesADeliveryWithAnotherBody() throws IOException {
    delivery("changed", SECOND, 3);
    assertBroken(Promise.EFFECTS, "did not send");
  }

  @Test
  void catchesAnEffectOfARunThatDidNotCount() throws IOException {
    delivery("phantom", EffectIds.of(1_009, 4, 0, "Job/j"), 1);
    assertBroken(Promise.EFFECTS, "did not send");

    delivery("phantom", EffectIds.of(1_010, 5, 0, "Job/j"), 1);
    assertBroken(Promise.EFFECTS, "no transaction has the position");
  }

  @Test
  void catchesAnEffectThatIsNeverDelivered() throws IOException {
    lines.remove("second");
    assertBroken(Promise.EFFECTS, "never delivered");
  }

  @Test
  void catchesAWakeAtTheSamePositionAsARequest() throws IOException {
    call("other", "heard", "j", 4, 1_010, 0);
    assertThat(violations().getFirst().evidence()).contains("share position 4");
  }

  @Test
  void refusesAFeedThatEndsBeforeTheLastReply() throws IOException {
    lines.get("mark").put("through", 7);
    assertBroken(Promise.WHOLE, "the feed ends at 7");
  }

  @Test
  void acceptsAWakeThatFindsARunStillWaiting() throws IOException {
    call("begin", "Nap", "begin", "n", 2, 1_000, null);
    fromFeed("idle", "wake", "Nap/n", 3, 1_000);
    call("look", "Nap", "sleepers", "n", 7, 1_020, 1);
    assertThat(violations()).isEmpty();
  }

  @Test
  void catchesARunThatGoesOnBeforeItsWaitIsOver() throws IOException {
    call("begin", "Nap", "begin", "n", 2, 1_000, null);
    fromFeed("early", "wake", "Nap/n", 3, 1_000);
    call("look", "Nap", "sleepers", "n", 7, 1_020, 0);
    assertBroken(Promise.SERIAL, "the plain classes give committed 1");
  }

  @Test
  void catchesASignalledRunThatIsNeverWoken() throws IOException {
    call("begin", "Nap", "begin", "n", 2, 1_000, null);
    call("rouse", "Nap", "rouse", "n", 3, 1_000, null);
    assertBroken(Promise.TIMERS, "Nap/n was due");

    fromFeed("stretch", "wake", "Nap/n", 5, 1_010);
    assertThat(violations()).isEmpty();
  }

  @Test
  void aLaterReadDoesNotHideARunThatIsNeverWoken() throws IOException {
    call("begin", "Nap", "begin", "n", 2, 1_000, null);
    call("rouse", "Nap", "rouse", "n", 3, 1_000, null);
    ObjectNode reply = HttpEncoding.JSON.createObjectNode().put("id", "late").put("status", "read");
    reply.put("asOf", 8).put("time", 2_000).put("result", true);
    WorkloadCall read = WorkloadCall.of("late", "Nap", "isRoused", "[\"n\"]");
    lines.put("late", HttpEncoding.JSON.valueToTree(new Observation(read, 9, 9, reply)));

    assertBroken(Promise.TIMERS, "Nap/n was due");
  }

  private void assertBroken(Promise promise, String evidence) throws IOException {
    assertThat(violations())
        .singleElement()
        .satisfies(
            found -> assertThat(found.promises()).contains(promise),
            found -> assertThat(found.evidence()).contains(evidence));
  }

  private List<Checker.Violation> violations() throws IOException {
    History history = History.of(List.<JsonNode>copyOf(lines.values()));
    return new Checker(application.newTestkit(), false).check(history);
  }

  private void call(
      String id, String method, String key, long position, long time, Integer result) {
    call(id, "Job", method, key, position, time, result);
  }

  private void call(
      String id, String type, String method, String key, long position, long time, Integer result) {
    ObjectNode reply =
        HttpEncoding.JSON.createObjectNode().put("id", id).put("status", "committed");
    reply.put("position", position).put("time", time).put("result", result);
    WorkloadCall call = WorkloadCall.of(id, type, method, "[\"" + key + "\"]");
    lines.put(id, HttpEncoding.JSON.valueToTree(new Observation(call, position, position, reply)));
  }

  private ObjectNode fromFeed(String name, String kind, String entity, long position, long time) {
    return add(name, kind)
        .put("entity", entity)
        .put("id", "§" + position)
        .put("status", "committed")
        .put("position", position)
        .put("time", time)
        .putNull("result");
  }

  private ObjectNode delivery(String name, String id, int number) {
    ObjectNode event = add(name, "delivery").putObject("event");
    event.put("id", id).put("type", "Ask").put("subject", "Job/j");
    event.putObject("data").put("of", "j").put("number", number);
    return lines.get(name);
  }

  private ObjectNode add(String name, String kind) {
    lines.put(name, HttpEncoding.JSON.createObjectNode().put("kind", kind));
    return lines.get(name);
  }
}
