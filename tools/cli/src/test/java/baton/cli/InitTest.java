package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.ControlLogState;
import baton.server.filelog.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private static String init(Path application, Path data) {
    return Commands.run("init", application, "--log", data).errors();
  }

  private static ControlLogState read(Path data) throws IOException {
    try (FileLog log = new FileLog(data.resolve("log"))) {
      return ControlLogState.read(log);
    }
  }
}
