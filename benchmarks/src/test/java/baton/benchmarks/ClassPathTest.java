package baton.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the built {@code bin/baton} puts on the class path of each kind of node. */
@Tag("processes")
class ClassPathTest {
  private static final String[] DEVELOPMENT_TOOLS = {
    "baton-simulator", "baton-conformance", "baton-benchmarks", "baton-workloads", "jmh"
  };

  @Test
  void aWorkerHasNoDevelopmentToolsAndNoKafkaBroker() throws Exception {
    assertThat(jarsOf("worker"))
        .contains("baton-server", "kafka-clients")
        .doesNotContain(DEVELOPMENT_TOOLS)
        .doesNotContain(
            "baton-log-node", "kafka_", "kafka-server", "kafka-raft", "scala", "rocksdb");
  }

  @Test
  void aLogNodeHasNoDevelopmentToolsAndNoCompiler() throws Exception {
    assertThat(jarsOf("log"))
        .contains("baton-log-node", "kafka_", "scala-library")
        .doesNotContain(DEVELOPMENT_TOOLS)
        .doesNotContain("baton-cli-", "baton-compiler");
  }

  /** Asks the JVM that the command starts for its class path, and follows the jar's manifest. */
  private static String jarsOf(String command) throws IOException, InterruptedException {
    Path baton = Path.of(System.getProperty("baton.home"), "bin", "baton");
    ProcessBuilder builder = new ProcessBuilder(baton.toString(), command, "--help");
    builder.environment().put("BATON_NO_BUILD", "1");
    builder.environment().put("BATON_JAVA_OPTS", "-Xms64m -Xmx256m -XshowSettings:properties");
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();

    // Further entries would follow on lines of their own, with no equals sign.
    Matcher onlyEntry = Pattern.compile("java\\.class\\.path = (.*)\n +\\S+ = ").matcher(output);
    assertThat(onlyEntry.find()).as(output).isTrue();
    Path jar = Path.of(onlyEntry.group(1));
    List<String> names = new ArrayList<>(List.of(jar.getFileName().toString()));
    try (JarFile file = new JarFile(jar.toFile())) {
      names.addAll(
          List.of(file.getManifest().getMainAttributes().getValue("Class-Path").split(" ")));
    }
    assertThat(names).allSatisfy(name -> assertThat(jar.resolveSibling(name)).exists());
    return String.join(" ", names);
  }
}
