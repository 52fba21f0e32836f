package baton.cli.users;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class TutorialTest {
  /** The compiler prints this only on a machine that is slow enough. */
  private static final String PROGRESS_LINE = "(?m)^baton: still .*, after \\d+ s\\n";

  @Test
  void everyCommandPrintsWhatTheTutorialSays(@TempDir Path folder) throws IOException {
    List<Tutorial.Step> steps = Tutorial.stepsOf(onFreePorts(Tutorial.text()));
    assertThat(steps).hasSizeGreaterThan(20);
    try (Terminal terminal = new Terminal(folder)) {
      try {
        for (Tutorial.Step step : steps) {
          follow(step, terminal);
        }
      } finally {
        terminal.run("baton cluster down --dir cluster");
      }
    }
  }

  static void follow(Tutorial.Step step, Terminal terminal) throws IOException {
    switch (step) {
      case Tutorial.Source source -> source.writeUnder(Path.of(terminal.run("pwd").text()));
      case Tutorial.Command command ->
          assertThat(terminal.run(command.line()).text().replaceAll(PROGRESS_LINE, ""))
              .as(command.line())
              .matches(command.outputPattern());
    }
  }

  private static String onFreePorts(String tutorial) {
    int first = FreePorts.run(1_001);
    return Pattern.compile("\\b(?:8080|900(\\d))\\b")
        .matcher(tutorial)
        .replaceAll(
            port ->
                "" + (first + (port.group(1) == null ? 1_000 : Integer.parseInt(port.group(1)))));
  }
}
