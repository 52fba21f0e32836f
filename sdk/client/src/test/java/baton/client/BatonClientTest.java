package baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Entity;
import baton.Workflow;
import baton.client.FakeWorker.Scripted;
import baton.description.DescriptionWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatonClientTest {
  private static final String RETRY = "{\"status\":\"retry\",\"error\":{\"message\":\"busy\"}}";
  private static final String UNKNOWN =
      "[{\"id\":$ID,\"status\":\"rejected\",\"error\":{\"type\":\"unknown\",\"message\":\"no\"}}]";

  interface Payer {}

  static final class Wallet extends Entity implements Payer {
    Wallet(String key) {
      super(key);
    }

    @Workflow
    public void top(long cents) {}
  }

  static final class Declined extends RuntimeException {
    Declined(int code) {
      super("code " + code);
    }
  }

  record Bill(
      List<Wallet> wallets, Payer payer, Map<Integer, BigDecimal> sums, Optional<LocalDate> due) {}

  static final class Shop {
    @Workflow
    public static Bill bill(Bill bill) {
      throw new AssertionError("only a worker runs this");
    }

    @Workflow
    public static int count(int number) {
      throw new AssertionError("only a worker runs this");
    }
  }

  private final FakeWorker worker = new FakeWorker();
  private final BatonClient client = BatonClient.connect(worker.url());
  private final Wallet wallet = Entities.named(Wallet.class, "w/1");

  BatonClientTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    worker.close();
  }

  @Test
  void valuesTakeTheContractsFormsBothWays() {
    Optional<LocalDate> due = Optional.of(LocalDate.of(2027, 1, 4));
    Bill bill = new Bill(List.of(wallet), wallet, Map.of(7, new BigDecimal("1.50")), due);
    String reply =
        """
        [{"id":"b","status":"committed","result":{"wallets":["w/1"],"payer":"Wallet/w/1",
        "sums":{"7":1.50},"due":"2027-01-04"},"details":{"description":"%s"}}]""";
    String description =
        DescriptionWriter.describe(bill, ApplicationClasses.walkerFor(Shop.class), 100);
    worker.script.add(new Scripted(200, reply.formatted(description)));

    assertThat(client.call(Call.of(Shop::bill, bill).withId("b"))).isEqualTo(bill);
    assertThat(worker.batches.get(0).get(0))
        .hasToString(
            """
            {"id":"b","class":"Shop","method":"bill","args":[{"wallets":["w/1"],\
            "payer":"Wallet/w/1","sums":{"7":1.50},"due":"2027-01-04"}],"exact":true,"digests":"0"}\
            """);
  }

  @Test
  void aRetryAsksForATokenAgain() {
    worker.script.add(new Scripted(503, RETRY));
    ClientSettings settings =
        ClientSettings.of(List.of(worker.url())).withTokens(() -> "t" + worker.batches.size());

    try (BatonClient signedIn = new BatonClient(settings)) {
      assertThat(signedIn.call(Call.of(Shop::count, 7))).isEqualTo(7);
    }

    assertThat(worker.authorization).isEqualTo("Bearer t1");
  }

  @Test
  void aTargetMayBeBoundOrComeFirstButALambdaIsRefused() {
    String expected = "\"class\":\"Wallet\",\"key\":\"w/1\",\"method\":\"top\",\"args\":[5]}";
    assertThat(Call.ofVoid(Wallet::top, wallet, 5L).toString()).endsWith(expected);
    assertThat(Call.ofVoid(wallet::top, 5L).toString()).endsWith(expected);
    assertThatThrownBy(() -> Call.of(() -> Shop.count(1))).hasMessageContaining("Class::method");
    assertThatThrownBy(() -> Call.of(Wallet::key, wallet)).hasMessageContaining("not a @Workflow");
  }

  @Test
  void anAbortRaisesTheWorkflowsOwnException() {
    worker.script.add(aborted(Declined.class.getName()));
    worker.script.add(aborted("not.on.ThisClassPath"));

    assertThatThrownBy(() -> client.call(Call.of(Shop::count, 1)))
        .isInstanceOf(Declined.class)
        .hasMessage("code 51")
        .hasCauseInstanceOf(Aborted.class);
    assertThatThrownBy(() -> client.submit(Call.of(Shop::count, 1)).join())
        .hasCauseInstanceOf(Aborted.class);
  }

  @Test
  void aNewIdIsNotDatedBeforeAHorizonThatTheClientHasSeen() {
    long horizonMillis = Instant.parse("2999-01-01T00:00:00Z").toEpochMilli();
    worker.script.add(
        new Scripted(
            200, "[{\"id\":$ID,\"status\":\"expired\",\"horizon\":" + horizonMillis + "}]"));
    Call<Integer> first = Call.of(Shop::count, 1);
    assertThatThrownBy(() -> client.call(first)).isInstanceOf(Expired.class);

    client.call(Call.of(Shop::count, 2));
    client.call(first);

    assertThat(millisOfIdIn(1)).isGreaterThan(horizonMillis);
    assertThat(worker.batches.get(2)).as("a retry keeps its ID").isEqualTo(worker.batches.get(0));
  }

  /** All clients share what they have seen, so this horizon is later than any other test's. */
  @Test
  void aClientsFirstIdIsNotDatedBeforeTheHorizon() {
    worker.horizonMillis = Instant.parse("3999-01-01T00:00:00Z").toEpochMilli();

    client.call(Call.of(Shop::count, 1));

    assertThat(millisOfIdIn(0)).isGreaterThan(worker.horizonMillis);
  }

  private long millisOfIdIn(int batch) {
    UUID sent = UUID.fromString(worker.batches.get(batch).at("/0/id").asText());
    assertThat(sent.version()).isEqualTo(7);
    return sent.getMostSignificantBits() >>> 16;
  }

  @Test
  void everySetbackIsRetriedUnderTheSameId() {
    worker.script.add(new Scripted(503, RETRY));
    worker.script.add(new Scripted(200, "[" + RETRY + "]"));
    worker.script.add(new Scripted(502, "<html>Bad gateway</html>"));
    worker.script.add(new Scripted(0, ""));
    Call<Integer> call = Call.of(Shop::count, 3);

    assertThat(client.call(call)).isEqualTo(3);
    assertThat(worker.batches).hasSize(5).allMatch(b -> b.at("/0/id").asText().equals(call.id()));
  }

  @Test
  void aRejectionIsCertainOnlyIfNoEarlierAttemptMayHaveRun() {
    worker.script.add(new Scripted(200, UNKNOWN));
    assertThatThrownBy(() -> client.call(Call.of(Shop::count, 1))).isInstanceOf(Rejected.class);

    worker.script.addAll(List.of(new Scripted(503, RETRY), new Scripted(200, UNKNOWN)));
    assertThatThrownBy(() -> client.call(Call.of(Shop::count, 1))).isInstanceOf(InDoubt.class);
  }

  @Test
  void aCallThatWasLeftInDoubtIsNotToldLaterThatItNeverRan() {
    Call<Integer> call = Call.of(Shop::count, 1);
    worker.script.addAll(
        List.of(new Scripted(503, RETRY), new Scripted(200, UNKNOWN), new Scripted(200, UNKNOWN)));
    assertThatThrownBy(() -> client.call(call)).isInstanceOf(InDoubt.class);

    assertThatThrownBy(() -> client.call(call)).isInstanceOf(InDoubt.class);
  }

  @Test
  void aDeadWorkerIsPassedOverAndADeadClusterIsInDoubt() throws IOException {
    FakeWorker dead = new FakeWorker();
    dead.close();
    var both = ClientSettings.of(List.of(dead.url(), worker.url())).withToken("secret");
    var none = ClientSettings.of(List.of(dead.url())).withDeadline(Duration.ofMillis(200));

    try (BatonClient lucky = new BatonClient(both);
        BatonClient unlucky = new BatonClient(none)) {
      for (int i = 0; i < 4; i++) {
        assertThat(lucky.call(Call.of(Shop::count, i))).isEqualTo(i);
      }
      assertThat(worker.authorization).isEqualTo("Bearer secret");
      assertThatThrownBy(() -> unlucky.call(Call.of(Shop::count, 1))).isInstanceOf(InDoubt.class);
    }
  }

  @Test
  void callsThatPileUpGoInBatchesAndEachGetsItsOwnAnswer() {
    worker.gate = new CountDownLatch(1);
    List<CompletableFuture<Integer>> results =
        IntStream.range(0, 5_000).mapToObj(i -> client.submit(Call.of(Shop::count, i))).toList();
    worker.gate.countDown();

    for (int i = 0; i < results.size(); i++) {
      assertThat(results.get(i).join()).isEqualTo(i);
    }
    assertThat(worker.batches).anyMatch(batch -> batch.size() > 100);
  }

  @Test
  void aRetrySaysHowLongItHasWaited() {
    worker.script.addAll(List.of(new Scripted(503, RETRY), new Scripted(200, "[" + RETRY + "]")));

    assertThat(client.call(Call.of(Shop::count, 3))).isEqualTo(3);
    assertThat(worker.waitedHeaders).hasSize(3).startsWith("null");
    assertThat(worker.waitedHeaders.subList(1, 3)).map(Long::valueOf).isSorted().doesNotContain(0L);
  }

  @Test
  void aLineAnswersItsCallBeforeTheResponseEndsAndCallsWithoutOneAreSentAgain() {
    worker.gate = new CountDownLatch(1);
    List<CompletableFuture<Integer>> results =
        IntStream.range(0, 100).mapToObj(i -> client.submit(Call.of(Shop::count, i))).toList();
    worker.afterLine = number -> results.get(number).join();
    worker.gate.countDown();

    for (int i = 0; i < results.size(); i++) {
      assertThat(results.get(i).join()).isEqualTo(i);
    }
    assertThat(worker.batches).anyMatch(batch -> batch.size() > 1);
  }

  @Test
  void theLargestResultArrivesAsOneLine() {
    String text = "Ł" + "x".repeat(15 << 20);
    worker.afterLine = unused -> {};
    var call = Call.named("Shop", null, "echo", ClientJson.MAPPER.valueToTree(List.of(text)));

    assertThat(client.call(call).asText().equals(text)).isTrue();
  }

  @Test
  void aCallThatPilesUpWithOthersKeepsItsTraceToItself() {
    String sampled = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
    ThreadLocal<Map<String, String>> context = ThreadLocal.withInitial(Map::of);
    var settings =
        ClientSettings.of(List.of(worker.url()))
            .withTracing(header -> context.get().forEach(header));
    worker.gate = new CountDownLatch(1);
    try (BatonClient traced = new BatonClient(settings)) {
      for (int i = 0; i < 200; i++) {
        context.set(i == 100 ? Map.of("traceparent", sampled) : Map.of());
        var unused = traced.submit(Call.of(Shop::count, i));
      }
      worker.gate.countDown();
    }
    assertThat(worker.traceparentsByArgument).isEqualTo(Map.of(100, sampled));
  }

  private static Scripted aborted(String type) {
    String error = "{\"type\":\"" + type + "\",\"message\":\"code 51\"}";
    return new Scripted(200, "[{\"id\":$ID,\"status\":\"aborted\",\"error\":" + error + "}]");
  }
}
