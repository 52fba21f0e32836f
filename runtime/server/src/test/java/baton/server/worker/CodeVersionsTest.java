package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Workflow;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.port.Streams;
import baton.server.filelog.FileLog;
import baton.steps.calls.Catalogue;
import baton.steps.program.Program;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodeVersionsTest {
  public static final class Shop {
    @Workflow
    public static void pay() {}

    @Workflow(readOnly = true)
    public static void peek() {}
  }

  @TempDir Path folder;

  /** The program has no history, like every jar that 0.2.0 deployed. */
  @Test
  void whatAVersionBeforeTheRecordedHistoryLoggedIsFound() throws Exception {
    Catalogue catalogue = Catalogue.of(List.of(Shop.class), List.of());
    Program program = answering(Program.class, "catalogue", catalogue);
    try (FileLog log = new FileLog(folder)) {
      DeployedCode first = new DeployedCode(Blobs.write(log, Streams.CODE, new byte[] {1}), "1", 0);
      DeployedCode next = new DeployedCode(Blobs.write(log, Streams.CODE, new byte[] {2}), "2", 0);
      CodeVersions versions =
          new CodeVersions(log, answering(ProgramLoader.class, "load", program));
      versions.changed(program, first);
      assertThat(versions.mayHaveLoggedUnrecorded("Shop.pay")).isFalse();

      versions.changed(program, first.replacedBy(next, 5));
      assertThat(versions.mayHaveLoggedUnrecorded("Shop.pay")).isTrue();
      versions.cataloguesAt(List.of()).join(); // It waits in the same queue.

      assertThat(versions.mayHaveLoggedUnrecorded("Shop.pay")).isTrue();
      assertThat(versions.mayHaveLoggedUnrecorded("Shop.peek")).isFalse();
    }
  }

  /** Its other methods give null. */
  private static <T> T answering(Class<T> type, String name, Object answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> method.getName().equals(name) ? answer : null));
  }
}
