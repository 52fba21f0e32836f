package baton.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.study.StudyCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("campaign")
class GoldenCountsTest {
  @Test
  void everyWorkloadTakesTheRoundsAndDeferralsThatAreOnFile() {
    StringWriter table = new StringWriter();

    assertThat(BenchmarksMain.commandLine().setOut(new PrintWriter(table)).execute("study"))
        .isZero();

    assertThat(BatonCommand.home().resolve(StudyCommand.GOLDEN_FILE))
        .as("If the change is meant, run bin/baton study --write")
        .hasContent(table.toString());
  }
}
