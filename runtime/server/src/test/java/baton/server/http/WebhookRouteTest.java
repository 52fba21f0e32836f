package baton.server.http;

import static baton.server.http.RawClient.post;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.batch.SubmissionReply.Status;
import baton.server.http.backend.CallGroup;
import baton.steps.calls.CallBytes;
import com.standardwebhooks.Webhook;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class WebhookRouteTest extends ServerFixture {
  private static final String ADMIN = "Authorization: Bearer " + "a".repeat(32);
  private static final String SECRET = "whsec_" + "s".repeat(32);
  private static final String BODY = "{ \"id\": \"evt_1\",\n \"kind\": \"paid\" }";

  @TempDir private Path secrets;

  @BeforeEach
  void open() throws Exception {
    Files.writeString(
        secrets.resolve("good"), "# old, then new\n" + "o".repeat(32) + "\n" + SECRET);
    Files.writeString(secrets.resolve("short"), "tulip");
    start(
        tokens(List.of("c".repeat(32)), List.of("a".repeat(32)), List.of()),
        Optional.empty(),
        HttpLimits.forThisMachine());
  }

  @ParameterizedTest
  @ValueSource(strings = {"standard", "stripe", "github", "shopify"})
  void onlyARightSignatureLetsTheRawBodyIn(String kind) throws Exception {
    set("Lobby.raw", kind, "good");
    long now = Instant.now().getEpochSecond();

    assertThat(statusOf(BODY)).isEqualTo(401);
    assertThat(statusOf(BODY + " ", signed(kind, SECRET, now, BODY))).isEqualTo(401);
    assertThat(statusOf(BODY, signed(kind, "x".repeat(32), now, BODY))).isEqualTo(401);
    List<Submission> seen =
        deliver(BODY, signed(kind, SECRET, now, BODY), 200, Status.UNKNOWN, Status.COMMITTED);
    assertThat(CallBytes.textsIn(((Submission.Call) seen.getLast()).call(), 2))
        .containsExactly(BODY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"standard", "stripe", "github", "shopify"})
  void aSignatureCoversAByteOrderMark(String kind) throws Exception {
    set("Lobby.parsed", kind, "good");
    long now = Instant.now().getEpochSecond();
    String marked = "\uFEFF" + BODY;

    assertThat(statusOf(marked, signed(kind, SECRET, now, BODY))).isEqualTo(401);
    List<Submission> seen =
        deliver(marked, signed(kind, SECRET, now, marked), 200, Status.UNKNOWN, Status.COMMITTED);
    assertThat(CallBytes.textsIn(((Submission.Call) seen.getLast()).call(), 9))
        .containsExactly("kind", "paid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"standard", "stripe"})
  void anOldSignatureIsRefusedAndARepeatWithAnotherBodyIsTheSameWebhook(String kind)
      throws Exception {
    set("Lobby.parsed", kind, "good");
    long now = Instant.now().getEpochSecond();
    String later = BODY.replace("}", ", \"attempt\": 2}");

    assertThat(statusOf(BODY, signed(kind, SECRET, now - 3_600, BODY))).isEqualTo(401);
    var first =
        deliver(BODY, signed(kind, SECRET, now, BODY), 200, Status.UNKNOWN, Status.COMMITTED);
    var repeat = deliver(later, signed(kind, SECRET, now + 1, later), 200, Status.COMMITTED);

    assertThat(CallBytes.textsIn(((Submission.Call) first.getLast()).call(), 9))
        .containsExactly("kind", "paid");
    assertThat(repeat).containsExactly(first.getFirst());
  }

  @Test
  void aWebhookThatAbortedRunsAgainUnderItsNextId() throws Exception {
    set("Lobby.raw", "github", "good");
    String[] headers = signed("github", SECRET, 0, BODY);

    var first = deliver(BODY, headers, 422, Status.UNKNOWN, Status.ABORTED);
    var second = deliver(BODY, headers, 200, Status.ABORTED, Status.UNKNOWN, Status.COMMITTED);
    var third = deliver(BODY, headers, 200, Status.ABORTED, Status.COMMITTED);

    assertThat(((Submission.Call) second.getLast()).requestId())
        .isNotEqualTo(((Submission.Call) first.getLast()).requestId());
    assertThat(third).isEqualTo(second.subList(0, 2));
  }

  @Test
  void noClientCanBeginACallUnderAWebhooksId() throws Exception {
    set("Lobby.raw", "github", "good");
    var lookUp = deliver(BODY, signed("github", SECRET, 0, BODY), 200, Status.COMMITTED).getFirst();
    backend.keepsCallGroups = false;
    String id = "Idempotency-Key: " + ((Submission.Lookup) lookUp).requestId();
    String token = "Authorization: Bearer " + "c".repeat(32);

    assertThat(connect().ask(post("/v1/call/Echo/say", "[\"x\"]", token, id)).body())
        .contains("kept for a webhook");
  }

  @Test
  void aProvidersOwnKeyAndItsSignaturesMayBeLong() throws Exception {
    set("Lobby.raw", "standard", "good");
    String[] headers = signed("standard", SECRET, Instant.now().getEpochSecond(), BODY);
    String signatures = headers[2] + (" v1," + "A".repeat(44)).repeat(12);
    String[] longer = {headers[0], headers[1], signatures, "Idempotency-Key: " + "k".repeat(200)};

    assertThat(deliver(BODY, longer, 200, Status.COMMITTED)).hasSize(1);
  }

  @Test
  void aSignedTextCannotBeCutAtAnotherPlace() throws Exception {
    set("Lobby.raw", "standard", "good");
    long now = Instant.now().getEpochSecond();
    String signature = signed("standard", SECRET, now, "a." + now + ".rest")[2];

    assertThat(
            statusOf(
                "rest", "webhook-id: m1." + now + ".a", "webhook-timestamp: " + now, signature))
        .isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stripe_webhook_secret:",
        "stripeWebhookSecret_2027",
        "[production.webhooks]",
        "//rotated-in-january",
        "================",
        "STRIPE_SECRET=whsec_0123456789abcdef",
        "\"whsec_0123456789abcdef\""
      })
  void aLineThatAPersonWroteIsNoSecret(String line) throws Exception {
    Files.writeString(secrets.resolve("headed"), line + "\n  whsec_9f86d081884c7d659a2feaa0\n");

    assertThat(set("Lobby.raw", "stripe", "headed")).contains("line 1").doesNotContain(line);
  }

  @ParameterizedTest
  @ValueSource(strings = {"!x7,Q\"p9'Lz=4]m;#", "correct-horse-battery", "9f86d081884c7d65"})
  void aSecretThatAUserChoseMayHaveAnyForm(String secret) throws Exception {
    Files.writeString(secrets.resolve("chosen"), secret);
    set("Lobby.raw", "github", "chosen");

    assertThat(deliver(BODY, signed("github", secret, 0, BODY), 200, Status.COMMITTED)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "Lobby.raw, md5, good, --signature must be",
    "Lobby.raw, github, short, at least 16",
    "Lobby.raw, github, missing, has no file",
    "Lobby.greet, github, good, exactly one parameter",
    "Lobby, github, good, Class.method"
  })
  void aSourceThatCouldNotWorkIsRefused(String workflow, String kind, String file, String problem)
      throws Exception {
    assertThat(set(workflow, kind, file)).contains("malformed", problem).doesNotContain("tulip");
    assertThat(statusOf(BODY)).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"url":"http://127.0.0.1:1/?key=tulip"}           | has a query
          {"url":"http://me:tulip@127.0.0.1:1/"}            | has a user or a password
          {"url":"http://127.0.0.1:1/","headersFile":"x"}   | full path
          {"url":"http://127.0.0.1:1/","headers":"tulip"}   | JSON object of strings
          {"url":"http://127.0.0.1:1/","inFlight":"0"}      | --in-flight for Pay
          {"url":                                           | not JSON
          {}                                                | must begin with http
          """)
  void soIsSuchAReceiver(String settings, String problem) throws Exception {
    assertThat(connect().ask(post("/v1/admin/receivers/Pay", settings, ADMIN)).body())
        .contains("malformed", problem)
        .doesNotContain("tulip");
    assertThat(backend.receivers().providers()).isEmpty();
  }

  private String set(String workflow, String kind, String file) throws Exception {
    String settings =
        "{\"workflow\":\"%s\",\"signature\":\"%s\",\"secretFile\":\"%s\"}"
            .formatted(workflow, kind, secrets.resolve(file));
    return connect().ask(post("/v1/admin/webhooks/pay", settings, ADMIN)).body();
  }

  private int statusOf(String body, String... headers) throws Exception {
    return connect().ask(post("/v1/webhooks/pay", body, headers)).status();
  }

  /** Gives the engine's answers in turn, and returns what it was asked. */
  private List<Submission> deliver(String body, String[] headers, int expected, Status... answers)
      throws Exception {
    backend.keepsCallGroups = true;
    RawClient client = connect();
    client.send(post("/v1/webhooks/pay", body, headers));
    List<Submission> seen = new ArrayList<>();
    for (Status answer : answers) {
      CallGroup group = backend.kept.take();
      seen.addAll(group.submissions());
      group.answer(0, new SubmissionReply(answer, 1, 1, "null".getBytes(UTF_8)));
    }
    assertThat(client.read().status()).isEqualTo(expected);
    return seen;
  }

  private static String[] signed(String kind, String secret, long seconds, String body)
      throws Exception {
    Mac hmac = Mac.getInstance("HmacSHA256");
    hmac.init(new SecretKeySpec(secret.getBytes(UTF_8), hmac.getAlgorithm()));
    byte[] ofBody = hmac.doFinal(body.getBytes(UTF_8));
    byte[] withTime = hmac.doFinal((seconds + "." + body).getBytes(UTF_8));
    return (switch (kind) {
          case "standard" ->
              Stream.of(
                  "webhook-id: m1",
                  "webhook-timestamp: " + seconds,
                  "webhook-signature: " + new Webhook(secret).sign("m1", seconds, body));
          case "stripe" ->
              Stream.of(
                  "Stripe-Signature: t=%d,v1=00,v1=%s"
                      .formatted(seconds, HexFormat.of().formatHex(withTime)));
          case "github" ->
              Stream.of("X-Hub-Signature-256: sha256=" + HexFormat.of().formatHex(ofBody));
          default ->
              Stream.of("X-Shopify-Hmac-Sha256: " + Base64.getEncoder().encodeToString(ofBody));
        })
        .toArray(String[]::new);
  }
}
