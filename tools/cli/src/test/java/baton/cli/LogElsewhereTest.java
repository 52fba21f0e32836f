package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A new folder and an empty log are also what is left of a cluster that has lost both. */
@Tag("processes")
@Timeout(600)
class LogElsewhereTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void clusterUpServesOnlyAfterInit() throws Exception {
    Path app = Bank.writeSource(folder.resolve("app"), "one");
    int port = FreePorts.run(1_000);
    String log = " --log 127.0.0.1:" + (port + 990);
    String logNodes = " --dir " + folder.resolve("log");
    String workers = " --dir " + folder.resolve("workers");
    String up = "cluster up " + app + " --workers 1 --worker-memory 700 --port " + port;
    try {
      assertThat(errorsOf(up + logNodes + " --log-only")).isEmpty();
      for (int time = 0; time < 2; time++) {
        assertThat(errorsOf(up + workers + log)).contains("the log is empty", "baton init");
      }

      assertThat(errorsOf("init " + app + log)).isEmpty();
      assertThat(errorsOf(up + workers + log)).isEmpty();
    } finally {
      errorsOf("cluster down" + workers);
      errorsOf("cluster down" + logNodes);
    }
  }

  private static String errorsOf(String command) {
    return Commands.run((Object[]) command.split(" ")).errors();
  }
}
