package baton.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.cluster.ClusterFolder;
import baton.engine.cluster.port.Streams;
import baton.server.filelog.FileLog;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder means the same to {@code --log} as to {@code baton dev --dir}. */
class LogFolderTest {
  @TempDir Path folder;

  @Test
  void aNewFolderNamedLogIsADataFolderLikeAnyOther() throws Exception {
    Path data = folder.resolve("log");
    Path inner = data.resolve("log");
    appendAt(data);
    appendAt(inner);

    try (FileLog served = new FileLog(inner)) {
      assertThat(served.readFrom(Streams.CODE, 0)).hasSize(2);
    }
    ClusterFolder.requireNoInnerLog(data);
    assertThatThrownBy(() -> ClusterFolder.requireNoInnerLog(inner))
        .hasMessageEndingWith("--dir " + data + ".");
  }

  @Test
  void noEmptyClusterIsFoundedAroundARestore() throws Exception {
    Path restored = folder.resolve("log");
    appendAt(restored);

    assertThatThrownBy(() -> ClusterFolder.requireNoInnerLog(folder))
        .hasMessageEndingWith("--dir " + restored + ".");
  }

  private static void appendAt(Path where) throws Exception {
    LogOptions options = new LogOptions();
    options.where = where.toString();
    options.write(log -> log.append(Streams.CODE, List.of(new byte[1])));
  }
}
