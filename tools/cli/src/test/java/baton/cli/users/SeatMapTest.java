package baton.cli.users;

import static baton.cli.users.NodeProjects.require;
import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.Await;
import baton.cli.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;

/** Follows docs/web.md, and then buys seats on Kestrel's seat map in a real browser. */
@Tag("processes")
class SeatMapTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  @TempDir Path folder;
  private final int port = FreePorts.run(2);
  private final String pageUrl = "http://127.0.0.1:" + (port + 1);
  private Terminal terminal;
  private ChromeDriver browser;

  @AfterEach
  void stop() {
    Optional.ofNullable(browser).ifPresent(ChromeDriver::quit);
    Optional.ofNullable(terminal).ifPresent(Terminal::close);
  }

  @Test
  void theManualsExamplesRunAndTheMapFollowsEverySale() throws Exception {
    terminal = NodeProjects.copyTo(folder);
    String manual = Files.readString(Terminal.HOME.resolve("docs/web.md"));
    List<Tutorial.Step> steps = Tutorial.stepsOf(manual.replace("8080", "" + port));
    assertThat(steps).hasSizeGreaterThan(8);
    for (Tutorial.Step step : steps) {
      TutorialTest.follow(step, terminal);
    }

    browser = Browsers.newBrowser();
    require(terminal, "worker=$!; npm start -- --port " + (port + 1) + " >page.log 2>&1 &");
    await(() -> terminal.run("cat page.log").text(), pageUrl);
    browser.get(pageUrl);
    awaitText("connection", "Live");
    awaitText("seats-left", "2,996 seats left");
    awaitSeats("taken", "A1 A2 A3 A4");

    loseASeatAndBuyTheRest();
    beDeclinedInAnotherSection();
    // A browser logs every 4xx, and the look-up of the horizon always gets one.
    assertThat(browser.manage().logs().get("browser"))
        .singleElement()
        .asString()
        .contains("/v1/requests/00000000", "404");
    outlastAFrozenWorker();

    browser.get(pageUrl + "/?event=%3Cimg%20src=x%3E");
    awaitText("notice", "<img src=x>");
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
  }

  private void loseASeatAndBuyTheRest() throws Exception {
    choose("A5", "B1", "B2");
    awaitText("total", "$420.00");
    require(terminal, "baton call Setup.buyer bob [900000] 100");
    require(terminal, "baton call Checkout.checkout bob 0 gala 2 --id rival");
    awaitText("notice", "Someone has just taken seat A5.");
    awaitSeats("taken", "A1 A2 A3 A4 A5 A6");

    browser.findElement(By.id("buy")).click();
    awaitSeats("mine", "B1 B2");
    awaitText("seats-left", "2,992 seats left");
    assertThat(require(terminal, "baton call Wallet/ada.0.balance")).isEqualTo("116000");
    require(terminal, "baton call Order/rival.cancel");
    awaitSeats("taken", "A1 A2 A3 A4");
  }

  private void beDeclinedInAnotherSection() throws Exception {
    browser.findElements(By.cssSelector("#sections button")).get(1).click();
    awaitSeats("taken", "");
    choose("C1", "C2", "C3");
    awaitText("total", "$390.00");
    browser.findElement(By.id("buy")).click();
    awaitText("notice", "Nothing was bought: ticket limit.");
  }

  private void outlastAFrozenWorker() throws Exception {
    choose("C3");
    require(terminal, "kill -STOP $worker");
    browser.findElement(By.id("buy")).click();
    awaitText("connection", "Reconnecting");
    require(terminal, "kill -CONT $worker");
    awaitText("connection", "Live");
    awaitSeats("mine", "C1 C2");
    assertThat(require(terminal, "baton call Wallet/ada.0.balance")).isEqualTo("90000");
  }

  private void choose(String... seats) {
    for (String seat : seats) {
      browser.findElement(By.cssSelector("[title='Seat " + seat + "']")).click();
    }
  }

  private void awaitSeats(String state, String seats) throws Exception {
    String names =
        "return [...document.querySelectorAll(arguments[0])].map(seat => seat.title.slice(5)).join(' ')";
    await(() -> "[" + browser.executeScript(names, "#seats ." + state) + "]", "[" + seats + "]");
  }

  private void awaitText(String id, String part) throws Exception {
    await(() -> browser.findElement(By.id(id)).getText(), part);
  }

  private static void await(Callable<String> text, String part) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    Await.until(
        () -> {
          String found = text.call();
          if (Instant.now().isAfter(deadline)) {
            assertThat(found).contains(part);
          }
          return found.contains(part);
        });
  }
}
