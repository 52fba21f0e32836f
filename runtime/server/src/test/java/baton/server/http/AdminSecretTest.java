package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminSecretTest {
  @TempDir Path folder;

  @Test
  void aSavedSecretIsReadBack() throws IOException {
    AdminSecret secret = AdminSecret.newIn(folder);
    secret.save();

    assertThat(AdminSecret.read(secret.file()).token()).isEqualTo(secret.token());
  }

  /** Any user can make such a link, and {@code openssl rand -hex 32} writes such a file. */
  @Test
  void noOtherFileIsReadThroughALinkOfThatName() throws IOException {
    Path other = Files.writeString(folder.resolve("token"), "ab".repeat(32) + "\n");
    Path link = Files.createSymbolicLink(folder.resolve(AdminSecret.FILE_NAME), other);

    assertThatThrownBy(() -> AdminSecret.read(other)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> AdminSecret.read(link)).isInstanceOf(IOException.class);
  }
}
