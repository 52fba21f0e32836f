package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import baton.client.Expired;
import baton.client.Rejected;
import baton.engine.state.DatedIds;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@Timeout(300)
class DevTest {
  private final int port = FreePorts.run(1);
  private final Bank bank = new Bank(port, 1);
  private Process dev;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void keepsItsDataThroughEditsAndCrashesAndRefusesADamagedLog() throws Exception {
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    start(application);
    bank.moveSome();
    JsonNode firstReplies = bank.callFirstVersion("old-", 5);

    Files.writeString(application.resolve("Account.java"), "class Account { oops }");
    Await.until(() -> output().contains("Still serving the previous code."));
    assertThat(output()).contains("Account.java:1");
    assertThat(bank.version()).isEqualTo("one");

    Bank.writeSource(application, "two");
    Await.until(() -> output().contains("--drop Account.madeIn_one"));
    assertThat(bank.version()).isEqualTo("one");
    kill();

    start(application);
    assertThat(dev.waitFor()).isOne();
    assertThat(output()).doesNotContain("Drops Account.madeIn_one");

    start(application, "--drop=Account.madeIn_one");
    assertThat(bank.version()).isEqualTo("two");
    assertThat(output()).contains("Drops Account.madeIn_one", "This cannot be undone");
    bank.moveSome();

    Path source = application.resolve("Account.java");
    Files.writeString(source, Files.readString(source).replace("\"two\"", "\"edited\""));
    Await.until(() -> bank.version().equals("edited"));
    kill();

    start(Bank.writeSource(application, "three"), "--drop=Account.madeIn_two");
    assertThat(bank.version()).isEqualTo("three");
    assertThat(output()).contains("Drops Account.madeIn_two");
    bank.audit();
    assertThat(bank.callFirstVersion("old-", 5)).isEqualTo(firstReplies);
    assertThat(bank.callFirstVersion("old-", 6).findValuesAsText("type"))
        .containsExactly("conflict", "conflict");
    assertThat(bank.callFirstVersion("new-", 5).findValuesAsText("status"))
        .containsExactly("rejected", "committed");
    kill();

    Path segment = folder.resolve("data/log/000000000000.log");
    byte[] damaged = Files.readAllBytes(segment);
    damaged[100] ^= 1;
    Files.write(segment, damaged);
    start(application);
    assertThat(dev.waitFor()).isOne();
    assertThat(output().lines().toList().getLast()).startsWith("baton: The log is damaged in");
    assertThat(segment).hasBinaryContent(damaged);
  }

  @Test
  void aLineIsWrittenOnceWithItsRequestIdAndNotForARetryOrAReplay() throws Exception {
    Path application = Files.createDirectories(folder.resolve("app"));
    Files.writeString(
        application.resolve("Account.java"),
        """
      public class Account {
        @baton.Workflow public static void onlyIn_one(int amount) {}
        @baton.Workflow public static void quote(int amount) {
          System.getLogger("quotes").log(System.Logger.Level.INFO, "asked\\nfor {0}", amount);
        }
      }
      """);
    start(application);
    bank.callFirstVersion("a-", 1);
    bank.callFirstVersion("a-", 1);
    bank.callFirstVersion("b-", 2);
    Await.until(() -> output().contains("request b-quote: quotes: asked\\nfor 2"));
    assertThat(output()).containsOnlyOnce("request a-quote: ");
    kill();

    Files.delete(folder.resolve("output"));
    start(application);
    bank.callFirstVersion("b-", 2);
    bank.callFirstVersion("c-", 3);
    Await.until(() -> output().contains("request c-quote: "));
    assertThat(output()).containsOnlyOnce("quotes: ");
  }

  @Test
  void aReadSeesWhatWasAcknowledgedAndStoresNothing() throws Exception {
    Path application = Files.createDirectories(folder.resolve("app"));
    Files.writeString(
        application.resolve("Account.java"),
        """
      import baton.*;
      public class Account extends Entity {
        int balance;
        Account(String key) { super(key); }
        @Workflow public static void open(String key) { new Account(key); }
        @Workflow public void add() { balance++; }
        @Workflow(readOnly = true) public int balance() { return balance; }
      }
      """);
    start(application);
    String url = "http://127.0.0.1:" + port;
    var none = JsonNodeFactory.instance.arrayNode();
    try (BatonClient client = BatonClient.connect(url);
        HttpClient http = HttpClient.newHttpClient()) {
      var read = Call.named("Account", "a", "balance", none).withId("same");
      assertThat(client.replyTo(read).json().at("/error/type").asText())
          .isEqualTo("baton.NotFound");
      client.call(Call.named("Account", null, "open", none.deepCopy().add("a")));
      long position = client.replyTo(Call.named("Account", "a", "add", none)).position();
      assertThat(client.call(read).asInt()).isOne();
      assertThat(client.replyTo(read).asOf()).isGreaterThanOrEqualTo(position);
      assertThat(
              client.replyTo(Call.named("Account", "a", "add", none).withId("same")).isCommitted())
          .isTrue();

      assertThat(post(http, url + "/v1/call/Account/a/balance", "[]"))
          .matches("200 \\{\"status\":\"read\",\"asOf\":\\d+,\"time\":\\d+,\"result\":2}");
      assertThat(post(http, url + "/v1/call/Account/b/balance", "[]"))
          .startsWith("422 {\"status\":\"read\"");
      String entry = "{\"class\":\"Account\",\"key\":\"a\",\"method\":\"%s\",\"args\":[]}";
      assertThat(
              post(
                  http,
                  url + "/v1/batch",
                  "[" + entry.formatted("balance") + "," + entry.formatted("add") + "]"))
          .containsSubsequence("\"result\":2", "rejected");
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void twoNewClustersDrawDifferentNumbersForOneRequest() throws Exception {
    Path application = Files.createDirectories(folder.resolve("app"));
    Files.writeString(
        application.resolve("Dice.java"),
        """
      public class Dice {
        @baton.Workflow public static long roll() { return baton.Request.random().nextLong(); }
      }
      """);
    List<Long> draws = new ArrayList<>();
    for (String data : List.of("one", "two")) {
      try (DevProcess other = new DevProcess(application, folder.resolve(data))) {
        JsonNode replies = other.call(List.of(DevProcess.request("same", "Dice", "roll")));
        draws.add(replies.at("/0/result").asLong());
      }
    }
    assertThat(draws).doesNotHaveDuplicates();
  }

  @Test
  void statusReadsARealWorkersReportAndFailsOnceItIsGone() throws Exception {
    start(Bank.writeSource(folder.resolve("app"), "one"));
    bank.moveSome();
    String url = "http://127.0.0.1:" + port;

    StringWriter out = new StringWriter();
    int status =
        Main.commandLine().setOut(new PrintWriter(out, true)).execute("status", "--url", url);
    assertThat(out.toString()).containsPattern(" 4096 +0\\R").contains("No problem found.");
    assertThat(status).isZero();

    kill();
    assertThat(Commands.run("status", "--url", url).status()).isNotZero();
  }

  private static String post(HttpClient http, String url, String body) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(url)).POST(HttpRequest.BodyPublishers.ofString(body));
    var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }

  @Test
  void theClientsIdsExpireAndOthersCanBeRefused() throws Exception {
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    start(application, "--set=keepRepliesSeconds=3600", "--set=datedIdsOnly=true");
    Instant longAgo = Instant.now().minus(Duration.ofHours(2));
    String oldId = DatedIds.of(longAgo.toEpochMilli(), UUID.randomUUID());
    try (BatonClient client =
        new BatonClient(ClientSettings.of(List.of("http://127.0.0.1:" + port)))) {
      Call<JsonNode> call =
          Call.named("Account", null, "version", JsonNodeFactory.instance.arrayNode());
      assertThat(client.replyTo(call)).isEqualTo(client.replyTo(call));
      assertThatThrownBy(() -> client.replyTo(call.withId(oldId)))
          .isInstanceOfSatisfying(
              Expired.class,
              expired ->
                  assertThat(expired.horizon())
                      .isBetween(longAgo, Instant.now().minusSeconds(3_600)));
      assertThatThrownBy(() -> client.replyTo(call.withId("undated"))).isInstanceOf(Rejected.class);
    }
  }

  @AfterEach
  void kill() {
    if (dev != null) {
      dev.destroyForcibly().onExit().join();
    }
  }

  private void start(Path application, String... flags) throws IOException {
    List<Object> arguments =
        new ArrayList<>(
            List.of("dev", application, "--dir", folder.resolve("data"), "--port", port));
    arguments.addAll(List.of(flags));
    dev = Commands.start(folder.resolve("output"), arguments);
  }

  private String output() throws IOException {
    return Files.readString(folder.resolve("output"));
  }
}
