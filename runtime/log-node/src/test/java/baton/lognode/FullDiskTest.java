package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real node on a small disk of its own, where the system lets us mount one. */
@Tag("processes")
@Timeout(300)
class FullDiskTest {
  @TempDir Path folder;

  @Test
  void aNodeStopsWithASentenceBeforeItsDiskIsFull() throws Exception {
    Path data = Files.createDirectory(folder.resolve("log-0"));
    String mount =
        "unshare -rm sh -c 'mount -t tmpfs -o size=%dk,mode=700 none %s && exec \"$@\"' -";
    assumeTrue(
        new ProcessBuilder("sh", "-c", mount.formatted(64, data) + " true").start().waitFor() == 0,
        "this user may not mount a small disk");
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.wrapper.addAll(
          List.of("sh", "-c", "exec " + mount.formatted(64, data) + " \"$@\"", "-"));
      nodes.start(0);
      assertThat(nodes.awaitExit(0)).isEqualTo(1);
      assertThat(nodes.output())
          .startsWith("baton: No space left on the disk of " + data)
          .hasLineCount(1);

      nodes.wrapper.set(2, "exec " + mount.formatted(8_192, data) + " \"$@\"");
      nodes.start(0);
      nodes.status(0);
      Files.write(Path.of("/proc/" + nodes.pid(0) + "/root" + data, "filler"), new byte[15 << 19]);
      assertThat(nodes.awaitExit(0)).isEqualTo(1);
      assertThat(nodes.output().lines().toList().getLast())
          .contains("ERROR LogNode - No space left");
    }
  }
}
