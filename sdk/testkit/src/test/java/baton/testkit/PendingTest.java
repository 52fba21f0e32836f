package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.PendingEffect;
import baton.steps.program.Program;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Timers, effects and deletion mean the same uncompiled and in every mode of compiled code. */
class PendingTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;

      interface Asks<T> extends Effect<List<T>> {}
      record Word(String text) {}
      record Ask(Job of, int number) implements Asks<Word> {
        public void onAnswer(List<Word> words) { of.hear(words.get(0).text()); }
      }
      record Note(List<String> lines) implements Effect<String> {
        public void onAnswer(String answer) {}
      }
      record Pay(String name) implements Effect<Void> {
        public String idempotencyKey() { return name.equals("far") ? "lines-" + Job.diary().read().size() : name; }
      }
      record Quit(Job of) implements Effect<Void> {
        public String idempotencyKey() { of.delete(); return "quit"; }
      }
      sealed interface Means {}
      record Card(String brand) implements Means {}
      record Bill(int httpStatus, Optional<Word> note, Map<String, Word> parts, Means means, double cents) {}
      record Verdict(int httpStatus, Bill bill) {}
      record Charge(Job of) implements Effect<Verdict> {
        public void onAnswer(Verdict verdict) { Job.diary().write(verdict.toString()); }
      }
      class Diary extends Entity {
        final List<Object> lines = new ArrayList<>();
        Diary(String key) { super(key); }
        void write(Object line) { lines.add(line); }
        @Workflow public List<Object> read() { return List.copyOf(lines); }
      }
      abstract class Sleeper extends Entity implements Timed {
        Sleeper(String key) { super(key); wakeAt(Request.time().plusNanos(9_000_001)); }
      }
      public class Job extends Sleeper implements Sender, Deletable {
        boolean fails;
        Job(String key) { super(key); }
        static Diary diary() { return Entity.get(Diary.class, "d"); }
        void hear(String text) { diary().write(text + " in " + Request.id()); }
        public void wake() { hear("woken"); if (fails) throw new IllegalStateException("no"); }
        @Workflow public static void open() { new Diary("d"); new Job("j"); }
        @Workflow public static void reopen() { new Job("j"); }
        @Workflow public void fail(boolean on) { fails = on; }
        @Workflow public void ask() { send(new Ask(this, 1)); send(new Ask(this, 2)); }
        @Workflow public void pay(String name) { send(new Pay(name)); }
        @Workflow public void quit() { send(new Quit(this)); }
        @Workflow public void charge() { send(new Charge(this)); }
        @Workflow public void note() {
          List<String> lines = new ArrayList<>(List.of("sent"));
          send(new Note(lines));
          lines.add("later");
        }
        @Workflow public static void undone(Job job) {
          ((Timed) job).cancelWake();
          job.send(new Ask(job, 3));
          throw new IllegalStateException("no");
        }
        @Workflow public static String end(Job job) {
          job.delete();
          try {
            Entity.get(Job.class, "j").fail(true);
            return "found";
          } catch (NotFound gone) {
            return "gone";
          }
        }
        @Workflow public static void recreate(Job job) { job.delete(); new Job("j"); }
        @Workflow public static void rearm(Job job) { job.delete(); job.wakeAt(Request.time()); }
        @Workflow public static void callAgain(Job job) { job.delete(); job.fail(true); }
        @Workflow public static void store(int depth) {
          Job job = Entity.get(Job.class, "j");
          diary().write(depth == 0 ? job : depth == 1 ? new Ask(job, 0) : new ArrayList<>(List.of(Optional.of(job))));
        }
      }
      """;

  private static final PlainApplication PLAIN =
      new PlainApplication(ApplicationReader.fromSources(SOURCE));
  private static final Program COMPILED = Testkit.compile(ApplicationReader.fromSources(SOURCE));

  static Stream<Testkit> compiled() {
    return Stream.of(Mode.values()).map(mode -> opened(new CompiledTestkit(COMPILED, mode)));
  }

  static Stream<Testkit> all() {
    return Stream.concat(Stream.of(opened(PLAIN.newTestkit())), compiled());
  }

  private static Testkit opened(Testkit testkit) {
    testkit.run(Call.of("Job", "open")).result();
    return testkit;
  }

  @ParameterizedTest
  @MethodSource("all")
  void aTimerWakesOnceNeverEarlyAndSurvivesAnAbort(Testkit testkit) {
    assertThat(testkit.wake("Job/j", Instant.ofEpochMilli(9))).isEqualTo(Reply.GAP);
    testkit.run(Call.on("Job", "j", "fail", true));
    assertThat(testkit.wake("Job/j", Instant.ofEpochMilli(10)).errorMessage()).isEqualTo("no");
    testkit.run(Call.on("Job", "j", "fail", false));
    assertThat(testkit.dueTime("Job/j")).contains(Instant.ofEpochMilli(10));
    assertThat(testkit.wake("Job/j", Instant.ofEpochMilli(10)).committed()).isTrue();
    assertThat(testkit.dueTime("Job/j")).isEmpty();
    assertThat(testkit.dueTime("Diary/d")).isEmpty();
    assertThat(testkit.wake("Job/j", Instant.ofEpochMilli(11))).isEqualTo(Reply.GAP);
    assertThat(testkit.wake("Job/none", Instant.ofEpochMilli(11))).isEqualTo(Reply.GAP);
    assertThat(diary(testkit)).containsExactly("woken in §6");
  }

  @ParameterizedTest
  @MethodSource("all")
  void oneAnswerCommitsAndUntilThenTheSenderCannotBeDeleted(Testkit testkit) {
    testkit.run("ask", Instant.ofEpochMilli(5), Call.on("Job", "j", "ask"));
    String id = "5-2-1-cdfb4bb7179722f2";
    assertThat(testkit.pendingEffects("Job/j"))
        .hasSize(2)
        .endsWith(new PendingEffect(id, "Ask", "{\"of\":\"j\",\"number\":2}"));
    assertThat(testkit.run(Call.of("Job", "end", "j")).errorType())
        .isEqualTo("java.lang.IllegalStateException");
    assertThat(testkit.answer("Job/j", id, "[]").errorType()).endsWith("IndexOutOfBoundsException");
    assertThat(testkit.answer("Job/j", id, "[{\"text\":\"yes\"}]").committed()).isTrue();
    assertThat(testkit.answer("Job/j", id, "[{\"text\":\"again\"}]")).isEqualTo(Reply.GAP);
    assertThat(diary(testkit)).containsExactly("yes in §5");
    assertThat(testkit.pendingEffects("Job/j")).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("all")
  void anEffectWhoseKeyDeletesItsSenderIsNotSent(Testkit testkit) {
    assertThat(testkit.run(Call.on("Job", "j", "quit")).committed()).isFalse();
    assertThat(testkit.state()).containsKey("Job/j");
    assertThat(testkit.pendingEffects("Job/j")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("all")
  void anEffectShowsWhatItHeldWhenItWasSent(Testkit testkit) {
    testkit.run(Call.on("Job", "j", "note")).result();
    assertThat(testkit.pendingEffects("Job/j").getFirst().json())
        .isEqualTo("{\"lines\":[\"sent\"]}");
  }

  @ParameterizedTest
  @MethodSource("all")
  void anEffectKeepsTheKeyThatItChoseWhenItWasSent(Testkit testkit) {
    for (String name : List.of("a/{b}", "far", "two\r\nlines", "x".repeat(256))) {
      testkit.run(Call.on("Job", "j", "pay", name)).result();
    }
    testkit.wake("Job/j", Instant.ofEpochMilli(10)).result();
    assertThat(testkit.run(Call.on("Job", "j", "pay", " ")).errorMessage()).endsWith("is blank");
    assertThat(testkit.pendingEffects("Job/j"))
        .map(PendingEffect::idempotencyKey)
        .map(key -> key.replaceFirst("^[0-9a-f]{64}$", "a digest"))
        .containsExactly("a/{b}", "lines-0", "a digest", "a digest");
    assertThat(testkit.pendingEffects("Job/j").getFirst())
        .extracting(PendingEffect::name, PendingEffect::json)
        .containsExactly("Pay", "{\"name\":\"a/{b}\"}");
  }

  @ParameterizedTest
  @MethodSource("all")
  void anAnswerTakesFromAResponseOnlyWhatItHasAPlaceFor(Testkit testkit) {
    String body =
        """
        {"new": [{"bill": 1}], "bill": {"httpStatus": 7, "note": {"text": "a", "new": 1},
         "parts": {"new": {"new": {}, "text": "b"}}, "cents": -0.0,
         "means": {"new": {"@type": "Other"}, "brand": "c", "@type": "Card"}}}
        """;
    respond(testkit, Call.on("Job", "j", "charge"), 201, body);
    respond(testkit, Call.on("Job", "j", "charge"), 402, "Payment Required");
    respond(testkit, Call.on("Job", "j", "pay", "p"), 200, "OK");
    assertThat(testkit.pendingEffects("Job/j")).isEmpty();
    respond(testkit, Call.on("Job", "j", "ask"), 200, "[{\"text\":\"yes\",\"new\":null}]");
    assertThat(diary(testkit))
        .containsExactly(
            "Verdict[httpStatus=201, bill=Bill[httpStatus=7, note=Optional[Word[text=a]],"
                + " parts={new=Word[text=b]}, means=Card[brand=c], cents=-0.0]]",
            "Verdict[httpStatus=402, bill=null]",
            "yes in §9");
  }

  @ParameterizedTest
  @MethodSource("all")
  void anAbortUndoesTimersEffectsAndDeletions(Testkit testkit) {
    Map<String, String> before = testkit.state();
    assertThat(before.get("Job/j")).endsWith("wakes at 10");
    assertThat(testkit.run(Call.of("Job", "undone", "j")).errorMessage()).isEqualTo("no");
    assertThat(testkit.run(Call.of("Job", "recreate", "j")).errorType())
        .isEqualTo("baton.Unsupported");
    assertThat(testkit.run(Call.of("Job", "rearm", "j")).errorType())
        .isEqualTo("baton.Unsupported");
    assertThat(testkit.state()).isEqualTo(before);
  }

  @ParameterizedTest
  @MethodSource("all")
  void deletionCancelsTheTimerAndFreesTheKey(Testkit testkit) {
    assertThat(testkit.run(Call.of("Job", "end", "j")).result().asText()).isEqualTo("gone");
    assertThat(testkit.state()).containsOnlyKeys("Diary/d");
    assertThat(testkit.wake("Job/j", Instant.ofEpochMilli(10))).isEqualTo(Reply.GAP);
    assertThat(testkit.run(Call.of("Job", "reopen")).committed()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("compiled")
  void nothingCanDangle(Testkit testkit) {
    assertThat(testkit.run(Call.of("Job", "callAgain", "j")).errorMessage())
        .isEqualTo("Job/j was deleted earlier in this request");
    for (int depth = 0; depth < 3; depth++) {
      assertThat(testkit.run(Call.of("Job", "store", depth)).errorMessage())
          .contains("reference to the Deletable Job/j");
    }
  }

  private static void respond(Testkit testkit, Call sending, int status, String body) {
    testkit.run(sending).result();
    testkit.answer("Job/j", testkit.pendingEffects("Job/j").getLast().id(), status, body).result();
  }

  private static List<String> diary(Testkit testkit) {
    return testkit
        .run(Call.on("Diary", "d", "read"))
        .result()
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }
}
