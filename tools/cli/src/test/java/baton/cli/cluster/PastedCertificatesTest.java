package baton.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.client.ClientSettings;
import baton.server.net.PeerTls;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PastedCertificatesTest {
  @TempDir Path folder;

  @Test
  void areReadAsEditorsSaveThem() throws Exception {
    Path certificate = folder.resolve("peer.pem");
    Path key = folder.resolve("peer.key");
    PeerCertificate.make(certificate, key);
    for (Path file : List.of(certificate, key)) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).replaceAll("\\R", " \r\n"));
    }

    assertThat(PeerTls.load(certificate, key, certificate).callee().isServer()).isTrue();
    assertThat(ClientSettings.of(List.of("https://localhost")).withTrusted(certificate).workers())
        .hasSize(1);
    Files.writeString(key, Files.readString(key), StandardCharsets.UTF_16);
    assertThatThrownBy(() -> PeerTls.load(certificate, key, certificate))
        .hasMessageContainingAll("peer.key", "UTF-8");
  }
}
