package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.command.Protections;
import baton.command.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProtectionsTest {
  private final Protections both = new Protections().with("a token", true).with("TLS", true);

  @TempDir Path folder;

  @Test
  void aDamagedRecordNeitherKeepsANodeOutNorLeavesItOpen() throws IOException {
    both.keepIn(folder);
    Path file = folder.resolve("baton-protections");
    byte[] whole = Files.readAllBytes(file);
    List<byte[]> damaged = new ArrayList<>(List.of(new byte[0], new byte[whole.length]));
    for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
      damaged.add(whole.clone());
      damaged.getLast()[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
    }

    for (byte[] bytes : damaged) {
      Files.write(file, bytes);
      assertThatThrownBy(() -> new Protections().keepIn(folder)).isInstanceOf(UsageException.class);
      assertThatThrownBy(() -> new Protections().with("TLS", true).keepIn(folder))
          .hasMessageContaining("last served with a token;");
      both.keepIn(folder);
      assertThat(file).hasBinaryContent(whole);
    }
    assertThatThrownBy(() -> new Protections().with("TLS", true).keepIn(folder))
        .hasMessageContaining("last served with a token;");
  }

  @Test
  void deletingTheRecordForgetsThem() throws IOException {
    both.keepIn(folder);
    Files.delete(folder.resolve("baton-protections"));
    Protections one = new Protections().with("TLS", true);

    one.keepIn(folder);
    one.keepIn(folder);
  }
}
