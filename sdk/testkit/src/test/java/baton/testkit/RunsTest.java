package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.RunStatus;
import baton.abi.jar.ProgramIndex;
import baton.compiler.application.ApplicationReader;
import baton.steps.program.Program;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What a run does, uncompiled and compiled. */
class RunsTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.time.*;
      import java.util.*;

      class Till extends Entity {
        int total;
        boolean isBroken;
        Till(String key) { super(key); }
        @Workflow public static void open() { new Till("t"); }
        @Workflow public void setBroken(boolean isBroken) { this.isBroken = isBroken; }
        @Workflow public int add(int amount) {
          total += amount;
          if (isBroken) throw new IllegalStateException("broken");
          return total;
        }
      }

      public class Sale extends Run<Till> implements Deletable {
        record Charge(int cents) implements Effect<Integer> {}
        record Thanks() implements Effect<Void> {}

        final List<Integer> offers = new ArrayList<>();
        String ending = "";

        Sale(String key) { super(key); }

        @Workflow public static synchronized void begin() { new Sale("s").start(); }
        @Workflow public synchronized void offer(int cents) { offers.add(cents); }
        @Workflow public int count() { return offers.size(); }
        @Workflow public int best() { return new Best(ending, key().length()).size(); }
        @Workflow public void remove() { delete(); }
        record Best(String name, int size) {}

        @Override protected Duration keepFor() { return Duration.ofSeconds(100); }

        @Override protected synchronized Till run() {
          Till till = Entity.get(Till.class, "t");
          int rounds = 0;
          try {
            while (await("offer", Instant.ofEpochSecond(60), () -> offers.size() >= 2)) {
              rounds++;
              int cents = offers.removeFirst() + offers.removeFirst();
              till.add(await("charge", ask(new Charge(cents))) * rounds);
            }
            refuseCancel();
            sleep("pause", Duration.ZERO);
            return till;
          } finally {
            ending = "finally after " + rounds;
            send(new Thanks());
          }
        }
      }

      class Offer extends Run<Integer> implements Deletable {
        Offer(String key) { super(key); }
        @Workflow public static void make() { new Offer("o").start(); new Offer("brief").start(); }
        @Override protected Duration keepFor() { return Duration.ofSeconds(result().orElseThrow()); }
        @Override protected Integer run() { sleep("open", Duration.ZERO); return key().equals("o") ? 90 : 0; }
      }

      class Lender extends Run<Integer> {
        Object kept;
        Lender(String key) { super(key); }
        @Workflow public static void lend(String way) { Lender l = new Lender("l"); l.kept = way; l.start(); }
        @Workflow public void take() { kept = Entity.get(Lender.class, "l").kept; }
        @Override protected Integer run() {
          Answer<Integer> answer = ask(new Sale.Charge(1));
          Lender other = new Lender("other");
          other.kept = kept.equals("list") ? new ArrayList<>(List.of(answer))
              : kept.equals("lambda") ? (Runnable) () -> answer.get() : answer;
          if (kept.equals("briefly")) other.kept = null;
          kept = answer;
          return await("answer", answer);
        }
      }

      class Peek extends Run<Void> {
        final List<String> names = new ArrayList<>(List.of("a"));
        final int[] cells = {0};
        final Peek other;
        final int mode;
        String name = "a";

        Peek(String key, Peek other, int mode) { super(key); this.other = other; this.mode = mode; }

        @Workflow public static void peek(int mode) { new Peek("p", new Peek("o", null, 0), mode).start(); }

        @Override protected Void run() {
          Deque<Integer> queue = new ArrayDeque<>(List.of(1));
          int[] polls = {0};
          await("never", () -> mode == 0 ? queue.poll() == null : mode == 8 ? ++polls[0] > 3 : offends());
          return null;
        }

        private boolean offends() {
          switch (mode) {
            case 1 -> names.add("b");
            case 2 -> name = names.getFirst();
            case 3 -> names.set(0, name);
            case 4 -> Request.time();
            case 5 -> waitingAt();
            case 6 -> other.result();
            case 7 -> Entity.find(Till.class, "t");
            case 9 -> cells[0]++;
            default -> {
              new ArrayList<>(names).add("a copy is the condition's own");
              Arrays.sort("and so is this array".toCharArray());
            }
          }
          return false;
        }
      }
      """;
  private static final PlainApplication PLAIN =
      new PlainApplication(ApplicationReader.fromSources(SOURCE));
  private static final Program COMPILED = Testkit.compile(ApplicationReader.fromSources(SOURCE));
  private static final String SALE = "Sale/s";

  static Stream<Testkit> both() {
    return Stream.of(PLAIN.newTestkit(), new CompiledTestkit(COMPILED, Mode.REMOTE))
        .map(RunsTest::withASale);
  }

  private static Testkit withASale(Testkit kit) {
    kit.run(Call.of("Till", "open")).result();
    kit.run(Call.of("Sale", "begin")).result();
    return kit;
  }

  @ParameterizedTest
  @MethodSource("both")
  void aWakeDoesNothingUntilTheWaitIsOver(Testkit kit) {
    assertThat(kit.wake(SALE, second(1))).isEqualTo(Reply.GAP);
    offer(kit, 3);
    assertThat(kit.wake(SALE, second(1))).isEqualTo(Reply.GAP);
    assertThat(kit.dueTime(SALE)).contains(second(60));

    offer(kit, 4);
    assertThat(kit.dueTime(SALE)).contains(second(1));
    kit.wake(SALE, second(2)).result();

    assertThat(kit.status(SALE).json()).isEqualTo("{\"state\":\"waiting\",\"at\":\"charge\"}");
    assertThat(kit.pendingEffects(SALE).getFirst().json()).isEqualTo("{\"cents\":7}");
    assertThat(kit.dueTime(SALE)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("both")
  void aMethodThatOnlyReadsLeavesTheTimerAlone(Testkit kit) {
    kit.run(Call.on("Sale", "s", "best")).result();
    kit.status(SALE).result();

    assertThat(kit.dueTime(SALE)).contains(second(60));
  }

  @ParameterizedTest
  @MethodSource("both")
  void anExceptionUndoesOnlyItsStretchWhichCanThenBeTriedAgain(Testkit kit) {
    offer(kit, 3);
    offer(kit, 4);
    kit.wake(SALE, second(1)).result();
    answer(kit, "7");
    kit.run(Call.on("Till", "t", "setBroken", true)).result();
    var before = kit.state();

    assertThat(kit.wake(SALE, second(2)).errorMessage()).isEqualTo("broken");
    assertThat(kit.wake(SALE, second(3)).errorMessage()).isEqualTo("broken");
    assertThat(kit.state()).isEqualTo(before);

    kit.run(Call.on("Till", "t", "setBroken", false)).result();
    kit.wake(SALE, second(4)).result();
    assertThat(kit.state().get("Till/t")).contains("total=7");
    assertThat(kit.state().get(SALE)).endsWith("is waiting at offer until " + second(60));
  }

  @ParameterizedTest
  @MethodSource("both")
  void aRunIsDeletedSomeTimeAfterItsEndOnceItsEffectsAreAnswered(Testkit kit) {
    assertThat(kit.run(Call.on("Sale", "s", "remove")).errorMessage())
        .isEqualTo("Sale/s has not ended");
    kit.wake(SALE, second(60)).result();
    assertThat(kit.cancel(SALE, false).json()).isEqualTo("false");
    kit.wake(SALE, second(61)).result();
    assertThat(kit.status(SALE).json()).isEqualTo("{\"state\":\"done\",\"result\":\"t\"}");

    assertThat(kit.wake(SALE, second(160))).isEqualTo(Reply.GAP);
    assertThat(kit.wake(SALE, second(161))).isEqualTo(Reply.GAP);
    assertThat(kit.dueTime(SALE)).isEmpty();
    answer(kit, "null");
    kit.wake(SALE, second(162)).result();

    assertThat(kit.status(SALE).errorType()).isEqualTo("baton.NotFound");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aCancelWinsOverAConditionThatHoldsAndCommitsTheFinallyBlock(Testkit kit) {
    offer(kit, 3);
    offer(kit, 4);
    assertThat(kit.cancel(SALE, false).json()).isEqualTo("true");
    assertThat(kit.cancel(SALE, false).json()).isEqualTo("false");

    kit.wake(SALE, second(1)).result();

    assertThat(kit.status(SALE).json()).isEqualTo("{\"state\":\"cancelled\"}");
    assertThat(kit.state().get(SALE)).contains("finally after 0");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aForcedCancelRunsNoCodeEvenPastThePointOfNoReturn(Testkit kit) {
    kit.wake(SALE, second(60)).result();

    assertThat(kit.cancel(SALE, true).json()).isEqualTo("true");

    assertThat(kit.cancel(SALE, true).json()).isEqualTo("false");
    assertThat(kit.state().get(SALE)).isEqualTo("{offers=[], ending=\"\"} is cancelled");
    assertThat(kit.dueTime(SALE)).contains(second(160));
  }

  @ParameterizedTest
  @MethodSource("both")
  void howLongARunIsKeptMayDependOnItsResult(Testkit kit) {
    kit.run(Call.of("Offer", "make")).result();

    kit.wake("Offer/o", second(5)).result();

    assertThat(kit.dueTime("Offer/o")).contains(second(95));
  }

  @ParameterizedTest
  @MethodSource("both")
  void aRunIsKeptForAMinuteAtLeast(Testkit kit) {
    kit.run(Call.of("Offer", "make")).result();

    kit.wake("Offer/brief", second(5)).result();

    assertThat(kit.dueTime("Offer/brief")).contains(second(65));
  }

  @ParameterizedTest
  @MethodSource("both")
  void forceEndsARunWhoseKeepForThrowsAndThatRunStays(Testkit kit) {
    kit.run(Call.of("Offer", "make")).result();

    assertThat(kit.cancel("Offer/o", true).json()).isEqualTo("true");

    assertThat(kit.status("Offer/o").json()).isEqualTo("{\"state\":\"cancelled\"}");
    assertThat(kit.dueTime("Offer/o")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Mode.class)
  void aConditionThatDoesMoreThanReadItsRunAborts(Mode mode) {
    Testkit kit = new CompiledTestkit(COMPILED, mode);
    for (int offence = 0; offence <= 9; offence++) {
      assertThat(kit.run(Call.of("Peek", "peek", offence)))
          .as("offence " + offence)
          .isEqualTo(Reply.aborted("baton.Unsupported", RunStatus.PROBLEM_WITH_CONDITION));
    }
    assertThat(kit.run(Call.of("Peek", "peek", 10)).committed()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Mode.class)
  void anotherEntityMayNotStoreAnAnswerThatIsNotReady(Mode mode) {
    Testkit kit = new CompiledTestkit(COMPILED, mode);
    for (String way : List.of("field", "list", "lambda")) {
      assertThat(kit.run(Call.of("Lender", "lend", way)).errorMessage())
          .as(way)
          .contains("storing an Answer that is not ready in another entity");
      assertThat(kit.state()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(Mode.class)
  void aRunGoesOnAfterAnotherEntityHasTriedToTakeItsAnswer(Mode mode) {
    Testkit kit = new CompiledTestkit(COMPILED, mode);
    kit.run(Call.of("Lender", "lend", "briefly")).result();
    assertThat(kit.run(Call.on("Lender", "other", "take")).errorMessage()).contains("not ready");

    kit.answer("Lender/l", kit.pendingEffects("Lender/l").getFirst().id(), "7").result();

    assertThat(kit.run(Call.on("Lender", "other", "take")).committed()).isTrue();
    assertThat(kit.state().get("Lender/other")).contains("Answer[7]");
  }

  /** A worker backs off from a failing wake only for as long as its due time stays the same. */
  @Test
  void eachChangeMovesTheTimer() {
    Testkit kit = withASale(new CompiledTestkit(COMPILED, Mode.REMOTE));
    kit.run("first", second(1), Call.on("Sale", "s", "offer", 1)).result();
    kit.run("second", second(2), Call.on("Sale", "s", "offer", 2)).result();

    assertThat(kit.dueTime(SALE)).contains(second(2));
  }

  /** Fibers would slow every request of the application, with or without a run. */
  @Test
  void aConditionNeedsNoFiber() {
    assertThat(ProgramIndex.fromBytes(COMPILED.resource(ProgramIndex.RESOURCE)).usesFibers())
        .isFalse();
  }

  @Test
  void inspectShowsTheWaitAndItsVariables() {
    CompiledTestkit kit = new CompiledTestkit(COMPILED, Mode.REMOTE);
    withASale(kit);

    assertThat(kit.inspected(SALE))
        .endsWith(
            """
            "$run":{"state":"waiting","at":"offer","deadline":"1970-01-01T00:01:00Z",\
            "variables":{"rounds":0,"till":"Till/t"}}}""");
  }

  @Test
  void noClientCanNameTheWorkflowsBehindTheRoutes() {
    assertThat(COMPILED.catalogue().workflows()).noneMatch(each -> each.toString().contains("$"));
    assertThatThrownBy(() -> COMPILED.catalogue().encode("Sale", "s", "$cancel", "[true]"))
        .hasMessageContaining("there is no workflow");
  }

  private static void offer(Testkit kit, int cents) {
    kit.run(Call.on("Sale", "s", "offer", cents)).result();
  }

  private static void answer(Testkit kit, String json) {
    kit.answer(SALE, kit.pendingEffects(SALE).getFirst().id(), json).result();
  }

  private static Instant second(int second) {
    return Instant.ofEpochSecond(second);
  }
}
