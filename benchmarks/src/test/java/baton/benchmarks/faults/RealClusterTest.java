package baton.benchmarks.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.FreePortFinder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs the fault harness on {@code bin/baton}, which {@code bin/test} builds first. */
@Tag("processes")
class RealClusterTest {
  private static final String SCENARIO =
      "requests kestrel --workers 3 --faults wipe,pause --rate 200 --count 4000 --seed 1"
          + " --worker-memory 2000";

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void keepsEveryPromiseWhileWorkersFreezeAndLoseTheirDisks(@TempDir Path folder) throws Exception {
    List<String> command = new ArrayList<>(List.of(SCENARIO.split(" ")));
    command.addFirst(BatonCommand.home().resolve("benchmarks/faults/run.py").toString());
    command.addAll(List.of("--dir=" + folder, "--port=" + FreePortFinder.freeBlock()));
    Process run = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(run.getInputStream().readAllBytes(), UTF_8);

      assertThat(output).contains(" wipe worker-", " pause worker-", "\nPASSED: 0 violations");
      assertThat(run.waitFor()).as(output).isZero();
    } finally {
      run.destroy();
    }
  }
}
