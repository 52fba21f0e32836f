package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Builds a release from a copy of the sources, and uses it once that copy is gone. */
@Tag("processes")
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class ReleaseTest {
  @TempDir Path folder;

  @Test
  void itHoldsOnlyTheProductAndItsDemoAndRunsWithoutMaven() throws Exception {
    run(
        "mkdir clone; tar -C \"$CLONE\" --exclude=target --exclude=node_modules --exclude=.git -c . | tar -C clone -x");
    run("clone/bin/release");
    assertThat(run("ls clone/target/release/maven/dev/baton/baton-client/*"))
        .contains("-sources.jar", "-javadoc.jar");
    run("tar -xzf clone/target/release/*.tar.gz; mv baton-* release; rm -r clone");
    assertThat(run("ls release/lib"))
        .contains("baton-server")
        .doesNotContain("simulator", "conformance", "jmh");
    assertThat(folder.resolve("release/docs/tutorial.md")).exists();
    assertThat(DeadLinks.in(folder.resolve("release"))).isEmpty();

    run("mkdir failing; ln -s /bin/false failing/mvn");
    String baton = "PATH=$PWD/failing:$PATH release/bin/baton ";
    run(baton + "new shop");
    assertThat(run("ls shop/.baton/dev/baton/baton-api/*")).contains("-sources.jar");
    int port = FreePorts.run(1_000);
    run(baton + "demo --seconds 2 --rate 500 --port " + port); // It fails unless its audit passes.
    try {
      run(baton + "cluster up shop --workers 2 --worker-memory 700 --dir nodes --port " + port);
      assertThat(run(baton + "call Payments.pay a b 1 --dir nodes")).contains("9999");
    } finally {
      run(baton + "cluster down --dir nodes || true");
    }

    run(baton + "aot --port " + port);
    // In this mode a JVM refuses to start with a cache that does not suit it.
    String strict =
        "export BATON_{LOG,WORKER}_JAVA_OPTS='-XX:AOTMode=on -XX:+PrintCommandLineFlags'; ";
    try {
      run(
          strict
              + baton
              + "cluster up shop --workers 2 --worker-memory 700 --dir nodes --port "
              + port);
      assertThat(run(baton + "call Payments.pay a b 1 --dir nodes")).contains("9998");
      assertThat(run("cat nodes/output/*")).contains("worker.aot", "log.aot");
    } finally {
      run(baton + "cluster down --dir nodes || true");
    }
    assertThat(
            run(
                "BATON_JAVA_OPTS='-XX:AOTMode=on -XX:+PrintCommandLineFlags' "
                    + baton
                    + "call --help"))
        .contains("command.aot");
    String unsuited = "BATON_JAVA_OPTS=-XX:+UseCompactObjectHeaders " + baton;
    assertThat(run(unsuited + "call --help 2>/dev/null")).startsWith("Usage");
    String flagsOfALogNode = "BATON_JAVA_OPTS=-XX:+PrintCommandLineFlags " + baton + "log --help";
    assertThat(run(flagsOfALogNode)).contains("log.aot");
    assertThat(run("touch release/lib/baton-server*.jar; " + flagsOfALogNode))
        .doesNotContain("log.aot");
  }

  private String run(String script) throws Exception {
    ProcessBuilder bash = new ProcessBuilder("bash", "-ec", script).directory(folder.toFile());
    bash.environment().put("CLONE", System.getProperty("baton.home"));
    Process process = bash.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s%n%s", script, output).isZero();
    return output;
  }
}
