package baton.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final String WORKER =
      """
      {"name": "w0", "address": "a:1", "partitions": 2048, "report": {"standbySnapshotsBehind": 2}}""";
  private static final String SILENT_WORKER =
      """
      {"name": "w1", "address": "b:1", "partitions": 2048, "report": null}""";

  @Test
  void showsHowFarEachStandbyIsBehind() throws IOException {
    ClusterStatus status = status("serving", WORKER, true, logNode(true, 12));

    assertThat(status.isComplete()).isTrue();
    assertThat(status.problems()).isEmpty();
    assertThat(status.lines()).anyMatch(line -> line.matches("w0 +a:1 +2048 +2"));
  }

  @Test
  void failsWhileANewStandbyCatchesUp() throws IOException {
    String behind = WORKER.replace(": 2}", ": 51}");

    assertThat(status("serving", behind, true, logNode(true, 12)).problems())
        .containsExactly("w0 has not caught up as a standby.");
  }

  @Test
  void namesAWorkerThatTheClusterIsWaitingFor() throws IOException {
    String stalled =
        WORKER.replace(": 2}", ": 2, \"isRestoring\": true, \"diskStalledMillis\": 7100}");

    assertThat(status("recovering", stalled, true, logNode(true, 12)).problems())
        .contains(
            "The cluster is waiting for w0 to fetch its partitions and the code.",
            "The disk of w0 has made no progress for 7 s.");
  }

  @Test
  void doesNotShowASilentWorkerAsCaughtUp() throws IOException {
    ClusterStatus status = status("serving", WORKER + "," + SILENT_WORKER, true, logNode(true, 12));

    assertThat(status.isComplete()).isFalse();
    assertThat(status.problems()).containsExactly("No report came from w1.");
    assertThat(status.lines()).anyMatch(line -> line.matches("w1 +b:1 +2048 +\\?"));
  }

  @Test
  void failsWhileAWorkerThatIsExpectedOrNamedIsMissing() throws IOException {
    String json =
        "{\"phase\": \"serving\", \"members\": [%s], \"gauges\": {\"expected_workers\": 2}}";

    assertThat(new ClusterStatus(new ObjectMapper().readTree(json.formatted(WORKER))).problems())
        .containsExactly("Only 1 of the 2 workers of --expect-workers are members.");
    assertThat(
            status("serving", WORKER, false, "")
                .withAbsent(List.of(URI.create("http://b")))
                .problems())
        .containsExactly("No worker serves at http://b.");
  }

  @Test
  void failsWhileALogNodeIsDownOrBehind() throws IOException {
    assertThat(status("serving", WORKER, true, logNode(false, 12)).problems())
        .containsExactly("Log node 1 does not answer.");
    assertThat(status("serving", WORKER, true, logNode(false, 12)).lines())
        .noneMatch(line -> line.contains("12 of 12"));
    assertThat(status("serving", WORKER, true, logNode(true, 11)).problems())
        .containsExactly("Log node 1 is not in sync.");
  }

  @Test
  void tellsAnUnreachableLogFromOneInLocalFiles() throws IOException {
    assertThat(status("serving", WORKER, true, "").problems())
        .containsExactly("No log node answers.");
    assertThat(status("serving", WORKER, false, "").problems()).isEmpty();
  }

  @Test
  void failsUnlessTheWorkerServes() throws IOException {
    assertThat(status("recovering", WORKER, false, "").problems()).hasSize(1);
    ClusterStatus starting = new ClusterStatus(new ObjectMapper().readTree("{}"));
    assertThat(starting.lines()).containsExactly("The worker that answered is not serving.");
  }

  @Test
  void saysWhatAnOutageOfTheLogHides() throws IOException {
    String json =
        """
        {"phase": "recovering", "hasAllReports": false, "effectBacklogs": [], "logNodes": [
          {"id": 1, "up": true, "streams": 12, "streamsInSync": 12, "hasCurrentCounts": false}]}""";

    assertThat(new ClusterStatus(new ObjectMapper().readTree(json)).lines())
        .anyMatch(line -> line.endsWith("? of 12"))
        .anyMatch(line -> line.startsWith("Not all unanswered effects are known"));
  }

  private static String logNode(boolean up, int streamsInSync) {
    return """
        {"id": 1, "address": "c:1", "up": %b, "streams": 12, "streamsInSync": %d}"""
        .formatted(up, streamsInSync);
  }

  private static ClusterStatus status(
      String phase, String members, boolean hasLogNodes, String logNodes) throws IOException {
    String json =
        """
        {"name": "w0", "phase": "%s", "members": [%s], "hasLogNodes": %b, "logNodes": [%s]}"""
            .formatted(phase, members, hasLogNodes, logNodes);
    return new ClusterStatus(new ObjectMapper().readTree(json));
  }
}
