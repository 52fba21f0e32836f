package baton.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.cli.worker.WorkerCommand;
import baton.command.UsageException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code cluster up} refuses before it stops any worker. */
class FlagCheckTest {
  private static final String FLAGS = "--name=w --address=127.0.0.1:1 --log=127.0.0.1:2 --dir=d";

  @Test
  void theSmallestWorkerTakesTheDefaultsButNoSettingAsLargeAsItsXmx() throws Exception {
    List<String> options =
        new HostResources(2, 8_192).workerOptions(1, HostResources.MIN_WORKER_MEGABYTES);
    assertThat(options).contains("-Xmx108m");
    long heapBytes = HeapProbe.bytesOf(workerWith(options));

    check(FLAGS, heapBytes);
    assertThatThrownBy(() -> check(FLAGS + " --set=cacheBytes=" + (108 << 20), heapBytes))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("cacheBytes");
  }

  @Test
  void aJvmThatDoesNotStartBoundsNothing() throws Exception {
    assertThat(HeapProbe.bytesOf(workerWith(List.of("-Xmxlots")))).isEqualTo(Long.MAX_VALUE);
  }

  /** Each should be refused, as a worker refuses it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--tls-cert=FILE --tls-key=FILE",
        "--effect-secret-file=FILE",
        "--effect=Pay=http://127.0.0.1:3 --effect-headers-file=Pay=FILE"
      })
  void knownIssueSomeFaultyFilesPass(String flags, @TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("file"), "nonsense");

    assertThatNoException()
        .isThrownBy(
            () -> check(FLAGS + " " + flags.replace("FILE", file.toString()), Long.MAX_VALUE));
  }

  private static void check(String flags, long heapBytes) {
    new WorkerCommand().requireProperValues(List.of(flags.split(" ")), heapBytes);
  }

  private static NodeEntry workerWith(List<String> options) {
    return new NodeEntry(
        "w", NodeEntry.WORKER, NodeEntry.NO_PID, "d", null, "127.0.0.1:1", options, List.of());
  }
}
