package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.PendingEffect;
import baton.steps.program.Program;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The code in {@code docs/recipes.md} does what that page says, uncompiled and compiled. */
class RecipesTest {
  private static PlainApplication plain;
  private static Program compiled;

  @BeforeAll
  static void compile() throws IOException {
    String source = Pages.examplesIn("recipes.md", "Recipes");
    plain = new PlainApplication(ApplicationReader.fromSources(source));
    compiled = Testkit.compile(ApplicationReader.fromSources(source));
  }

  static Stream<Testkit> both() {
    return Stream.of(plain.newTestkit(), new CompiledTestkit(compiled, Mode.REMOTE));
  }

  @ParameterizedTest
  @MethodSource("both")
  void aSessionExpiresOnTimeEvenIfItsWakeIsLate(Testkit testkit) {
    Call touch = Call.on("Session", "s", "touch");
    testkit.run("s", minute(0), Call.of("Session", "open")).result();
    testkit.run("early", minute(29), touch).result();
    assertThat(testkit.wake("Session/s", minute(30))).isEqualTo(Reply.GAP);
    assertThat(testkit.run("late", minute(59), touch).errorMessage()).isEqualTo("expired");
    testkit.wake("Session/s", minute(60)).result();
    assertThat(testkit.state()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("both")
  void aWebhookMayOvertakeTheAnswer(Testkit testkit) {
    testkit.run("p", minute(0), Call.of("Payment", "start", 100)).result();
    testkit.run(Call.on("Payment", "p", "confirm")).result();
    String start = testkit.pendingEffects("Payment/p").getFirst().id();
    testkit.answer("Payment/p", start, "{\"isPaid\":true}").result();
    assertThat(testkit.dueTime("Payment/p")).isEmpty();
    assertThat(testkit.pendingEffects("Payment/p")).isEmpty();
    assertThat(testkit.state().get("Payment/p")).contains("PAID");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aWebhookThatComesLateAndTwiceIsRefundedOnce(Testkit testkit) {
    testkit.run("p", minute(0), Call.of("Payment", "start", 100)).result();
    testkit.wake("Payment/p", minute(60)).result();
    testkit.run(Call.on("Payment", "p", "confirm")).result();
    testkit.run(Call.on("Payment", "p", "confirm")).result();
    assertThat(testkit.pendingEffects("Payment/p"))
        .map(PendingEffect::name)
        .containsExactly("Start", "Refund");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aPurchaseIsDeclinedByAStatusOrRefundedUnderItsChargesId(Testkit testkit) {
    testkit.run(Call.of("Purchase", "buy", "a", "bad")).result();
    respond(testkit, "Purchase/a", 402, "{\"error\":{\"code\":\"card_declined\"}}");
    assertThat(testkit.status("Purchase/a").json()).contains("declined");

    testkit.run(Call.of("Purchase", "buy", "b", "good")).result();
    testkit.run(Call.on("Purchase", "b", "giveBack")).result();
    respond(testkit, "Purchase/b", 200, "{\"id\":\"ch_1\",\"fee\":30}");
    assertThat(testkit.pendingEffects("Purchase/b"))
        .map(PendingEffect::idempotencyKey)
        .containsExactly("repay-ch_1");
    respond(testkit, "Purchase/b", 200, "OK");
    assertThat(testkit.status("Purchase/b").json()).contains("refunded");
  }

  @ParameterizedTest
  @MethodSource("both")
  void anEmailIsSentOnlyIfJoiningCommits(Testkit testkit) {
    testkit.run(Call.of("Member", "join", "m", "a@example.org")).result();
    assertThat(testkit.run(Call.of("Member", "join", "m", "b@example.org")).committed()).isFalse();
    assertThat(testkit.pendingEffects("Member/m"))
        .map(PendingEffect::json)
        .containsExactly("{\"to\":\"a@example.org\"}");
  }

  @ParameterizedTest
  @MethodSource("both")
  void anIndexFollowsEachMoveAndDropsAnEmptyTown(Testkit testkit) {
    testkit.run(Call.of("Person", "arrive", "ann", "Ayr")).result();
    testkit.run(Call.of("Person", "arrive", "bo", "Bath")).result();
    testkit.run(Call.on("Person", "ann", "moveTo", "Bath")).result();
    assertThat(testkit.run(Call.of("Person", "residents", "Bath", null)).json())
        .isEqualTo("{\"values\":[\"ann\",\"bo\"],\"next\":null}");
    assertThat(testkit.state()).doesNotContainKey("index peopleByTown/Ayr");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aNewCustomerNeedsNoMigration(Testkit testkit) {
    testkit.run(Call.of("Customer", "add", "c", List.of("Ada", "King"))).result();
    assertThat(testkit.run(Call.on("Customer", "c", "names")).json())
        .isEqualTo("[\"Ada\",\"King\"]");
  }

  @ParameterizedTest
  @MethodSource("both")
  void anErasedProfileLeavesTheState(Testkit testkit) {
    testkit.run(Call.of("Profile", "register", "p", "a@example.org")).result();
    testkit.run(Call.on("Profile", "p", "erase")).result();
    assertThat(testkit.state()).isEmpty();
  }

  private static void respond(Testkit testkit, String run, int status, String body) {
    testkit.answer(run, testkit.pendingEffects(run).getFirst().id(), status, body).result();
    testkit.wake(run, minute(0)).result();
  }

  private static Instant minute(int number) {
    return Instant.EPOCH.plus(Duration.ofMinutes(number));
  }
}
