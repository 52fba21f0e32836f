package baton.server.http;

import static baton.server.http.RawClient.post;
import static org.assertj.core.api.Assertions.assertThat;

import baton.Workflow;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import baton.steps.calls.Catalogue;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls of a workflow that a deploy has removed. */
class OldCallsTest extends ServerFixture {
  static final class Gone {
    @Workflow
    public static void pay(long cents) {}
  }

  /** It has since become read-only. */
  static final class Meter {
    @Workflow
    public static void show() {}
  }

  private static final Catalogue OLD = Catalogue.of(List.of(Gone.class, Meter.class), List.of());
  private static final SubmissionReply FIRST =
      new SubmissionReply(
          SubmissionReply.Status.COMMITTED, 3, 99, "null".getBytes(StandardCharsets.UTF_8));
  private static final SubmissionReply NONE =
      new SubmissionReply(SubmissionReply.Status.UNKNOWN, 0, 0, new byte[0]);

  @BeforeEach
  void deploy() {
    backend.earlierCatalogues = List.of(OLD);
    backend.keepsCallGroups = true;
  }

  @Test
  void aRetryIsSubmittedAsItWasLogged() throws Exception {
    var answer = send("/v1/call/Gone/pay", "[5]");
    next(1).answer(0, FIRST);
    CallGroup retry = next(1);
    retry.answer(0, FIRST);

    assertThat(((Submission.Call) retry.submissions().getFirst()).call())
        .isEqualTo(OLD.encode("Gone", null, "pay", "[5]"));
    assertThat(answer.get().json().get("position").asInt()).isEqualTo(3);
  }

  @Test
  void aRetryOfWhatHasBecomeAReadGetsItsFirstReply() throws Exception {
    var read = new SubmissionReply(SubmissionReply.Status.READ, 8, 99, FIRST.body());
    var conflict = new SubmissionReply(SubmissionReply.Status.CONFLICT, 0, 0, new byte[0]);
    Map<List<SubmissionReply>, String> statuses =
        Map.of(
            List.of(read, FIRST, FIRST), "committed",
            List.of(read, NONE), "read",
            List.of(read, FIRST, conflict), "read");
    for (var each : statuses.entrySet()) {
      var answer = send("/v1/call/Meter/show", "[]");
      for (SubmissionReply reply : each.getKey()) {
        next(1).answer(0, reply);
      }
      assertThat(answer.get().json().get("status").asText()).isEqualTo(each.getValue());
    }
  }

  @Test
  void aNewIdIsOnlyLookedUp() throws Exception {
    var answer = send("/v1/call/Gone/pay", "[5]");
    CallGroup lookup = next(1);
    lookup.answer(0, NONE);

    assertThat(lookup.submissions().getFirst()).isInstanceOf(Submission.Lookup.class);
    assertThat(answer.get().status()).isEqualTo(404);
    assertThat(backend.kept).isEmpty();
  }

  @Test
  void anExpiredIdIsNotToldThatItNeverRan() throws Exception {
    var answer = send("/v1/call/Gone/pay", "[5]");
    next(1).answer(0, new SubmissionReply(SubmissionReply.Status.EXPIRED, 0, 99, new byte[0]));

    assertThat(answer.get().status()).isEqualTo(410);
    assertThat(answer.get().json().get("status").asText()).isEqualTo("expired");
    assertThat(answer.get().json().get("horizon").asInt()).isEqualTo(99);
    assertThat(backend.kept).isEmpty();
  }

  @Test
  void aBatchMayMixThem() throws Exception {
    var answer =
        send(
            "/v1/batch",
            """
            [{"id":"new","class":"Gone","method":"pay","args":[5]},
             {"id":"present","class":"Echo","method":"say","args":["a"]},
             {"id":"retry","class":"Gone","method":"pay","args":[5]}]
            """);
    next(1).answer(0, new SubmissionReply(SubmissionReply.Status.ABORTED, 4, 99, FIRST.body()));
    CallGroup lookups = next(2);
    lookups.answer(0, NONE);
    lookups.answer(1, FIRST);
    next(1).answer(0, FIRST);

    assertThat(answer.get().json().findValuesAsText("status"))
        .containsExactly("rejected", "aborted", "committed");
  }

  @Test
  void aLookUpThatFailsAsksForARetry() throws Exception {
    var answer = send("/v1/call/Gone/pay", "[5]");
    next(1).retryRest();

    assertThat(answer.get().status()).isEqualTo(503);
  }

  @Test
  void aWorkerThatMayHaveMissedTheFirstDeployRejectsNothing() throws Exception {
    backend.earlierCatalogues = List.of();
    var answer = send("/v1/call/Gone/pay", "[5]");
    next(1).retryRest();

    assertThat(answer.get().status()).isEqualTo(503);
  }

  @Test
  void aCallIsNotRejectedByCodeThatWasReplacedMeanwhile() throws Exception {
    var answer = send("/v1/call/Gone/pay", "[5]");
    CallGroup lookup = next(1);
    backend.redeploy();
    lookup.answer(0, NONE);

    assertThat(answer.get().status()).isEqualTo(503);
  }

  private CompletableFuture<RawClient.Answer> send(String path, String body) throws Exception {
    RawClient client = connect();
    var answer = new CompletableFuture<RawClient.Answer>();
    Thread.startVirtualThread(
        () -> {
          try {
            answer.complete(client.ask(post(path, body, "Idempotency-Key: retry")));
          } catch (Exception e) {
            answer.completeExceptionally(e);
          }
        });
    return answer;
  }

  private CallGroup next(int size) throws InterruptedException {
    CallGroup callGroup = backend.kept.poll(1, TimeUnit.MINUTES);
    assertThat(callGroup.submissions()).hasSize(size);
    return callGroup;
  }

  @Test
  void aBatchThatHasRunIsNotRejectedForWantOfMemory() throws Exception {
    HttpLimits usual = HttpLimits.forThisMachine();
    start(
        Tokens.NONE,
        Optional.empty(),
        new HttpLimits(1, 10, 3 << 20, usual.timeout(), usual.answerTimeout()));
    backend.earlierCatalogues = List.of(backend.program().catalogue());
    String entry = "{\"id\":\"%s\",\"class\":\"Echo\",\"method\":\"say\",\"args\":[\"%s\"]}";
    String large = entry.formatted("new", "a".repeat(1_000_000));
    var answer = send("/v1/batch", "[" + large + "," + entry.formatted("used", "b") + "]");
    CallGroup calls = next(2);
    calls.answer(0, FIRST);
    var conflict = new SubmissionReply(SubmissionReply.Status.CONFLICT, 0, 0, new byte[0]);
    calls.answer(1, conflict);
    next(1).answer(0, FIRST);
    next(1).answer(0, conflict);

    assertThat(answer.get().status()).isEqualTo(200);
    assertThat(answer.get().json().findValuesAsText("status"))
        .containsExactly("committed", "rejected");
  }

  @Test
  void aRetryThatCannotBeReadAgainIsLeftInDoubt() throws Exception {
    HttpLimits usual = HttpLimits.forThisMachine();
    start(
        Tokens.NONE,
        Optional.empty(),
        new HttpLimits(1, 10, 3 << 20, usual.timeout(), usual.answerTimeout()));
    backend.earlierCatalogues = List.of(backend.program().catalogue());
    var answer = send("/v1/call/Echo/say", "[\"" + "a".repeat(1_000_000) + "\"]");
    next(1).answer(0, new SubmissionReply(SubmissionReply.Status.CONFLICT, 0, 0, new byte[0]));
    next(1).answer(0, FIRST);

    assertThat(answer.get().status()).isEqualTo(503);
  }
}
