package baton.cli.users;

import static baton.cli.users.NodeProjects.require;
import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.FreePorts;
import baton.server.http.AdminSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;

/** Watches the console of a real cluster while its log is down. */
@Tag("processes")
class ConsoleOutageTest {
  @TempDir Path folder;
  private ChromeDriver browser;

  @Test
  void whatTheOutageHidesIsUnknownAndNotZero() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("src")).resolve("Till.java"),
        """
        public class Till extends baton.Entity implements baton.Sender {
          record Refund() implements baton.Effect<Void> {}
          Till(String key) { super(key); send(new Refund()); }
          @baton.Workflow public static void open() { new Till("t"); }
        }
        """);
    int port = FreePorts.run(1_000);
    browser = Browsers.newBrowser();
    try (Terminal terminal = new Terminal(folder)) {
      try {
        require(
            terminal,
            "baton cluster up src --dir cluster --workers 1 --worker-memory 700 --port " + port);
        require(terminal, "baton call Till.open --timeout 120 --url http://127.0.0.1:" + port);
        openByLink(port);
        Browsers.await(() -> textOf("effect-backlogs"), "Refund");
        Browsers.await(() -> textOf("log-nodes"), " of ");

        require(
            terminal,
            "kill -9 $(baton cluster status --dir cluster | awk '$1 ~ /^log-[12]$/ {print $3}')");

        // An idle worker only reads, which still works if the last node leads the control stream.
        browser.executeScript("fetch('v1/call/Till/open', {method: 'POST', body: '[]'})");
        Browsers.await(this::metrics, "baton_ready 0.0");
        Browsers.await(() -> textOf("effect-backlogs"), "until every worker serves");
        Browsers.await(() -> textOf("log-nodes"), "unknown");
        assertThat(metrics())
            .containsPattern("baton_effects_pending\\S* NaN")
            .contains("baton_log_node_streams_in_sync{node=\"0\"} NaN");
      } finally {
        // An orderly stop would wait for a snapshot that the log cannot take.
        terminal.run(
            "kill -9 $(baton cluster status --dir cluster | awk '$1 ~ /^(log|worker)-0$/ {print $3}')");
        terminal.run("baton cluster down --dir cluster");
      }
    } finally {
      browser.quit();
    }
  }

  @Test
  void aPageOpenedAfterAWorkersDeathSaysThatItIsMissing() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("src")).resolve("Desk.java"),
        "public class Desk { @baton.Workflow public static void open() {} }");
    int port = FreePorts.run(1_000);
    browser = Browsers.newBrowser();
    try (Terminal terminal = new Terminal(folder)) {
      try {
        require(
            terminal,
            "baton cluster up src --dir cluster --workers 2 --worker-memory 700 --port " + port);
        require(
            terminal,
            "kill -9 $(baton cluster status --dir cluster | awk '$1 == \"worker-1\" {print $3}')");
        String status = "baton status --url http://127.0.0.1:" + port;
        Browsers.await(() -> terminal.run(status).text(), "Only 1 of the 2 workers");

        openByLink(port);
        Browsers.await(() -> textOf("phase"), "serving");
        assertThat(textOf("phase")).isEqualTo("serving, 1 of 2 workers");
        assertThat(browser.findElement(By.id("phase")).getDomAttribute("class")).contains("bad");
        assertThat(textOf("warnings")).contains("1 of 2 workers");
        assertThat(browser.executeScript("return document.getElementById('events').textContent"))
            .asString()
            .contains("serving")
            .doesNotContain("baton init");
      } finally {
        terminal.run("baton cluster down --dir cluster");
      }
    } finally {
      browser.quit();
    }
  }

  private String metrics() {
    return (String) browser.executeScript("return fetch('metrics').then(answer => answer.text())");
  }

  private void openByLink(int port) throws IOException {
    Path file = folder.resolve("cluster/worker-0/" + AdminSecret.FILE_NAME);
    browser.get(AdminSecret.read(file).consoleLink("http://127.0.0.1:" + port));
    assertThat(browser.getCurrentUrl()).endsWith("/console");
  }

  private String textOf(String id) {
    return browser.findElement(By.id(id)).getText();
  }
}
