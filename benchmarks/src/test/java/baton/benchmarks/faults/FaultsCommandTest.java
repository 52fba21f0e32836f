package baton.benchmarks.faults;

import static baton.benchmarks.PlainCluster.Worker.DYING;
import static baton.benchmarks.PlainCluster.Worker.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.Invocation;
import baton.benchmarks.PlainCluster;
import baton.benchmarks.PlainCluster.Flaw;
import baton.benchmarks.cluster.BatonCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("processes")
class FaultsCommandTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void passesOnlyAClusterWithoutFlaws(Flaw flaw) throws IOException {
    try (var cluster = new PlainCluster("transfers", flaw, HEALTHY, DYING)) {
      Invocation run =
          Invocation.of(
              "faults run --profile transfers --count 1000 --rate 0 --urls %s --history %s/h",
              cluster.urls(), folder);

      assertThat(run.lastLine())
          .as(run.output())
          .startsWith(flaw == Flaw.NONE ? "PASSED" : "FAILED");
      assertThat(run.status()).isEqualTo(flaw == Flaw.NONE ? 0 : 1);
    }
  }

  @Test
  void recordsAUsersOwnRequestsAndChecksThemLater() throws IOException {
    Files.writeString(
        folder.resolve("requests"),
        """
        {"phase": 2, "id": "r", "class": "Account", "key": "a b1", "method": "getBalance"}
        {"phase": 0, "id": "o", "class": "Bank", "method": "open", "args": ["a b", 0, 2, 100]}
        {"phase": 1, "id": "t", "class": "Bank", "method": "transfer", "args": ["a b0", "a b1", 30], "load": true}
        """);
    Path app = BatonCommand.example("transfers");
    try (var cluster = new PlainCluster("transfers", Flaw.NONE, HEALTHY)) {
      String run =
          "faults run %s --requests %s/requests --history %2$s/h --urls %3$s --batch 1 --record-only";
      assertThat(Invocation.of(run, app, folder, cluster.urls()).lastLine()).startsWith("Recorded");
    }

    assertThat(Files.readString(folder.resolve("h"))).contains("\"result\":130");
    assertThat(Invocation.of("faults check %s --history %s/h", app, folder).lastLine())
        .startsWith("PASSED")
        .endsWith("to 3 requests.");
  }
}
