package baton.server.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Opens certificates and keys for Netty. */
public final class PemFiles {
  private PemFiles() {}

  /** Leaves out the blanks that pasting puts around lines, since Netty would skip that block. */
  public static InputStream open(Path file) throws IOException {
    String text =
        Files.readString(file, ISO_8859_1).lines().map(String::strip).collect(joining("\n"));
    if (!text.contains("-----BEGIN ")) {
      throw new IOException(file + " is not valid PEM, which is UTF-8 text with a BEGIN line.");
    }
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }
}
