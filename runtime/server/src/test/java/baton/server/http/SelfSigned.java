package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A fresh certificate with its key, and sockets that trust it. */
record SelfSigned(HttpSettings.Tls files, SocketFactory sockets) {
  static SelfSigned in(Path folder) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String flags = "-genkeypair -keyalg EC -dname CN=localhost -storepass secret -keystore keys";
    var command = new ProcessBuilder(keytool).directory(folder.toFile());
    command.command().addAll(List.of(flags.split(" ")));
    assertThat(command.start().waitFor()).isZero();
    char[] password = "secret".toCharArray();
    KeyStore keys = KeyStore.getInstance(folder.resolve("keys").toFile(), password);

    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(keys);
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, trust.getTrustManagers(), null);
    Path certificate = pem(folder, "CERTIFICATE", keys.getCertificate("mykey").getEncoded());
    Path key = pem(folder, "PRIVATE KEY", keys.getKey("mykey", password).getEncoded());
    return new SelfSigned(new HttpSettings.Tls(certificate, key), client.getSocketFactory());
  }

  private static Path pem(Path folder, String label, byte[] bytes) throws IOException {
    String text = Base64.getMimeEncoder().encodeToString(bytes);
    return Files.writeString(
        folder.resolve(label),
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(label, text));
  }
}
