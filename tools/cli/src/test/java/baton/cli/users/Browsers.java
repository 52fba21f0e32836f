package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import baton.cli.Await;
import java.io.File;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Starts a headless Chromium, or skips the test where there is none. */
final class Browsers {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private Browsers() {}

  static ChromeDriver newBrowser() {
    Optional<File> driver = onPath("chromedriver");
    Optional<File> chromium = onPath("chromium");
    assumeTrue(driver.isPresent() && chromium.isPresent(), "chromium is not installed");
    ChromeOptions options = new ChromeOptions().setBinary(chromium.get());
    options.addArguments(
        "--headless",
        "--window-size=1400,1200",
        "--disable-gpu",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-dev-shm-usage");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium will not start as root otherwise.
    }
    var service = new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build();
    return new ChromeDriver(service, options);
  }

  static void await(Callable<String> text, String part) throws Exception {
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

  static Optional<File> onPath(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
