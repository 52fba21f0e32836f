package baton.cli;

import static baton.cli.DevProcess.request;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A change of unit meets each refusal in turn, and follows its advice, under load and a kill. */
@Tag("processes")
@Timeout(600)
class RefusalsUnderLoadTest {
  private static final String EDIT = "(?s)«(.*?)¦(.*?)»";

  /** The second version has every mistake. */
  private static final String SHOP =
      """
      import baton.*;
      import java.util.*;
      public class Shop {
        @Workflow public static void open(String key) { new Account(key); new Renewal(key).start(); }
        static final class Plan {
          static final Plan PRO = new Plan(«25¦2_900»);
          long price;
          Plan(long price) { this.price = price; }
          «¦@Migration(2) private void toCents() { price *= 100; }»
        }
        record Invoice(String number«¦, List<Long> payments») {
          «¦@Migration(2) Invoice(String number) { this(number, new ArrayList<>()); }»
        }
        record Fee(Account payer, long amount) implements Effect<Void> {
          /*fee*/
          public void onAnswer(Void none) { payer.charge(amount); }
        }
        public static class Account extends Entity implements Sender {
          private long balance = «100¦10_000»;
          private final Plan plan = Plan.PRO;
          private final List<Invoice> invoices = new ArrayList<>();
          private final Invoice latest;
          Account(String key) {
            super(key);
            invoices.add(latest = new Invoice(key«¦, List.of()»));
            send(new Fee(this, «5¦500»));
          }
          «¦@Migration(2) private void toCents() { balance *= 100; }»
          long price() { return plan.price; }
          void charge(long amount) { balance -= amount; }
          @Workflow public long tip(«Optional<Long> tip¦Optional<Long> off, Optional<Long> tip») { return tip.orElse(0L); }
          @Workflow(readOnly = true) public long balance() { return latest.equals(invoices.getFirst()) ? balance : -1; }
        }
        public static class Renewal extends Run<String> {
          private boolean isDue;
          Renewal(String key) { super(key); }
          @Workflow public void go() { isDue = true; }
          protected String run() {
            long due = Entity.get(Account.class, key()).price();
            await("due", () -> isDue);
            Entity.get(Account.class, key()).charge(due);
            return "paid";
          }
          /*move*/
        }
      }
      """;

  private final int port = FreePorts.run(1);
  private final String url = "http://127.0.0.1:" + port;
  private final AtomicInteger openedCount = new AtomicInteger();
  private volatile DevProcess dev;
  private volatile boolean isLoaded = true;
  private String source = SHOP.replaceAll(EDIT, "$1");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @AfterEach
  void stop() {
    isLoaded = false;
    if (dev != null) {
      dev.close();
    }
  }

  @Test
  void eachWayForwardLeadsToTheRightValues() throws Exception {
    dev = new DevProcess(port, sources(), folder.resolve("data"));
    FutureTask<Void> load = new FutureTask<>(this::openAccounts, null);
    Thread.startVirtualThread(load);
    awaitMoreAccounts();

    source = SHOP.replaceAll(EDIT, "$2");
    assertThat(followTheAdvice()).hasSize(5);
    killAndGoOn();
    source = source.replace("balance *= 100;", "balance += 0;");
    assertThat(followTheAdvice("--drop", "Shop.Account.oldMeaning")).hasSize(1);
    killAndGoOn();
    isLoaded = false;
    load.get();

    for (int number = 0; number < openedCount.get(); number++) {
      dev.call(List.of(request("go" + number, "Renewal/k" + number, "go")));
    }
    for (int number = 0; number < openedCount.get(); number++) {
      assertThat(dev.get("/v1/runs/Renewal/k" + number + "?wait=25").path("state").asText())
          .isEqualTo("done");
      assertThat(resultOf("Account/k" + number, "balance")).isEqualTo(7_500);
    }
    assertThat(resultOf("Account/k0", "tip", 300)).isEqualTo(300);
    Matcher fee =
        Pattern.compile("\"entity\":\"(Account/\\w+)\".*?\"effect\":\"([^\"]+)\"")
            .matcher(Commands.outputAt(url, "pending"));
    assertThat(fee.find()).isTrue();
    var _ = Commands.outputAt(url, "answer", fee.group(1), fee.group(2), "null");
    assertThat(resultOf(fee.group(1), "balance")).isEqualTo(7_000);
  }

  /** Deploys until that is accepted. Returns the advice that it took. */
  private List<String> followTheAdvice(String... flags) throws IOException {
    List<String> taken = new ArrayList<>();
    while (true) {
      Commands.Outcome outcome =
          Commands.run(
              Stream.concat(Stream.of("deploy", sources(), "--url", url), Stream.of(flags))
                  .toArray());
      if (outcome.status() == 0) {
        return taken;
      }
      String advice = take(outcome.errors());
      assertThat(taken).doesNotContain(advice);
      taken.add(advice);
    }
  }

  private String take(String refusal) {
    List<List<String>> edits =
        List.of(
            List.of(
                "add new ones at the end",
                "Optional<Long> off, Optional<Long> tip",
                "Optional<Long> tip, Optional<Long> off"),
            List.of("Give it those values", "2_900", "2_500"),
            List.of("an immutable collection", "number, new ArrayList<>()", "number, List.of()"),
            List.of(
                "give Shop.Fee a @Migration(2)",
                "/*fee*/",
                "@Migration(2) Fee(Account payer, long amount, Migration m) { this(payer, 100 * amount); }"),
            List.of(
                "moveFrom_due(long due)",
                "/*move*/",
                "record Due(long due) {} @Migration(value = 2, from = \"due\", to = \"due\") private Due moveFrom_due(long due) { return new Due(100 * due); }"),
            List.of(
                "give it the number 3",
                "(2) private void toCents() { balance",
                "(3) private void toCents() { balance"));
    List<String> edit =
        edits.stream()
            .filter(each -> refusal.contains(each.getFirst()))
            .findFirst()
            .orElseThrow(() -> new AssertionError(refusal));
    source = source.replace(edit.get(1), edit.get(2));
    return edit.getFirst();
  }

  private void killAndGoOn() throws Exception {
    dev.close();
    dev = new DevProcess(port, sources(), folder.resolve("data"));
    awaitMoreAccounts();
  }

  /** A call that the kill cuts off is repeated with its ID. */
  private void openAccounts() {
    while (isLoaded) {
      String key = "k" + openedCount.get();
      try {
        JsonNode reply = dev.call(List.of(request(key, "Shop", "open", key))).get(0);
        openedCount.addAndGet(reply.has("result") ? 1 : 0);
      } catch (Exception | AssertionError down) {
        // The next turn tries again.
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private void awaitMoreAccounts() throws Exception {
    int before = openedCount.get();
    Await.until(() -> openedCount.get() > before + 30);
  }

  private long resultOf(String entity, String method, Object... arguments) throws Exception {
    return dev.call(List.of(request(entity + method, entity, method, arguments)))
        .at("/0/result")
        .asLong();
  }

  private Path sources() throws IOException {
    Path application = Files.createTempDirectory(folder, "app");
    Files.writeString(application.resolve("Shop.java"), source);
    return application;
  }
}
