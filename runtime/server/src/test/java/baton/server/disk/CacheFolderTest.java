package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.state.Change;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CacheFolderTest {
  @ParameterizedTest
  @CsvSource({"true, false, false", "true, true, true", "false, false, true"})
  void aStoreIsEmptiedOnlyIfItFailedToWriteAndStillHasNoRoom(
      boolean hasFailed, boolean hasRoom, boolean isKept, @TempDir Path path) throws IOException {
    CacheFolder folder = new CacheFolder(path);
    Path file = Files.createFile(path.resolve("0.entries"));
    if (hasFailed) {
      assertThat(folder.unusable(new IOException("No space left")))
          .hasMessageContaining("No space");
    }

    folder
        .<Closeable>openOrEmpty(
            () -> () -> {}, () -> () -> {}, hasRoom ? 1 : Long.MAX_VALUE, _ -> {})
        .close();

    assertThat(Files.exists(file)).isEqualTo(isKept);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DAMAGED", "7.entries"})
  void aStoreThatCannotBeLoadedIsJudgedByItsLastingRecords(String spoiler, @TempDir Path path)
      throws IOException {
    byte[] key = {-1, -1, 'h'};
    try (HashDisk disk = HashDisk.open(path, 1 << 20)) {
      disk.writeLasting(new Change(key, new byte[] {7}));
      disk.writeAcknowledgment(new byte[] {8});
    }
    Files.createFile(path.resolve(spoiler));
    FatalException refusal = new FatalException("the log is empty");

    assertThatThrownBy(
            () ->
                HashDisk.open(
                    path,
                    1 << 20,
                    remains -> {
                      assertThat(remains.read(key)).containsExactly(7);
                      assertThat(remains.acknowledgment()).contains(new byte[] {8});
                      throw refusal;
                    }))
        .isSameAs(refusal);
    assertThat(path.resolve(spoiler)).exists();
    assertThat(path.resolve("0.entries")).exists();
  }

  @Test
  void aFullStoreIsKeptUntilTheLogIsKnownToHaveIt(@TempDir Path path) throws IOException {
    CacheFolder folder = new CacheFolder(path);
    Path file = Files.createFile(path.resolve("0.entries"));
    FatalException refusal = folder.unusable(new IOException("No space left"));
    CacheFolder.Opener<Closeable> opener = () -> () -> {};

    assertThatThrownBy(
            () ->
                folder.openOrEmpty(
                    opener,
                    opener,
                    Long.MAX_VALUE,
                    _ -> {
                      throw refusal;
                    }))
        .isSameAs(refusal);
    assertThat(file).exists();

    folder.openOrEmpty(opener, opener, Long.MAX_VALUE, _ -> {}).close();
    assertThat(file).doesNotExist();
  }
}
