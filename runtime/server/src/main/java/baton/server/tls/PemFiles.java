package baton.server.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Reads and writes the blocks of PEM files. Each complaint names the file, and quotes nothing. */
public final class PemFiles {
  public static final String CERTIFICATE = "CERTIFICATE";
  public static final String PRIVATE_KEY = "PRIVATE KEY";

  private PemFiles() {}

  /** There is at least one. */
  public static List<X509Certificate> certificates(Path file) throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] block : blocks(file, CERTIFICATE, "a PEM certificate")) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (CertificateException damaged) {
      throw new IOException(file + " has a damaged certificate.", damaged);
    }
    return List.copyOf(certificates);
  }

  /** In PKCS #8. */
  static byte[] key(Path file) throws IOException {
    return blocks(file, PRIVATE_KEY, "a PEM key in PKCS #8 with no password").getFirst();
  }

  public static String text(String label, byte[] content) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(label, body);
  }

  /** Text outside the blocks is a comment, and blanks inside them are what pasting leaves. */
  private static List<byte[]> blocks(Path file, String label, String wanted) throws IOException {
    String begin = "-----BEGIN " + label + "-----";
    String[] parts = Files.readString(file, ISO_8859_1).split(begin, -1);
    if (parts.length == 1) {
      throw new IOException(
          "%s must be %s, which is UTF-8 text with the line %s.".formatted(file, wanted, begin));
    }
    List<byte[]> blocks = new ArrayList<>();
    for (int i = 1; i < parts.length; i++) {
      int end = parts[i].indexOf("-----END " + label + "-----");
      if (end < 0) {
        throw new IOException(file + " is cut short: a BEGIN line has no END.");
      }
      try {
        blocks.add(Base64.getDecoder().decode(parts[i].substring(0, end).replaceAll("\\s", "")));
      } catch (IllegalArgumentException damaged) {
        throw new IOException(file + " has a block that is not Base64.", damaged);
      }
    }
    return blocks;
  }
}
