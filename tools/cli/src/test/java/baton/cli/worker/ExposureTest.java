package baton.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A worker is open to others, or goes without its tokens, only if the operator has said so. */
class ExposureTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "--port=1, 127.0.0.1",
    "--call-token-file=TOKEN, 127.0.0.1",
    "--tls-cert=c --tls-key=k, 127.0.0.1",
    "--call-token-file=TOKEN --tls-cert=c --tls-key=k, 0.0.0.0",
    "--call-token-file=TOKEN --listen=0.0.0.0, 0.0.0.0",
    "--open, 0.0.0.0"
  })
  void listensOn(String flags, String host) throws IOException {
    assertThat(options(flags).settings(folder).address().getHostString()).isEqualTo(host);
  }

  @Test
  void aFolderOfVersion020NeedsATokenOrOneWordThatItHadNone() throws IOException {
    create("store/0.entries");

    assertThatThrownBy(() -> start("--tls-cert=c")).hasMessageContaining("--had-no-token");
    start("--admin-token-file=TOKEN");
    assertThatThrownBy(() -> start("--port=1")).hasMessageContaining("--had-no-token");
    start("--had-no-token");
    start("--port=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"store/lasting-0a0b0c", "log/0-end", "baton-protections"})
  void aFolderOfVersion021StartsAsBefore(String file) throws IOException {
    create("store/0.entries");
    create(file);

    start("--port=1");

    assertThat(folder.resolve("baton-served-without-token")).exists();
  }

  private void start(String flags) throws IOException {
    WorkerFolder.requireTokensKnown(folder, options(flags));
  }

  private void create(String name) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.createFile(folder.resolve(name));
  }

  private HttpOptions options(String flags) throws IOException {
    Path token = Files.writeString(folder.resolve("token"), "s3cret".repeat(6));
    return CommandLine.populateCommand(
        new HttpOptions(), flags.replace("TOKEN", token.toString()).split(" "));
  }
}
