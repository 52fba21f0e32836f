package baton.cli.users;

import static baton.cli.users.Browsers.await;
import static baton.cli.users.NodeProjects.require;
import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.FreePorts;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.Actions;

/** Follows docs/web.md, and then buys seats on Kestrel's seat map in a real browser. */
@Tag("processes")
class SeatMapTest {
  @TempDir Path folder;
  private final int port = FreePorts.run(3);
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
    List<Tutorial.Step> steps =
        Tutorial.stepsOf(
            manual
                .replace("8081", "ISSUER")
                .replace("8080", "" + port)
                .replace("ISSUER", "" + (port + 2)));
    assertThat(steps).hasSizeGreaterThan(8);
    for (Tutorial.Step step : steps) {
      TutorialTest.follow(step, terminal);
    }

    browser = Browsers.newBrowser();
    require(terminal, "export VITE_ISSUER=http://127.0.0.1:" + (port + 2));
    require(terminal, "worker=$!; npm start -- --port " + (port + 1) + " >page.log 2>&1 &");
    await(() -> terminal.run("cat page.log").text(), pageUrl);
    browser.get(pageUrl);
    await(browser::getTitle, "Sign in");
    browser.findElement(By.name("login_hint")).sendKeys("ada", Keys.ENTER);
    awaitText("buyer", "Buying as ada");
    awaitText("connection", "Live");
    awaitText("seats-left", "2,996 seats left");
    awaitSeats("mine", "A1 A2 A3 A4");

    loseASeatAndBuyTheRest();
    beDeclinedInAnotherSection();
    // A browser logs every 4xx, and the look-up of the horizon always gets one.
    assertThat(browser.manage().logs().get("browser"))
        .singleElement()
        .asString()
        .contains("/v1/requests/00000000", "404");
    outlastAFrozenWorker();
    seeOnlyOnesOwnSeatsAsOwn();
    reloadDuringAPurchase();
    checkAPurchaseThatWasRejectedAfterItsReplyWasLost();
    loseASeatWhileBuying();
    keepABasketAcrossSectionsByKeyboard();
    renewAnEndedToken();
    buyWithManyTabsOpen();
    openBeforeTheEventExists();

    browser.get(pageUrl + "/?event=%3Cimg%20src=x%3E");
    awaitText("notice", "<img src=x>");
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();

    browser.get(pageUrl);
    awaitText("connection", "Live");
    require(terminal, "kill -9 $worker");
    awaitText("connection", "Reconnecting");
  }

  private void loseASeatAndBuyTheRest() throws Exception {
    choose("A5", "B1", "B2");
    awaitText("total", "$420.00");
    require(terminal, "baton call Setup.buyer bob [900000] 100");
    require(terminal, "baton call Checkout.checkout bob 0 gala 2 --id rival");
    awaitText("notice", "Someone has just taken seat A5.");
    awaitSeats("taken", "A5 A6");

    browser.findElement(By.id("buy")).click();
    awaitSeats("mine", "A1 A2 A3 A4 B1 B2");
    awaitText("seats-left", "2,992 seats left");
    assertThat(require(terminal, "baton call Wallet/ada.0.balance")).isEqualTo("116000");
    require(terminal, "baton call Order/rival.cancel");
    awaitSeats("taken", "");
  }

  private void beDeclinedInAnotherSection() throws Exception {
    showSection(1);
    awaitSeats("mine", "");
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

  private void seeOnlyOnesOwnSeatsAsOwn() throws Exception {
    browser.navigate().refresh();
    awaitSeats("mine", "C1 C2");
    showSection(0);
    awaitSeats("mine", "A1 A2 A3 A4 B1 B2");
    String holders = require(terminal, "baton call Section/gala.0.holders");
    String order = new ObjectMapper().readTree(holders).get(26).asText();
    require(terminal, "baton call Order/" + order + ".cancel");
    require(terminal, "baton call Checkout.pick bob 0 gala '[{\"section\":0,\"number\":26}]'");
    awaitSeats("taken", "B2");
    awaitSeats("mine", "A1 A2 A3 A4");
  }

  private void reloadDuringAPurchase() throws Exception {
    browser.get(pageUrl + "/?buyer=bob");
    awaitSeats("mine", "B2");
    long before = Long.parseLong(require(terminal, "baton call Wallet/bob.0.balance"));
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (url, options) => {
          const response = await send(url, options);
          if (!options?.body?.includes('"pick"')) return response;
          document.title = 'The reply is lost';
          return new Promise(() => {});
        };
        """);
    choose("D1");
    browser.findElement(By.id("buy")).click();
    await(browser::getTitle, "The reply is lost");
    require(terminal, "kill -STOP $worker");
    browser.navigate().refresh();
    awaitText("buy", "Buying");
    assertThat(browser.findElement(By.id("total")).getText()).isEqualTo("$140.00");
    require(terminal, "kill -CONT $worker");
    awaitText("notice", "You have bought D1.");
    awaitSeats("mine", "B2 D1");
    assertThat(require(terminal, "baton call Wallet/bob.0.balance"))
        .isEqualTo("" + (before - 14_000));
  }

  private void checkAPurchaseThatWasRejectedAfterItsReplyWasLost() throws Exception {
    long before = Long.parseLong(require(terminal, "baton call Wallet/bob.0.balance"));
    browser.executeScript(
        """
        const send = (window.realFetch = fetch);
        let tries = 0;
        window.fetch = async (url, options) => {
          if (!options?.body?.includes('"pick"')) return send(url, options);
          if (tries++ === 0) return send(url, options).then(() => Promise.reject(new TypeError('The reply is lost')));
          document.title = `Try ${tries}`;
          return Response.json({status: 'rejected', error: {type: 'unauthorized', message: 'revoked'}}, {status: 401});
        };
        """);
    choose("E1");
    browser.findElement(By.id("buy")).click();
    awaitText("buy", "Check the purchase");
    browser.findElement(By.id("buy")).click();
    await(browser::getTitle, "Try 3");
    awaitText("notice", "You may have paid");

    browser.executeScript("window.fetch = realFetch");
    browser.findElement(By.id("buy")).click();
    awaitText("notice", "You have bought E1.");
    assertThat(require(terminal, "baton call Wallet/bob.0.balance"))
        .isEqualTo("" + (before - 14_000));
  }

  private void loseASeatWhileBuying() throws Exception {
    browser.executeScript(
        """
        const rival = [{id: 'quicker', class: 'Checkout', method: 'pick', args: ['cal', 0, 'gala', [{section: 0, number: 125}]]}];
        window.fetch = async (url, options) => {
          if (options?.body?.includes('"pick"')) await realFetch(url, {method: 'POST', body: JSON.stringify(rival)});
          return realFetch(url, options);
        };
        """);
    require(terminal, "baton call Setup.buyer cal [900000] 100");
    choose("F1", "F2");
    browser.findElement(By.id("buy")).click();
    awaitText("notice", "Someone has just taken seat F1.");
    awaitText("notice", "Nothing was bought");
    awaitSeats("chosen", "F2");
  }

  private void keepABasketAcrossSectionsByKeyboard() throws Exception {
    showSection(2);
    awaitSeats("mine", "");
    browser.executeScript("document.querySelector('#sections button:last-child').focus()");
    new Actions(browser).sendKeys(Keys.TAB, Keys.ARROW_DOWN, Keys.SPACE, Keys.TAB).perform();
    assertThat(browser.switchTo().activeElement().getText()).isEqualTo("Buy 2 seats");

    browser.navigate().refresh();
    awaitText("basket", "Section 1, seat F2");
    awaitText("basket", "Section 3, seat B5");
    awaitSeats("chosen", "B5");
  }

  private void renewAnEndedToken() throws Exception {
    browser.executeScript(
        """
        const key = Object.keys(sessionStorage).find(name => name.startsWith('oidc.user'));
        const user = {...JSON.parse(sessionStorage[key]), access_token: 'ended.long.ago', expires_at: 1};
        sessionStorage[key] = JSON.stringify(user);
        """);
    browser.navigate().refresh();
    awaitText("connection", "Live");
    awaitSeats("chosen", "B5");
  }

  /** A browser has six connections to a server, for all of its tabs. */
  private void buyWithManyTabsOpen() throws Exception {
    for (int tab = 0; tab < 6; tab++) {
      browser.switchTo().newWindow(WindowType.TAB).get(pageUrl + "/?buyer=bob");
      awaitText("connection", "Live");
    }
    choose("D2");
    browser.findElement(By.id("buy")).click();
    awaitSeats("mine", "B2 D1 D2 E1");
  }

  private void openBeforeTheEventExists() throws Exception {
    browser.get(pageUrl + "/?event=late&buyer=cy");
    awaitText("connection", "Not live");
    awaitText("notice", "late");
    require(terminal, "baton call Setup.event late 1 && baton call Setup.sections late 0 1");
    awaitText("connection", "Live");
    assertThat(browser.findElement(By.id("notice")).getText()).isEmpty();

    // The dearest map to read has an order for each seat.
    require(terminal, "baton call Setup.buyer cy [90000000] 500");
    browser.executeScript(
        """
        const sale = {class: 'Checkout', method: 'express', args: ['cy', 0, 'late', 1]};
        const body = JSON.stringify(Array.from({length: 500}, (_, seat) => ({...sale, id: `late-${seat}`})));
        const sell = async () => {
          const replies = await (await fetch('/v1/batch', {method: 'POST', body})).text();
          if (replies.includes('"retry"')) setTimeout(sell, 500);
        };
        sell();
        """);
    awaitSeats("free", "");
    assertThat(browser.findElements(By.cssSelector("#seats .mine"))).hasSize(500);
  }

  private void showSection(int section) {
    browser.findElements(By.cssSelector("#sections button")).get(section).click();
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
    // A sign-in leaves the page for a moment.
    String text = "return document.getElementById(arguments[0])?.textContent ?? ''";
    await(() -> (String) browser.executeScript(text, id), part);
  }
}
