package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.ControlLogState;
import baton.server.filelog.FileLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitTest {
  @TempDir Path folder;

  @Test
  void itFoundsAClusterOnceAndThenRefuses() throws IOException {
    Path data = folder.resolve("data");
    assertThat(init(Bank.writeSource(folder.resolve("one"), "one"), data)).isEmpty();
    ControlLogState founded = read(data);
    assertThat(founded.snapshot()).isPresent();

    assertThat(init(Bank.writeSource(folder.resolve("two"), "two"), data)).contains("not empty");
    assertThat(read(data).nextOffset()).isEqualTo(founded.nextOffset());
  }

  @Test
  void anApplicationThatIsMissingLeavesNoLog() {
    assertThat(init(folder.resolve("typo"), folder.resolve("data"))).contains("typo");
    assertThat(folder.resolve("data")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log0", "log0,log1,log2", "log0:9092,log1"})
  void hostsWithoutTheirPortsAreNotTakenForAFolder(String hosts) throws IOException {
    assertThat(init(Bank.writeSource(folder, "one"), Path.of(hosts))).contains("HOST:PORT");
    assertThat(Path.of(hosts)).doesNotExist();
  }

  @Test
  void norIsAClustersFolderTakenForThatOfDev() throws IOException {
    Path cluster = Files.createDirectory(folder.resolve("cluster"));
    Files.writeString(cluster.resolve("cluster.json"), "{}");

    assertThat(init(Bank.writeSource(folder.resolve("one"), "one"), cluster))
        .contains("the folder of a cluster", "HOST:PORT");
    assertThat(cluster.resolve("log")).doesNotExist();
  }

  private static String init(Path application, Path data) {
    return Commands.run("init", application, "--log", data).errors();
  }

  private static ControlLogState read(Path data) throws IOException {
    try (FileLog log = new FileLog(data.resolve("log"))) {
      return ControlLogState.read(log);
    }
  }
}
