package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@Timeout(180)
class HostNamesTest {
  @TempDir Path folder;

  @Test
  void aNodeWaitsUntilItsOwnNameIsPublished() throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "");
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.environment.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
      nodes.rename(0, "log0.test");
      nodes.start(0);
      nodes.awaitOutput("The host name log0.test is not known; waiting");
      Files.writeString(hosts, "127.0.0.1 log0.test\n");
      while (!nodes.readiness(0).equals("503 starting")) {
        assertThat(nodes.output()).doesNotContain("is not known.");
        Thread.sleep(100);
      }
    }
  }
}
