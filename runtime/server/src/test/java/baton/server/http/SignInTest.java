package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.state.DatedIds;
import baton.server.http.backend.CallGroup;
import baton.server.http.signin.IssuerKeys;
import baton.server.http.signin.TokenVerifier;
import baton.server.http.watch.WatchTable;
import baton.steps.calls.CallBytes;
import baton.steps.calls.CallerBytes;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.PlainJWT;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class SignInTest extends ServerFixture {
  private static final String GREET = "/v1/call/Lobby/greet";
  private static final String LOOK = "/v1/watch/Lobby/look";
  private static final String CALL_TOKEN = "c".repeat(32);

  @TempDir private Path keysFolder;
  private LocalIssuer issuer;
  private Tokens tokens;
  private IssuerKeys keys;
  private String ada;

  @BeforeEach
  void open() throws Exception {
    issuer = new LocalIssuer();
    tokens = tokens(List.of(CALL_TOKEN), List.of("a".repeat(32)), List.of());
    follow(issuer.url);
    start(tokens, Optional.empty(), HttpLimits.forThisMachine());
    ada = issuer.sign(issuer.claimsOf("ada").claim("roles", List.of("staff")));
    awaitAdmitted(ada);
  }

  @AfterEach
  void close() {
    keys.close();
    issuer.close();
  }

  @Test
  void aUserMayUseOnlyWhatIsMarked() throws Exception {
    assertThat(statusOf(post("/v1/call/Echo/say", "[\"x\"]", as(ada)))).isEqualTo(404);
    assertThat(connect().ask(post("/v1/call/Echo/say", "[1,2]", as(ada))).body())
        .contains("there is no workflow 'Echo.say' for signed-in users");
    String batch = "[{\"id\":\"b\",\"class\":\"Echo\",\"method\":\"say\",\"args\":[\"x\"]}]";
    assertThat(connect().ask(post("/v1/batch", batch, as(ada))).body())
        .contains("for signed-in users");
    assertThat(connect().ask(get("/v1/openapi.json", as(ada))).body())
        .contains("Lobby/greet", "x-signed-in")
        .doesNotContain("Echo");
    assertThat(statusOf(post("/v1/notes/n", "text", as(ada)))).isEqualTo(401);
    assertThat(statusOf(get("/v1/admin/status", as(ada)))).isEqualTo(401);
    assertThat(statusOf(post("/v1/call/Echo/say", "[\"x\"]", as(CALL_TOKEN)))).isEqualTo(200);
    assertThat(statusOf(post(GREET, "[]"))).isEqualTo(401);
  }

  @Test
  void aTokenThatIsNotRightInEveryWayIsRefused() throws Exception {
    String bob = issuer.sign(issuer.claimsOf("bob"));
    Date yesterday = Date.from(Instant.now().minusSeconds(86_400));
    for (String token :
        List.of(
            issuer.sign(issuer.claimsOf("ada").audience("another")),
            issuer.sign(issuer.claimsOf("ada").issuer("https://another.test")),
            issuer.sign(issuer.claimsOf("ada").expirationTime(yesterday)),
            issuer.sign(issuer.claimsOf("ada").expirationTime(null)),
            issuer.sign(issuer.claimsOf(null)),
            issuer.sign(issuer.claimsOf("ada").claim("story", "x".repeat(4_200))),
            new PlainJWT(issuer.claimsOf("ada").build()).serialize(),
            ada.substring(0, ada.lastIndexOf('.')) + bob.substring(bob.lastIndexOf('.')),
            "bnVsbA.e30.AAAA",
            "no.token.at-all")) {
      assertThat(statusOf(post(GREET, "[]", as(token)))).as(token).isEqualTo(401);
    }
  }

  @Test
  void eachUserHasIdsOfTheirOwnWhichKeepTheirDates() throws Exception {
    String id = DatedIds.of(1_800_000_000_000L, UUID.randomUUID());
    String bob = issuer.sign(issuer.claimsOf("bob"));

    Submission.Call adas = callOf(ada, id);
    Submission.Call bobs = callOf(bob, id);

    assertThat(List.of(id, adas.requestId(), bobs.requestId()))
        .doesNotHaveDuplicates()
        .allMatch(each -> DatedIds.millisOf(each) == 1_800_000_000_000L);
    assertThat(CallerBytes.textsIn(CallerBytes.in(adas.call())))
        .containsExactly("ada", "roles", "staff");
    connect().send(get("/v1/requests/" + id, as(bob)));
    assertThat(backend.kept.take().submissions())
        .containsExactly(new Submission.Lookup(bobs.requestId()));
  }

  @Test
  void aRetryWithANewerTokenIsTheSameCall() throws Exception {
    Submission.Call first = callOf(ada, "r1");
    Submission.Call retry = callOf(issuer.sign(issuer.claimsOf("ada")), "r1");
    Submission.Call bobs = callOf(issuer.sign(issuer.claimsOf("bob")), "r1");

    assertThat(retry.requestId()).isEqualTo(first.requestId());
    assertThat(CallBytes.identity(retry.call()))
        .isEqualTo(CallBytes.identity(first.call()))
        .isNotEqualTo(CallBytes.identity(bobs.call()));
  }

  @Test
  void keysRotateAndOutlastTheirIssuer() throws Exception {
    issuer.rotate();
    awaitAdmitted(issuer.sign(issuer.claimsOf("ada")));
    assertThat(statusOf(post(GREET, "[]", as(ada)))).isEqualTo(503);

    issuer.close();
    String bob = issuer.sign(issuer.claimsOf("bob"));
    while (!connect().ask(post(GREET, "[]", as(ada))).body().contains("cannot be read")) {
      Thread.sleep(200);
    }

    assertThat(statusOf(post(GREET, "[]", as(bob)))).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"kty\":\"EC\",\"crv\":\"BP-256\",\"x\":\"AA\",\"y\":\"AA\"}",
        "{\"kty\":\"RSA\",\"kid\":7,\"x5u\":\"https://issuer.test\"}",
        "null"
      })
  void aWithdrawnKeyEndsWhateverElseIsListed(String odd) throws Exception {
    issuer.listing = key -> odd + "," + key.replaceFirst("[{]", "{\"x5c\":[\"\"],\"use\":\"\",");
    issuer.rotate();
    String next = issuer.sign(issuer.claimsOf("ada"));
    while (connect().ask(post(GREET, "[]", as(next))).body().contains("not known yet")) {
      Thread.sleep(200);
    }

    assertThat(statusOf(post(GREET, "[]", as(next)))).isEqualTo(200);
    assertThat(statusOf(post(GREET, "[]", as(ada)))).isEqualTo(503);
  }

  @Test
  void aKeyMayTakeItsPredecessorsNameAndBeListedTwice() throws Exception {
    issuer.listing = key -> key + "," + key;
    issuer.rotateTo(issuer.header().build().getKeyID());
    String next = issuer.sign(issuer.claimsOf("ada"));
    while (statusOf(post(GREET, "[]", as(next))) != 200) {
      Thread.sleep(200);
    }

    assertThat(statusOf(post(GREET, "[]", as(ada)))).isEqualTo(401);
  }

  @Test
  void whatTheSpecificationsAllowIsAdmitted() throws Exception {
    String claims = issuer.claimsOf("ada").build().toString();
    String name = "https://shop.example.com/claims/permissions";
    for (String token :
        List.of(
            issuer.sign(issuer.header().type(new JOSEObjectType("application/at+jwt")), claims),
            issuer.sign(issuer.header().x509CertSHA256Thumbprint(new Base64URL("AAAA")), claims),
            issuer.sign(issuer.claimsOf("ada").claim(name, Collections.nCopies(200, "read"))))) {
      assertThat(statusOf(post(GREET, "[]", as(token)))).as(token).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"Ed25519, EdDSA", "Ed25519, Ed25519", "Ed448, EdDSA"})
  void anEdwardsKeyAdmitsOnlyWhatItHasSigned(String curve, String algorithm) throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance(curve).generateKeyPair();
    byte[] encoded = pair.getPublic().getEncoded();
    Base64URL x = Base64URL.encode(Arrays.copyOfRange(encoded, 12, encoded.length));
    issuer.listing = _ -> "{\"kty\":\"OKP\",\"crv\":\"%s\",\"x\":\"%s\"}".formatted(curve, x);
    String header = Base64URL.encode("{\"alg\":\"" + algorithm + "\"}") + ".";
    String signed = header + Base64URL.encode(issuer.claimsOf("ada").build().toString());
    Signature signer = Signature.getInstance(curve);
    signer.initSign(pair.getPrivate());
    signer.update(signed.getBytes(StandardCharsets.UTF_8));
    String signature = "." + Base64URL.encode(signer.sign());

    awaitAdmitted(signed + signature);
    String forged = header + Base64URL.encode(issuer.claimsOf("bob").build().toString());
    assertThat(statusOf(post(GREET, "[]", as(forged + signature)))).isEqualTo(401);
  }

  @Test
  void theSubjectAndTheClaimsKeepEveryDigit() throws Exception {
    String claims =
        issuer
            .claimsOf("?")
            .build()
            .toString()
            .replace("\"?\"", "108204268033311374519,\"n\":100.50");

    Submission.Call call = callOf(issuer.sign(issuer.header(), claims), "r1");

    assertThat(CallerBytes.textsIn(CallerBytes.in(call.call())))
        .containsExactly("108204268033311374519", "n", "100.50");
  }

  @Test
  void noTokenCanBeginACallUnderAUsersId() throws Exception {
    String id = "Idempotency-Key: " + callOf(ada, "r1").requestId();
    backend.keepsCallGroups = false;

    assertThat(connect().ask(post("/v1/call/Echo/say", "[\"x\"]", as(CALL_TOKEN), id)).body())
        .contains("kept for a webhook or a signed-in user");
  }

  @Test
  void knownIssueATokenThatKnowsAUsersDatedIdCanUseItUp() throws Exception {
    String dated = DatedIds.of(1_800_000_000_000L, UUID.randomUUID());
    String id = "Idempotency-Key: " + callOf(ada, dated).requestId();
    backend.keepsCallGroups = false;

    int status = statusOf(post("/v1/call/Echo/say", "[\"x\"]", as(CALL_TOKEN), id));

    assertThatThrownBy(() -> assertThat(status).isEqualTo(400)).isInstanceOf(AssertionError.class);
  }

  @Test
  void keysOutlastARestartButNotAChangeOfIssuer() throws Exception {
    issuer.close();
    keys.close();
    follow(issuer.url);
    assertThat(statusOf(post(GREET, "[]", as(ada)))).isEqualTo(200);

    keys.close();
    follow(issuer.url + "/another");
    String token = issuer.sign(issuer.claimsOf("ada").issuer(issuer.url + "/another"));
    assertThat(statusOf(post(GREET, "[]", as(token)))).isEqualTo(503);
  }

  @Test
  void aWorkerThatMayHaveMissedADeployDoesNotRefuseAUser() throws Exception {
    backend.keepsCallGroups = true;
    RawClient client = connect();
    client.send(post("/v1/call/Echo/say", "[\"x\"]", as(ada), "Idempotency-Key: r1"));

    CallGroup lookUp = backend.kept.take();
    assertThat(lookUp.submissions())
        .containsExactly(new Submission.Lookup("user-3c9accf4ed3117a84b61d099ca480951"));
    lookUp.retryRest();

    assertThat(client.read().status()).isEqualTo(503);
  }

  @Test
  void norDoesItDescribeItsCodeOrJudgeCallsByIt() throws Exception {
    backend.keepsCallGroups = true;
    String batch = "[{\"id\":\"b\",\"class\":\"Echo\",\"method\":\"say\",\"args\":[\"x\"]}]";
    Thread engine = Thread.ofPlatform().daemon().start(this::refuseUntilInterrupted);
    try {
      assertThat(statusOf(get("/v1/openapi.json", as(CALL_TOKEN)))).isEqualTo(503);
      assertThat(statusOf(post("/v1/check", batch, as(CALL_TOKEN)))).isEqualTo(503);
      assertThat(statusOf(get("/v1/admin/entities/Student", as("a".repeat(32))))).isEqualTo(503);
    } finally {
      engine.interrupt();
    }
  }

  private void refuseUntilInterrupted() {
    try {
      while (true) {
        backend.kept.take().retryRest();
      }
    } catch (InterruptedException _) {
      // The test has ended.
    }
  }

  @Test
  void aUsersWatchesAreBoundedAndLeaveRoomForOthers() throws Exception {
    backend.keepsCallGroups = true;
    Thread engine = Thread.ofPlatform().daemon().start(this::answerReadsUntilInterrupted);
    try {
      List<RawClient> watchers = new ArrayList<>();
      while (watchers.size() < WatchTable.MAX_FOR_A_USER) {
        watchers.add(connect());
        assertThat(watchers.getLast().ask(get(LOOK, as(ada))).status()).isEqualTo(200);
        assertThat(watchers.getLast().readChunk()).startsWith("data:");
      }

      assertThat(connect().ask(get(LOOK, as(ada))).body()).contains("a user may have 100 watches");
      assertThat(statusOf(get(LOOK, as(issuer.sign(issuer.claimsOf("bob")))))).isEqualTo(200);
      watchers.getFirst().close();
      RawClient next = connect();
      while (next.ask(get(LOOK, as(ada))).status() != 200) {
        Thread.sleep(50);
      }
      assertThat(next.readChunk()).startsWith("data:");
    } finally {
      engine.interrupt();
    }
  }

  private void answerReadsUntilInterrupted() {
    try {
      while (true) {
        backend
            .kept
            .take()
            .answer(0, new SubmissionReply(SubmissionReply.Status.READ, 1, 1, new byte[] {'1'}));
      }
    } catch (InterruptedException _) {
      // The test has ended.
    }
  }

  private void follow(String url) {
    keys = new IssuerKeys(url, keysFolder);
    keys.start();
    tokens.admitUsers(new TokenVerifier(keys, LocalIssuer.AUDIENCE));
  }

  /** Also checks that the reply names the client's own ID. */
  private Submission.Call callOf(String token, String id) throws Exception {
    backend.keepsCallGroups = true;
    RawClient client = connect();
    client.send(post(GREET, "[]", as(token), "Idempotency-Key: " + id));
    CallGroup group = backend.kept.take();
    Submission.Call call = (Submission.Call) group.submissions().getFirst();
    EchoBackend.answer(group);
    assertThat(client.read().json().get("id").asText()).isEqualTo(id);
    return call;
  }

  private void awaitAdmitted(String token) throws Exception {
    while (statusOf(post(GREET, "[]", as(token))) == 503) {
      Thread.sleep(200);
    }
    assertThat(statusOf(post(GREET, "[]", as(token)))).isEqualTo(200);
  }

  private int statusOf(String request) throws Exception {
    return connect().ask(request).status();
  }

  private static String as(String token) {
    return "Authorization: Bearer " + token;
  }
}
