package baton.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class ReadmeTest {
  private static final Path HOME = Path.of(System.getProperty("baton.home"));
  private static final int HANG_MINUTES = 10;
  private static final int SCREEN_LINES = 24;

  @TempDir Path folder;

  @Test
  void itsCheckoutIsTheOneThatRuns() throws IOException {
    Path source = HOME.resolve("examples/kestrel/src/main/java/kestrel/Checkout.java");

    assertThat(Files.readString(source)).contains(firstBlock("java").indent(2));
  }

  /** The second command is not run here, since it is what runs this test. */
  @Test
  void itsFirstScreenHasOneCommandThatSellsTicketsAndOneThatTests() throws Exception {
    List<String> commands = firstBlock("sh").lines().toList();

    assertThat(commands).hasSize(2);
    assertThat(readme().lines().limit(SCREEN_LINES)).containsAll(commands);
    assertThat(outputOf(commands.get(0))).contains("/console", "Audit   passed");
    assertThat(commands.get(1)).matches("bin/test +#.*");
  }

  @Test
  void itsSaleOnAClusterLosesAWorkerAndPassesItsAudit() throws Exception {
    Matcher command = Pattern.compile("`(bin/baton demo [^`]+)`").matcher(readme());

    assertThat(command.find()).as("a second demo").isTrue();
    assertThat(outputOf(command.group(1))).contains("/console", "Killed worker-", "Audit   passed");
  }

  private static String readme() throws IOException {
    return Files.readString(HOME.resolve("README.md"));
  }

  private static String firstBlock(String language) throws IOException {
    Matcher block = Pattern.compile("(?ms)^```" + language + "\n(.*?)^```$").matcher(readme());
    assertThat(block.find()).as("a block of %s", language).isTrue();
    return block.group(1);
  }

  private String outputOf(String command) throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Process shell =
        new ProcessBuilder("bash", "-c", command)
            .directory(HOME.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    if (!shell.waitFor(HANG_MINUTES, TimeUnit.MINUTES)) {
      shell.destroy();
    }
    assertThat(shell.waitFor()).as("%s%n%s", command, Files.readString(output)).isZero();
    return Files.readString(output);
  }
}
