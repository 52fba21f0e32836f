package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("processes")
@Timeout(300)
class HostNamesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "'', is not known",
    "192.0.2.1 log0.test, 'gives 192.0.2.1, which is not this host''s address'"
  })
  void aNodeWaitsUntilItsOwnNameIsPublished(String before, String complaint) throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), before);
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.environment.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
      nodes.rename(0, "log0.test");
      nodes.start(0);
      nodes.awaitOutput("The host name log0.test " + complaint + "; waiting");
      Files.writeString(hosts, "127.0.0.1 log0.test\n");
      while (!nodes.readiness(0).equals("503 starting")) {
        assertThat(nodes.output()).doesNotContain("is not known.", "Cannot listen");
        Thread.sleep(100);
      }
    }
  }
}
