package baton.benchmarks.mix;

import static baton.benchmarks.PlainCluster.Worker.BUSY;
import static baton.benchmarks.PlainCluster.Worker.DYING;
import static baton.benchmarks.PlainCluster.Worker.FROZEN;
import static baton.benchmarks.PlainCluster.Worker.HEALTHY;
import static baton.benchmarks.PlainCluster.Worker.UNSURE;
import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.Invocation;
import baton.benchmarks.PlainCluster;
import baton.benchmarks.PlainCluster.Flaw;
import baton.benchmarks.drive.HttpEncoding;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("processes")
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class MixCommandTest {
  @TempDir Path folder;

  /** The requests are cached, so the test needs no Python. Only the transfers can meet a flaw. */
  @BeforeEach
  void writeMix() throws IOException {
    Files.writeString(folder.resolve("gen.py"), "");
    Files.writeString(folder.resolve("app.txt"), "transfers\n");
    String transfer =
        """
        {"phase": 1, "load": true, "id": "t%d", "class": "Bank", "method": "transfer", "args": ["a0", "a1", 1]}
        """;
    StringBuilder lines =
        new StringBuilder(
            """
            {"phase": 0, "id": "o-", "class": "Bank", "method": "open", "args": ["a", 0, 2, 5000]}
            {"phase": 1, "id": "soon-", "at": 0, "class": "Account", "key": "a0", "method": "getBalance"}
            {"phase": 1, "id": "never-", "at": 100, "class": "Account", "key": "a0", "method": "getBalance"}
            {"phase": 2, "id": "r-", "class": "Account", "key": "a1", "method": "getBalance"}
            """);
    for (int i = 0; i < 1000; i++) {
      lines.append(transfer.formatted(i));
    }
    Files.writeString(folder.resolve("requests"), lines);
  }

  @ParameterizedTest
  @EnumSource
  void failsIfAReplyIsWrong(Flaw flaw) throws IOException {
    try (var cluster = new PlainCluster("transfers", flaw, HEALTHY, BUSY, UNSURE, DYING)) {
      Invocation run = mix(cluster, "--warmup 0.2");

      assertThat(run.lastLine()).contains(flaw == Flaw.NONE ? "| ok" : "FAILED: wrong reply");
      assertThat(run.status()).isEqualTo(flaw == Flaw.NONE ? 0 : 1);
      assertThat(load().at("/workflows/Bank.transfer/answered").asInt()).isEqualTo(800);
    }
  }

  @Test
  void givesUpAtTheLimitAndStillReports() throws IOException {
    // Workers take turns, so the set-up reaches the first, and the load reaches both.
    try (var cluster = new PlainCluster("transfers", Flaw.NONE, HEALTHY, FROZEN)) {
      Invocation run = mix(cluster, "--limit 3 --rate 100000 --no-timed");

      assertThat(run.lastLine()).contains("gave up on the load", "500 of 1000 unanswered");
      assertThat(run.status()).isEqualTo(1);
      assertThat(load().at("/overall/answeredShare").asDouble()).isEqualTo(0.5);
      assertThat(load().at("/overall/p99Millis").asDouble()).isGreaterThan(2_900);
    }
  }

  private Invocation mix(PlainCluster cluster, String flags) {
    return Invocation.of(
        "mix %s --requests %1$s/requests --out %1$s/out --urls %s %s",
        folder, cluster.urls(), flags);
  }

  private JsonNode load() throws IOException {
    return HttpEncoding.JSON.readTree(folder.resolve("out").toFile()).at("/0/load");
  }
}
