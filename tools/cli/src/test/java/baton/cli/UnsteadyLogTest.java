package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.compile.CompiledApplication;
import baton.compiler.diagnostics.CompileFailed;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a log at which 0.4.0 stops. That release's {@code baton dev} served one call of each of
 * {@code Club}'s workflows, and two of {@code pay} and {@code pair}, and was killed before any
 * snapshot.
 */
@Tag("processes")
@Timeout(300)
class UnsteadyLogTest {
  private static final Path KEPT = CompatibilityData.FOLDER.resolveSibling("unsteady");

  /** 0.4.0 compiled this jar, which calls a method that its library has since hidden. */
  @Test
  void aJarThatIsNowRefusedDoesNotKeepAClusterFromResuming(@TempDir Path folder) throws Exception {
    Path jar = KEPT.resolve("till.jar");
    assertThatThrownBy(() -> CompiledApplication.in(folder, jar)).isInstanceOf(CompileFailed.class);
    assertThat(CompiledApplication.jarToResume(folder, jar)).isEqualTo(jar);
  }

  /** In this other log, 0.4.0 answered the call with an address that it stored nowhere. */
  @Test
  void knownIssueARetryOfSuchACallGetsAnotherAddress(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path data = folder.resolve("data");
    CompatibilityData.copyFiles(KEPT.resolve("log-with-an-address"), data.resolve("log"));
    var refund = Map.of("payment", Map.of("@type", "Voucher", "code", "v"));
    try (var dev = new DevProcess(KEPT.resolve("Club.java"), data)) {
      JsonNode reply =
          dev.call(List.of(DevProcess.request("refund", "Club/k", "refund", refund))).get(0);
      String message = reply.at("/error/message").asText();

      assertThat(reply.path("position").asLong()).isEqualTo(2);
      assertThat(message).startsWith("class Club$Voucher cannot be cast to class Club$Card");
      assertThatThrownBy(() -> assertThat(message).endsWith("'baton-program' @792bb476)"))
          .isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void everyRequestIsKept(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path data = folder.resolve("data");
    CompatibilityData.copyFiles(KEPT.resolve("log"), data.resolve("log"));
    try (var dev = new DevProcess(KEPT.resolve("Club.java"), data)) {
      JsonNode replies =
          dev.call(
              List.of(
                  DevProcess.request("last", "Club/k", "pay"),
                  DevProcess.request("count", "Club/k", "count"),
                  DevProcess.request("next", "Club/k", "pay")));

      assertThat(replies.get(0).path("position").asLong()).isEqualTo(10);
      assertThat(replies.get(0).path("result").asInt()).isEqualTo(6);
      assertThat(replies.get(1).path("status").asText()).isEqualTo("aborted");
      assertThat(replies.get(2).path("result").asInt()).isEqualTo(7);
    }
  }
}
