package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster whose log holds a jar of 0.2.1. */
@Tag("processes")
@Timeout(600)
class OutdatedCodeTest {
  private static final Path SOURCE = CompatibilityData.FOLDER.resolve("Library.java");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void noCallRunsUntilClusterUpHasDeployedTheSameClassFiles() throws Exception {
    Path backup = folder.resolve("backup");
    CompatibilityData.copyFiles(CompatibilityData.FOLDER.resolve("0.2.1/backup"), backup);
    Path edited = editedSource();
    Path comparing =
        Files.writeString(
            folder.resolve("Main.java"),
            "public class Main { @baton.Workflow public static boolean is(String s) { return s == \"a\"; } }");
    String cluster = " --dir " + folder.resolve("cluster");
    int port = FreePorts.run(1_000);
    String up = "cluster up %s --workers 2 --worker-memory 700 --port " + port + cluster;
    String call = "call Library/main.loans" + cluster;
    try {
      assertThat(run(up.formatted(edited) + " --log-only")).isEmpty();
      // Later positions have aborts, whose replies hold a trace that only `baton dev` replays.
      assertThat(run("restore " + backup + " --to-position 22 --log " + logOf(port)))
          .doesNotContain("baton:");

      assertThat(run(up.formatted(edited))).contains("take no calls", "the same class files");
      // The call tries until its time is up, and must have heard one refusal by then.
      assertThat(run(call + " --timeout 15")).contains("baton deploy APP");
      assertThat(run("inspect Member/ada" + cluster)).isEmpty();
      assertThat(run("deploy " + edited + cluster)).contains("the same class files");
      String anyway = "deploy " + edited + " --edited --dry-run" + cluster;
      assertThat(run(anyway)).contains("--drop Library.Loan.hashCode");
      assertThat(run(anyway + " --drop Library.Loan.hashCode,Library.Reminder.Letter.hashCode"))
          .isEmpty();

      // Only the cluster can tell whether these are the class files that it had.
      assertThat(run("deploy " + comparing + cluster)).contains("the same class files");

      assertThat(run(up.formatted(SOURCE))).isEmpty();
      assertThat(run("deploy " + comparing + cluster)).contains("error[B023]");
      assertThat(run(call)).isEmpty();
      assertThat(run("deploy " + edited + cluster)).isEmpty();
    } finally {
      run("cluster down" + cluster);
    }
  }

  private static String logOf(int port) {
    return "127.0.0.1:" + (port + 990);
  }

  private Path editedSource() throws IOException {
    String text = Files.readString(SOURCE).replace("no title", "a title is needed");
    return Files.writeString(folder.resolve("Library.java"), text);
  }

  private static String run(String command) {
    return Commands.run((Object[]) command.split(" ")).errors();
  }
}
