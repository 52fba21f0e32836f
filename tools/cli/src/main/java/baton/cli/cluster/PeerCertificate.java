package baton.cli.cluster;

import baton.command.UsageException;
import baton.server.files.DurableFiles;
import baton.server.tls.PemFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;

/** A self-signed certificate that the nodes of one host share, and that is its own authority. */
final class PeerCertificate {
  /** It protects nothing: the key store is short-lived, and in a private folder. */
  private static final String PASSWORD = "unprotected";

  /** It is valid from long ago, so that a clock that is put back keeps no node out. */
  private static final String KEYTOOL_FLAGS =
      "-genkeypair -alias peer -keyalg EC -dname CN=baton-peer -startdate -20y -validity 36500";

  private PeerCertificate() {}

  /** The JDK has no public API that signs a certificate, so this runs its keytool. */
  static void make(Path certificate, Path key) throws IOException, InterruptedException {
    Path scratch = Files.createTempDirectory(key.getParent(), "keytool");
    Path file = scratch.resolve("peer.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(KEYTOOL_FLAGS.split(" ")));
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    try {
      Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (keytool.waitFor() != 0) {
        throw new UsageException("Cannot make a certificate for the nodes: " + output.strip());
      }
      KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
      write(certificate, PemFiles.CERTIFICATE, store.getCertificate("peer").getEncoded());
      write(key, PemFiles.PRIVATE_KEY, store.getKey("peer", PASSWORD.toCharArray()).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("keytool made a key store that its JDK cannot read", e);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(scratch);
    }
  }

  private static void write(Path file, String label, byte[] der) throws IOException {
    DurableFiles.replace(file, PemFiles.text(label, der));
  }
}
