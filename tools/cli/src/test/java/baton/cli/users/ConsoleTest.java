package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.Await;
import baton.client.BatonClient;
import baton.client.Call;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;

/** Drives the console in a real browser. It needs chromium and chromedriver on the PATH. */
@Tag("processes")
class ConsoleTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String HOSTILE_KEY = "<img src=x onerror=alert(1)>/#?";

  @TempDir Path folder;
  private GuardedBank bank;
  private BatonClient client;
  private ChromeDriver browser;

  @AfterEach
  void stop() {
    Optional.ofNullable(browser).ifPresent(ChromeDriver::quit);
    Optional.ofNullable(client).ifPresent(BatonClient::close);
    Optional.ofNullable(bank).ifPresent(GuardedBank::close);
  }

  @Test
  void showsABankAtWork() throws Exception {
    browser = Browsers.newBrowser();
    bank = new GuardedBank(folder);
    bank.openAccounts();
    client = new BatonClient(bank.asCaller());
    client.call(call("open", HOSTILE_KEY, Long.MAX_VALUE - 1).withId("first/one"));

    signIn();
    await("#diagram", "Bank.transfer.*Account.change.*Account.change.*Account.balance");
    await("#workers", "dev leader, here");
    await("#throughput", "[1-9]");
    await("#p99", "\\d ms");
    await("#events", "serving");
    await("#hottest", "Account/<img src=x");
    browser.executeScript("document.querySelector('#hottest button').click()");
    await("#state", "Account/<img src=x.*\"cents\": 9223372036854775806");
    browser.findElement(By.name("changes")).click();
    await("#state", "\"reach\": \"This reaches back");
    browser.executeScript("document.querySelector('#list').requestSubmit()");
    await("#keys", "<img src=x");
    browser.executeScript("document.querySelector('#pending').requestSubmit()");
    await("#overdue", "\"pending\": \\[\\]");

    type("requestId", "first/one");
    await("#reply", "\"status\": \"committed\"");
    type("requestId", "never sent");
    await("#reply", "no request with this ID");

    browser.findElement(By.name("workflow")).sendKeys("Bank.transfer");
    browser.findElement(By.name("callId")).sendKeys("too/much");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    type("arguments", "[\"bob\", \"ada\", 9007199254740993]");
    await("#call-reply", "aborted: IllegalStateException: bob has only 0");
    await("#abort-groups", "Bank.transfer java.lang.IllegalStateException 1");
    browser.executeScript("document.querySelector('#abort-groups button').click()");
    await(
        "#abort", "too/much.*\"bob\",\"ada\",9007199254740993.*Account.java:\\d+.*Bank.java:\\d+");
    await("#versions", "version 1");

    client.replyTo(call("transfer", "🎟\\uD83C", "ada", 1).withId("emoji"));
    type("requestId", "emoji");
    await("#reply", Pattern.quote("Account/🎟\\\\uD83C"));

    // An outside asset would break the page's own policy, and so be logged here too.
    assertThat(browser.manage().logs().get("browser"))
        .map(LogEntry::getMessage)
        .allMatch(message -> message.matches(".*/v1/.*status of (40[134]|422).*"));
  }

  @Test
  void aCallTakesEffectOnceAndNoOldAnswerStaysUnderANewQuestion() throws Exception {
    browser = Browsers.newBrowser();
    bank = new GuardedBank(folder);
    bank.openAccounts();
    client = new BatonClient(bank.asCaller());
    client.call(call("open", HOSTILE_KEY, 1));
    signIn();
    await("#signature", "\\w");
    browser.findElement(By.name("workflow")).sendKeys("Bank.transfer");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);

    type("arguments", "[\"ada\", \"bob\", 1]");
    await("#call-reply", "committed");
    callAgain(); // The second half of a double click, once the first is answered.
    type("key", "bob");
    await("#state", "\"cents\": 1\\b");
    browser.findElement(By.id("new-call")).click();
    callAgain();
    type("key", "bob");
    await("#state", "\"cents\": 2\\b");

    bank.terminal.run("kill -STOP $!");
    try {
      type("arguments", "[\"ada\", \"bob\", 10]");
      type("key", "ada");
      assertThat(List.of(textOf("#call-reply"), textOf("#state"))).containsOnly("Waiting…");
      Await.until(() -> textOf("#call-reply").contains("may or may not have run"));
    } finally {
      bank.terminal.run("kill -CONT $!");
    }
    String id = browser.findElement(By.name("callId")).getDomProperty("value");
    assertThat(UUID.fromString(id).version()).isEqualTo(7);
    callAgain();
    assertThat(textOf("#call-reply")).contains(id);
    type("key", "bob");
    await("#state", "\"cents\": 12\\b");
  }

  @Test
  void countsRunsAndShowsTheirVariables() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("src")).resolve("Visit.java"),
        """
        public class Visit extends baton.Run<Integer> {
          Visit(String key) { super(key); }
          @baton.Workflow public static void begin(String key) { new Visit(key).start(); }
          protected Integer run() { int letters = key().length(); await("<b>door", () -> false); return letters; }
        }
        """);
    browser = Browsers.newBrowser();
    bank = new GuardedBank(folder);
    bank.openAccounts();
    client = new BatonClient(bank.asCaller());
    client.call(call("open", HOSTILE_KEY, 1));
    client.call(Call.named("Visit", null, "begin", JSON.valueToTree(List.of("ada"))));
    signIn();
    await("#runs", "Visit");

    browser.executeScript("document.querySelector('#runs').requestSubmit()");
    await("#waits", "<b>door 1");
    browser.executeScript("document.querySelector('#waits button').click()");
    await("#waiting-keys", "At <b>door:.*ada");
    browser.executeScript("document.querySelector('#waiting-keys button').click()");
    await("#state", "\\$run.*\"at\": \"<b>door\".*\"letters\": 3");
  }

  @Test
  void showsABacklogWithItsProvidersErrorAsText() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("src")).resolve("Till.java"),
        """
        public class Till extends baton.Entity implements baton.Sender {
          record Refund() implements baton.Effect<Void> {}
          Till(String key) { super(key); send(new Refund()); send(new Refund()); }
          @baton.Workflow public static void open() { new Till("t"); }
        }
        """);
    browser = Browsers.newBrowser();
    HttpServer provider =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            HttpHandlers.of(500, Headers.of(), HOSTILE_KEY));
    provider.start();
    try {
      bank =
          new GuardedBank(
              folder,
              List.of("--effect=Refund=http://127.0.0.1:" + provider.getAddress().getPort()));
      bank.openAccounts();
      client = new BatonClient(bank.asCaller());
      client.call(call("open", HOSTILE_KEY, 1));
      client.call(Call.named("Till", null, "open", JSON.createArrayNode()));
      signIn();

      await("#effect-backlogs", "Refund 2 2 \\d+ s status 500 <img src=x onerror");
      assertThat(browser.findElements(By.cssSelector("#effects img"))).isEmpty();
    } finally {
      provider.stop(0);
    }
  }

  @Test
  void showsWhyACallWasSlowAndListsReadsThatThrow() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("src")).resolve("Survey.java"),
        """
        public class Survey extends baton.Entity {
          Survey(String key) { super(key); }
          @baton.Workflow public static void open() { new Survey(".."); }
          @baton.Workflow public static long sum() { return get(Survey.class, "..").count(); }
          long count() { long sum = 0; for (int n = 0; n < 2_000_000; n++) sum += key().length(); return sum; }
          @baton.Workflow(readOnly = true) public static int fail(int n) { throw new IllegalStateException(); }
        }
        """);
    openConsole();

    client.call(Call.named("Survey", null, "open", JSON.createArrayNode()));
    client.call(Call.named("Survey", null, "sum", JSON.createArrayNode()).withId("<b>long"));
    await(
        "#slowest",
        "Survey.sum <b>long \\d+ s ago( [\\d,.]+ ms){5} Heavy. Its own work .* It used Survey/");
    assertThat(bank.get("/metrics"))
        .contains("baton_workflow_latency_seconds_count{workflow=\"Survey.sum\"} 1");

    // The press outlasts several polls, each of which would rebuild the row.
    @SuppressWarnings("unchecked")
    List<Number> point =
        (List<Number>)
            browser.executeScript(
                "const button = [...document.querySelectorAll('#slowest button')].find(each => each.textContent === 'Survey/..'); button.scrollIntoView({block: 'center'}); const box = button.getBoundingClientRect(); return [box.x + box.width / 2, box.y + 5]");
    new Actions(browser, Duration.ZERO)
        .moveToLocation(point.get(0).intValue(), point.get(1).intValue())
        .clickAndHold()
        .pause(2_500)
        .release()
        .pause(2_500)
        .perform();
    await("#state", "Survey/\\.\\.");
    assertThat(browser.executeScript("return document.activeElement.textContent"))
        .isEqualTo("Survey/..");

    failARead(1);
    await("#abort-groups", "Survey.fail java.lang.IllegalStateException 1");
    browser.executeScript("document.querySelector('#abort-groups button').click()");
    await("#abort-requests", "read-");
    failARead(2);
    await("#abort-requests", "read-.*read-");
  }

  @Test
  void namesBadInputAndTroubleAndFitsAPhone() throws Exception {
    openConsole();
    await("#signature", "\\w");

    type("callId", "a\u2013b");
    await("#call-reply", "the ID has the character \u2013");
    type("requestId", " first ");
    await("#reply", "committed");

    assertThat(
            browser.executeAsyncScript(
                """
        import('./console/warnings.js').then(({showWarnings}) => {
          showWarnings({members: [{name: 'dev'}, {name: 'w1'}], logNodes: [{id: 2, up: false}], events: []});
          arguments[0](document.querySelector('#warnings').innerText);
        })
        """))
        .asString()
        .contains("Log node 2 does not answer");
    await("#warnings", "No longer in the cluster.*w1");
    browser.findElement(By.id("forget-workers")).click();
    Await.until(() -> textOf("#warnings").isEmpty());

    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 375, "height", 700, "deviceScaleFactor", 1, "mobile", false));
    assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(375);

    bank.terminal.run("kill -STOP $!");
    try {
      Await.until(() -> !browser.findElements(By.cssSelector(".stale main")).isEmpty());
    } finally {
      bank.terminal.run("kill -CONT $!");
    }
    await("#phase", "serving");

    browser.executeScript("sessionStorage.clear()");
    await("#phase", "locked");
    type("token", "\u201cpasted\u201d");
    await("#sign-in-note", "the token has the character \u201c");
    type("token", GuardedBank.ADMIN_TOKEN);
    await("#phase", "serving");
  }

  @Test
  void anEditedRetryKeepsItsIdAndAStoredReplySaysSo() throws Exception {
    openConsole();
    await("#signature", "\\w");
    browser.findElement(By.name("workflow")).sendKeys("Bank.transfer");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    loseNextReply();

    type("arguments", "[\"ada\", \"bob\", 1]");
    await("#call-reply", "may or may not have run");
    type("arguments", "[\"ada\", \"bob\", 1");
    await("#call-reply", "rejected");
    type("arguments", "[\"ada\", \"bob\", 2]");
    await("#call-reply", "An earlier call has run under this ID");
    type("arguments", "[\"ada\", \"bob\", 1] ");
    await("#call-reply", "committed");
    type("arguments", "[\"ada\",\"bob\",1]");
    await("#call-reply", "committed");

    type("key", "bob");
    await("#state", "cents");
    assertThat(textOf("#state")).containsPattern("\"cents\": 1\\b");
    assertThat(textOf("#call-reply")).startsWith("This is the first reply");
  }

  @Test
  void aCallInDoubtKeepsItsIdAndItsWarningThroughAReload() throws Exception {
    openConsole();
    await("#signature", "\\w");
    browser.findElement(By.name("workflow")).sendKeys("Bank.transfer");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    loseNextReply();
    type("arguments", "[\"ada\", \"bob\", 1]");
    await("#call-reply", "may or may not have run");

    browser.get(bank.url + "/console");
    await("#signature", "\\w");
    assertThat(textOf("#call-reply")).contains("may or may not have run");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    type("arguments", "[\"ada\", \"bob\", 1]");
    await("#call-reply", "committed");
    type("key", "bob");
    await("#state", "cents");
    assertThat(textOf("#state")).containsPattern("\"cents\": 1\\b");

    browser.findElement(By.id("new-call")).click();
    browser.get(bank.url + "/console");
    await("#signature", "\\w");
    assertThat(textOf("#call-reply")).isEmpty();
  }

  @Test
  void anAnsweredCallKeepsItsIdThroughAReloadToo() throws Exception {
    openConsole();
    await("#signature", "\\w");
    browser.findElement(By.name("workflow")).sendKeys("Bank.transfer");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    type("arguments", "[\"ada\", \"bob\", 1]");
    await("#call-reply", "committed");

    browser.get(bank.url + "/console");
    await("#call-reply", "This call has run");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    type("arguments", "[\"ada\",\"bob\",1]");
    await("#call-reply", "This is the first reply");
    type("key", "bob");
    await("#state", "\"cents\": 1\\b");

    type("arguments", "[\"ada\", \"bob\", 2]");
    await("#call-reply", "It ran at");
    type("key", "bob");
    await("#state", "\"cents\": 3\\b");
  }

  @Test
  void nothingFromBeforeAGapPassesForLive() throws Exception {
    openConsole();
    await("#hottest", "Account/<img");
    await("#p99", "\\d ms");
    editStatus("status.logNodes = [{id: 2, up: false}]");
    await("#warnings", "Log node 2");

    browser.executeScript("sessionStorage.clear()");
    Browsers.await(() -> textOf("#phase"), "locked");
    assertThat(textOf("#warnings")).isEmpty();

    // Half a minute passes on the page's clock. The first poll after it is the last.
    browser.executeScript("const now = Date.now; Date.now = () => now() + 30_000");
    editStatus(
        """
        status.members.forEach(member => (member.report = {answersPerSecond: 5, hottest: []}));
        status.http.committed += 100;
        window.setTimeout = () => 0;
        """);
    type("token", GuardedBank.ADMIN_TOKEN);
    Browsers.await(() -> textOf("#phase"), "serving");
    assertThat(textOf("#hottest")).doesNotContain("Account/");
    assertThat(List.of(textOf("#throughput"), textOf("#p99"))).containsOnly("–");
    String rightmost =
        """
        const chart = document.getElementById('throughput-chart');
        const xs = [...chart.querySelectorAll('polyline')].flatMap(line => [...line.points].map(point => point.x));
        return Math.max(...xs) / chart.getBoundingClientRect().width;
        """;
    assertThat(((Number) browser.executeScript(rightmost)).doubleValue()).isBetween(0.0, 0.6);
  }

  @Test
  void theSlowestComeFirstAndTheAlarmAndASelectionStay() throws Exception {
    openConsole();
    editStatus(
        """
        const call = (workflow, runMillis) =>
          ({workflow, id: 'first', ageMillis: 0, stages: {queueMillis: 0, runMillis, commitMillis: 0, replyMillis: 0}});
        status.http.slowest = [call('A.quick', 1), call('Z.slow', 900)];
        status.logNodes = [{id: 2, up: false}];
        """);
    await("#slowest", "Z.slow.*A.quick");

    browser.executeScript(
        "getSelection().selectAllChildren(document.querySelector('#slowest td'))");
    Await.until(() -> !browser.findElements(By.cssSelector("#slowest.held")).isEmpty());
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("Z.slow");

    browser.executeScript("document.querySelector('#slowest button').click()");
    await("#reply", "committed");
    assertThat(
            browser.executeScript(
                "return scrollY > 0 && document.getElementById('warnings').getBoundingClientRect().top >= 0"))
        .isEqualTo(true);
  }

  @Test
  void aReadLeavesACallInDoubt() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("src")).resolve("Desk.java"),
        "public class Desk { @baton.Workflow(readOnly = true) public static int look() { return 1; } }");
    openConsole();
    await("#signature", "\\w");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    String choose = "document.forms.call.elements.workflow.value = arguments[0]";
    loseNextReply();

    browser.executeScript(choose, "Bank.transfer");
    type("arguments", "[\"ada\", \"bob\", 1]");
    await("#call-reply", "may or may not have run");
    browser.executeScript(choose, "Desk.look");
    type("arguments", "[]");
    await("#call-reply", "asOf");
    browser.executeScript(choose, "Bank.transfer");
    type("arguments", "[\"ada\", \"bob\", 1]");
    await("#call-reply", "committed");

    type("key", "bob");
    await("#state", "cents");
    assertThat(textOf("#state")).containsPattern("\"cents\": 1\\b");
  }

  @Test
  void showsWholeValuesAndClosesWhatIsGone() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("src")).resolve("Shop.java"),
        """
        public class Shop {
          public record Receipt(String order, String hold, String declined) {}
          @baton.Workflow public static Receipt buy() { return new Receipt(null, null, "no money"); }
          @baton.Workflow public static void pay(java.math.BigDecimal sum) { throw new IllegalStateException(); }
        }
        """);
    openConsole();
    await("#signature", "\\w");
    browser.findElement(By.name("callToken")).sendKeys(GuardedBank.CALL_TOKEN);
    SoftAssertions softly = new SoftAssertions();

    browser.executeScript("document.forms.call.elements.workflow.value = 'Shop.buy'");
    type("arguments", "[]");
    await("#call-reply", "no money");
    WebElement reply = browser.findElement(By.id("call-reply"));
    softly
        .assertThat(reply.getDomProperty("clientHeight"))
        .isEqualTo(reply.getDomProperty("scrollHeight"));

    browser.executeScript("document.forms.call.elements.workflow.value = 'Shop.pay'");
    type("arguments", "[20.00]");
    await("#abort-groups", "Shop.pay");
    browser.executeScript("document.querySelector('#abort-groups button').click()");
    await("#abort", "arguments");
    softly.assertThat(textOf("#abort")).contains("[20.00]");

    // The answer of a worker that has restarted.
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) =>
          path === 'v1/admin/aborts' ? Response.json({groups: [], silentWorkers: []}) : send(path, options);
        """);
    await("#abort-groups", "No request has aborted");
    softly.assertThat(textOf("#abort-details")).isEmpty();

    softly
        .assertThat(
            evaluate(
                """
        const {showCallable} = await import('./console/call.js');
        showCallable([{name: 'Bank.open', isStatic: true, signature: 'open'}]);
        return `[${document.forms.call.elements.workflow.value}] ${text('signature')}`;
        """))
        .startsWith("[] A deploy has removed");

    browser.get(bank.url + "/console/");
    softly.assertThat(bank.get("/console/")).contains("<html");
    softly.assertAll();
    Await.until(() -> !browser.findElements(By.id("phase")).isEmpty());
    await("#phase", "serving");
  }

  @Test
  void countsAnswersAndSaysWhatItDoesNotKnow() throws Exception {
    openConsole();
    await("#effect-backlogs", "No effect is waiting");
    SoftAssertions softly = new SoftAssertions();

    softly
        .assertThat(
            evaluate(
                """
        const {showTraffic} = await import('./console/traffic.js');
        showTraffic({hasAllReports: false, counters: {}, http: {}});
        const members = [60, 40].map(answersPerSecond => ({report: {answersPerSecond}}));
        showTraffic({hasAllReports: true, members, counters: {requests_ordered: 1e12}, http: {}});
        return text('throughput');
        """))
        .isEqualTo("100");

    String show =
        """
        const {showCluster} = await import('./console/cluster.js');
        showCluster({hasAllReports: false, members: [], events: [], effectBacklogs: [], hasLogNodes: true, logNodes: [], %s});
        return %s;
        """;
    softly
        .assertThat(evaluate(show.formatted("", "text('effect-backlogs')")))
        .startsWith("Unknown");
    softly.assertThat(evaluate(show.formatted("", "text('deferrals')"))).startsWith("Unknown");
    softly
        .assertThat(evaluate(show.formatted("", "text('log-nodes')")))
        .doesNotContain("baton dev");
    String survivor =
        "logNodes: [{id: 1, up: true, streams: 12, streamsInSync: 12, hasCurrentCounts: false}]";
    softly.assertThat(evaluate(show.formatted(survivor, "text('log-nodes')"))).contains("unknown");
    String hotNode =
        "members: [{report: {hottest: [{name: '$IndexNode/a', transactionCount: 1e12}]}}]";
    softly
        .assertThat(
            evaluate(show.formatted(hotNode, "document.getElementById('hottest').innerHTML")))
        .contains("$IndexNode/a")
        .doesNotContain("$IndexNode/a</button>");
    softly.assertAll();
  }

  /** Runs the body of an async function. No poll can come after its last await. */
  private String evaluate(String body) {
    return (String)
        browser.executeScript(
            "const text = id => document.getElementById(id).innerText; return (async () => {"
                + body
                + "})()");
  }

  /** Runs those statements on each later {@code status} that the worker gives. */
  private void editStatus(String statements) {
    browser.executeScript(
        """
        const send = (window.realFetch ??= fetch);
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (path !== 'v1/admin/status' || !response.ok) return response;
          const status = await response.json();
          %s;
          return Response.json(status);
        };
        """
            .formatted(statements));
  }

  private void loseNextReply() {
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (options.method !== 'POST') return response;
          window.fetch = send;
          throw new Error('the reply is lost');
        };
        """);
  }

  private void failARead(int number) {
    Call<JsonNode> read = Call.named("Survey", null, "fail", JSON.createArrayNode().add(number));
    assertThatThrownBy(() -> client.call(read)).hasMessageContaining("IllegalStateException");
  }

  private void openConsole() throws Exception {
    browser = Browsers.newBrowser();
    bank = new GuardedBank(folder);
    bank.openAccounts();
    client = new BatonClient(bank.asCaller());
    client.call(call("open", HOSTILE_KEY, 1).withId("first"));
    signIn();
  }

  private void callAgain() throws InterruptedException {
    browser.findElement(By.id("send-call")).click();
    await("#call-reply", "committed");
  }

  private String textOf(String selector) {
    return browser.findElement(By.cssSelector(selector)).getText();
  }

  private void signIn() throws InterruptedException {
    browser.get(bank.url + "/console");
    await("#phase", "locked");
    type("token", GuardedBank.CALL_TOKEN);
    await("#sign-in-note", "needs an admin token");
    type("token", GuardedBank.ADMIN_TOKEN);
    await("#phase", "serving");
  }

  private void type(String field, String text) {
    browser.findElement(By.name(field)).clear();
    browser.findElement(By.name(field)).sendKeys(text, Keys.ENTER);
  }

  /** Keeps one account busy meanwhile, so that there is something to show. */
  private void await(String selector, String pattern) throws InterruptedException {
    String wanted = "(?s).*" + pattern + ".*";
    Instant deadline = Instant.now().plus(TIMEOUT);
    String text;
    do {
      Stream.generate(() -> client.submit(call("transfer", HOSTILE_KEY, HOSTILE_KEY, 1)))
          .limit(200)
          .toList()
          .forEach(CompletableFuture::join);
      Thread.sleep(100);
      text = textOf(selector);
    } while (!text.matches(wanted) && Instant.now().isBefore(deadline));
    assertThat(text).as(selector).matches(wanted);
  }

  private static Call<JsonNode> call(String method, Object... arguments) {
    return Call.named("Bank", null, method, JSON.valueToTree(arguments));
  }
}
