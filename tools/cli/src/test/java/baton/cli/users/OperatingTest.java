package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.Main;
import baton.lognode.LogNodeMain;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** None of these tests changes the bank, so they share one. */
@Tag("processes")
class OperatingTest {
  @TempDir static Path folder;
  private static GuardedBank bank;

  @BeforeAll
  static void start() throws IOException {
    bank = new GuardedBank(folder);
    bank.openAccounts();
    Files.writeString(folder.resolve("call"), GuardedBank.CALL_TOKEN + "\n");
    Files.writeString(folder.resolve("admin"), GuardedBank.ADMIN_TOKEN);
    Files.writeString(folder.resolve("wrong"), "guess".repeat(8));
    Files.writeString(folder.resolve("empty"), "\n");
  }

  @AfterAll
  static void nothingChangedAndNoSecretWasLogged() throws IOException {
    try {
      assertThat(bank.terminal.run("baton call Account/bob.balance").text()).isEqualTo("0");
      assertThat(folder.resolve("dev.log")).content().doesNotContain("s3cret");
    } finally {
      bank.close();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          call Bank.transfer ada bob 5 --url URL --token-file ~/wrong | the token is wrong
          call Bank.transfer ada bob 5 --url URL --token-file ~/admin | needs a call token
          call Account/bob.change 5 --url URL --token-file ~/call     | no workflow 'Account.change'
          call Bank.transfer ada bob five --url URL --token-file ~/call | args.cents: expected long
          call Bank --url URL                                   | Class.method
          call Bank.open --url localhost:80                     | is not a URL like
          call Bank.open --url URL --token-file ~/none          | Cannot read the token file
          call Bank.open --url URL --token-file ~/empty         | There is no token
          call Bank.open --url URL --ca ~/wrong                 | must be a PEM certificate
          call Bank.open --dir ~                                | cluster.json does not exist
          call Bank.open --url http://127.0.0.1:1 --timeout 1   | cannot connect
          inspect Account/bob --url URL --token-file ~/call     | needs an admin token
          inspect Account/eve --url URL --token-file ~/admin    | there is no 'Account/eve'
          inspect Account/bob --url http://127.0.0.1:1          | Cannot connect
          deploy ~/src --url URL --token-file ~/call            | needs an admin token
          deploy ~/none --url URL --token-file ~/admin          | does not exist
          leave --url URL --token-file ~/admin                  | is the only worker
          dev ~/src --dir ~/other --listen 0.0.0.0              | give --call-token-file, or --open
          dev ~/src --dir ~/other --tls-cert ~/wrong            | both --tls-cert and --tls-key
          """)
  void aMistakeGetsOneSentence(String line, String sentence) {
    String[] words = line.replace("URL", bank.url).replace("~", folder.toString()).split(" ");
    StringWriter errors = new StringWriter();

    assertThat(Main.commandLine().setErr(new PrintWriter(errors, true)).execute(words)).isNotZero();
    assertThat(errors.toString()).hasLineCount(1).contains(sentence).doesNotContain("s3cret");
  }

  @Test
  void aDeployThatWouldStrandDataIsRefusedWithTheReason() throws Exception {
    for (Tutorial.Source source : GuardedBank.sources()) {
      String renamed = source.text().replace("Account", "Ledger");
      new Tutorial.Source(source.path().replace("Account", "Ledger"), renamed)
          .writeUnder(folder.resolve("next"));
    }
    String before = bank.getJson("/v1/admin/status").get("codeHash").asText();
    Terminal.Output refused = bank.terminal.run("baton deploy next");

    assertThat(refused.status()).isNotZero();
    assertThat(refused.text()).contains("Refused", "Account");
    assertThat(bank.terminal.run(deployWithCurl("not a jar")).text()).contains("rejected");
    assertThat(bank.getJson("/v1/admin/status").get("codeHash").asText()).isEqualTo(before);
  }

  @Test
  void aStoredFieldIsNotDroppedUnlessNamedNorByADryRun() throws Exception {
    for (Tutorial.Source source : GuardedBank.sources()) {
      // A new field that a constructor assigns would need a migration, even with the drop.
      String text = source.text().replace("this.cents = cents;", "").replace("cents", "pennies");
      new Tutorial.Source(source.path(), text).writeUnder(folder.resolve("renamed"));
    }
    String before = bank.getJson("/v1/admin/status").get("codeHash").asText();
    Terminal.Output refused = bank.terminal.run("baton deploy renamed");
    Terminal.Output tried =
        bank.terminal.run("baton deploy renamed --drop Account.cents --dry-run");

    assertThat(refused.status()).isNotZero();
    assertThat(refused.text()).contains("Refused", "@Renamed", "--drop Account.cents");
    assertThat(tried.status()).isZero();
    assertThat(tried.text())
        .contains("Drops Account.cents", "Adds Account.pennies", "changed nothing");
    assertThat(bank.terminal.run("baton compile renamed -o renamed.jar").status()).isZero();
    String preview =
        curl("$BATON_ADMIN_TOKEN", "'/v1/admin/deploy?preview&drop=Account.cents'", "@renamed.jar");
    assertThat(bank.terminal.run(preview.replace(" -d ", " --data-binary ")).text())
        .contains("Drops Account.cents", "This cannot be undone")
        .doesNotContain("Every worker");
    assertThat(
            bank.terminal.run(curl("$BATON_ADMIN_TOKEN", "/v1/admin/deploy?dryrun", "jar")).text())
        .contains("takes only dry-run");
    assertThat(bank.getJson("/v1/admin/status").get("codeHash").asText()).isEqualTo(before);
  }

  @Test
  void openApiDescribesTheDeployedWorkflows() throws Exception {
    JsonNode api = bank.getJson("/v1/openapi.json");
    JsonNode transfer = api.get("paths").get("/v1/call/Bank/transfer").get("post");

    assertThat(api.get("paths").has("/v1/call/Account/{key}/balance")).isTrue();
    assertThat(transfer.at("/requestBody/content/application~1json/schema/required"))
        .hasToString("[\"from\",\"to\",\"cents\"]");
    assertThat(transfer.findValue("result").get("format").asText()).isEqualTo("int64");
    assertThat(api.findValuesAsText("$ref"))
        .allMatch(reference -> !api.at(reference.substring(1)).isMissingNode());
  }

  @Test
  void everyMetricOnTheDashboardIsExported() throws Exception {
    String dashboard = Files.readString(Terminal.HOME.resolve("deploy/grafana.json"));
    List<String> names = matches("(\\w+)\\{job=", dashboard);
    String transfer =
        "{\"id\":\"%s\",\"class\":\"Bank\",\"method\":\"transfer\",\"args\":[\"ada\",\"ada\",1]}";
    List<String> exported = List.of();
    // An object is listed as hot only while it is in heavy use.
    for (int post = 0; post < 1_000 && !exported.containsAll(names); post++) {
      String batch =
          Stream.generate(() -> transfer.formatted(UUID.randomUUID()))
              .limit(20)
              .collect(Collectors.joining(",", "[", "]"));
      bank.terminal.run(curl("$BATON_CALL_TOKEN", "/v1/batch", batch));
      exported = matches("(?m)^(\\w+)[ {]", bank.get("/metrics"));
    }

    assertThat(names).hasSizeGreaterThan(20);
    assertThat(exported).containsAll(names);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kubernetes/log.yaml", "kubernetes/workers.yaml", "init.yaml"})
  void theManifestsUseRealFlags(String file) throws IOException {
    String manifest = Files.readString(Terminal.HOME.resolve("deploy").resolve(file));
    List<String> words = matches("(?m)^ {8,}- (log$|worker$|init$|/\\S+|--\\S+)", manifest);
    String[] arguments = words.stream().map(w -> w.replace("$(POD)", "pod")).toArray(String[]::new);

    assertThat(words).hasSizeGreaterThan(4);
    var program = arguments[0].equals("log") ? LogNodeMain.commandLine() : Main.commandLine();
    assertThat(program.parseArgs(arguments).hasSubcommand()).isTrue();
  }

  private static String deployWithCurl(String body) {
    return curl("$BATON_ADMIN_TOKEN", "/v1/admin/deploy?replaces=any", body);
  }

  private static String curl(String token, String path, String body) {
    return "curl -s $BATON_URL%s -H \"Authorization: Bearer %s\" -d '%s'"
        .formatted(path, token, body);
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
