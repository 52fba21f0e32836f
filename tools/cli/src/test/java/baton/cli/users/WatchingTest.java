package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of a worker that records no stack traces, like those of a cluster. */
@Tag("processes")
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class WatchingTest {
  private static final String GROUP =
      "/v1/admin/aborts/Bank.transfer/java.lang.IllegalStateException";

  @TempDir static Path folder;
  private static GuardedBank bank;

  @BeforeAll
  static void start() throws Exception {
    // Only this variable overrides the options of baton dev.
    bank =
        new GuardedBank(
            folder,
            "_JAVA_OPTIONS='-Dbaton.trace=false -Dorg.slf4j.simpleLogger.log.baton.Worker=info'",
            "BATON_LOG_FORMAT=json");
    bank.openAccounts();
    assertThat(bank.terminal.run("baton call Bank.transfer bob ada 5 --id poor").text())
        .contains("bob has only 0")
        .doesNotContain("Account.java");
  }

  @AfterAll
  static void stop() {
    bank.close();
  }

  @Test
  void tracesAnAbortWithoutEffectAndOnlyWhileItStillHappens() throws Exception {
    JsonNode request = bank.getJson(GROUP).at("/requests/0");
    assertThat(request.get("id").asText()).isEqualTo("poor");
    assertThat(request.get("arguments")).hasToString("[\"bob\",\"ada\",5]");

    JsonNode trace = bank.getJson(GROUP + "/poor/trace");
    assertThat(trace.get("lines"))
        .map(JsonNode::asText)
        .containsExactly(
            "bank.Account.change(Account.java:" + lineOf("Account", "throw new") + ")",
            "bank.Bank.transfer(Bank.java:" + lineOf("Bank", "from.change") + ")");
    assertThat(trace.get("note").asText()).endsWith("the same error.");

    bank.terminal.run("baton call Bank.transfer ada bob 2");
    assertThat(bank.get(GROUP + "/poor/trace")).contains("Account.java", "another message");

    bank.terminal.run("baton call Bank.transfer ada bob 8");
    assertThat(bank.get(GROUP + "/poor/trace")).contains("\"lines\":[]", "does not abort");
    assertThat(bank.get("/v1/admin/entities/Account/bob")).contains("\"cents\":10");
    assertThat(bank.get(GROUP + "/unheard-of/trace")).contains("\"lines\":[]", "any more");
  }

  @Test
  void showsAbortsToOperatorsOnly() throws Exception {
    for (String path : List.of("/v1/admin/aborts", GROUP, GROUP + "/poor/trace")) {
      assertThat(bank.getAs(GuardedBank.CALL_TOKEN, path)).contains("needs an admin token");
    }
  }

  @Test
  void countsByWorkflowAndExplainsEveryMetric() throws Exception {
    List<String> lines = bank.get("/metrics").lines().toList();
    assertThat(lines)
        .contains(
            "baton_workflow_answers_total{workflow=\"Bank.open\"} 2.0",
            "baton_workflow_aborts_total{workflow=\"Bank.open\"} 0.0",
            "baton_workflow_aborts_total{workflow=\"Bank.transfer\"} 1.0");
    assertThat(lines)
        .filteredOn(line -> line.startsWith("# HELP"))
        .allMatch(line -> line.matches("# HELP \\S+ +\\S.*"));
    assertThat(lines)
        .filteredOn(line -> line.startsWith("baton_calls_total"))
        .isNotEmpty()
        .allMatch(line -> line.contains("{status="));
  }

  /** There are no log nodes under baton dev, and this one has no certificate. */
  @Test
  void exportsWhatTheAlertsUse() throws Exception {
    String rules = Files.readString(Terminal.HOME.resolve("deploy/alerts.yaml"));
    String scraped = bank.get("/metrics");
    assertThat(
            Pattern.compile("baton_(?!log_node|certificate)\\w+")
                .matcher(rules)
                .results()
                .map(MatchResult::group))
        .isNotEmpty()
        .allMatch(name -> scraped.contains("# TYPE " + name + " "));
  }

  @Test
  void logsJsonWithDates() throws Exception {
    List<String> lines = Files.readAllLines(folder.resolve("dev.log"));
    assertThat(lines).filteredOn(line -> line.contains("baton.Worker\"")).isNotEmpty();
    assertThat(lines).noneMatch(line -> line.contains(" INFO ") || line.contains("SLF4J"));
    for (String line : lines.stream().filter(each -> each.startsWith("{")).toList()) {
      JsonNode event = new ObjectMapper().readTree(line);
      assertThat(Instant.parse(event.get("time").asText())).isBefore(Instant.now());
      assertThat(event.get("message").asText()).isNotEmpty().doesNotContain("{}: ");
    }
  }

  private static long lineOf(String className, String text) throws Exception {
    Path source = folder.resolve("src/main/java/bank/" + className + ".java");
    return Files.readAllLines(source).stream().takeWhile(line -> !line.contains(text)).count() + 1;
  }
}
