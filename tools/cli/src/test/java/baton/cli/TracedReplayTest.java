package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aborts have a trace under {@code baton dev} and none in a cluster, and data moves both ways. */
@Tag("processes")
@Timeout(300)
class TracedReplayTest {
  private static final String NO_SNAPSHOTS = "--set=snapshotMillis=3600000";
  private static final Path LIBRARY = CompatibilityData.FOLDER.resolve("Library.java");
  private static final List<JsonNode> ABORTING =
      List.of(DevProcess.request("a", "Library", "lend", "ada", "Emma", 0));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAbortReplaysWithOrWithoutItsTrace(boolean isFirstRunTraced) throws Exception {
    JsonNode first = abort(isFirstRunTraced);
    JsonNode retry = abort(!isFirstRunTraced);

    assertThat(first.path("error").has("trace")).isEqualTo(isFirstRunTraced);
    assertThat(retry.path("error").has("trace")).as("it was replayed").isEqualTo(!isFirstRunTraced);
    for (String part : List.of("/position", "/error/type", "/error/message")) {
      assertThat(retry.at(part)).isEqualTo(first.at(part));
    }
  }

  /** {@link CompatibilityTest} opens the same log with that setting. */
  @Test
  void aLogOfAnOldDevNamesTheSettingThatReplaysIt() throws Exception {
    Path data = folder.resolve("data");
    Path output = folder.resolve("output");
    CompatibilityData.copyFiles(CompatibilityData.FOLDER.resolve("0.2.1/log"), data.resolve("log"));
    Process untraced =
        Commands.start(
            output,
            List.of("-Dbaton.trace=false"),
            List.of("dev", LIBRARY, "--dir", data, "--port", FreePorts.run(1)));
    try {
      assertThat(untraced.waitFor()).isOne();
      assertThat(output).content().contains("gave other results", "-Dbaton.trace=true");
    } finally {
      untraced.destroyForcibly();
    }
  }

  private JsonNode abort(boolean isTraced) throws Exception {
    List<String> options = List.of("-Dbaton.trace=" + isTraced);
    try (var dev =
        new DevProcess(FreePorts.run(1), options, LIBRARY, folder.resolve("data"), NO_SNAPSHOTS)) {
      return dev.call(ABORTING).get(0);
    }
  }
}
