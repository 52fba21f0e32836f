package baton.benchmarks.faults;

import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.Invocation;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts worker and Kafka processes with {@code bin/baton}, which {@code bin/test} builds first.
 */
@Tag("processes")
class RealClusterTest {
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void keepsEveryPromiseWhileWorkersFreezeAndLoseTheirDisks(@TempDir Path folder) {
    Invocation run =
        Invocation.of(
            "faults run --workers 3 --faults wipe,pause --rate 200 --count 4000 --seed 1"
                + " --up-flag=--worker-memory=2000 --history %s/h",
            folder);

    assertThat(run.output()).contains("Fault: wipe", "Fault: pause");
    assertThat(run.lastLine()).as(run.output()).startsWith("PASSED");
  }
}
