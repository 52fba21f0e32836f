package baton.lognode.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Keeps a checksummed copy of the file that says which node and disk this is. With one wrong bit
 * there, Kafka does not start, or starts without its vote. The other nodes may need that vote, and
 * cannot tell that it will never come.
 */
public record IdentityCopy(KafkaFolder folder) {
  /** Before Kafka starts. Returns true if its file was missing or differed from the copy. */
  public boolean restore() throws IOException {
    Optional<String> kept = kept();
    if (kept.isEmpty() || kept.get().equals(textOf(folder.identityFile()))) {
      return false;
    }
    DurableFiles.replace(folder.identityFile(), kept.get());
    return true;
  }

  /** Call it once Kafka has accepted its file, which it never changes from then on. */
  public void keep() throws IOException {
    if (kept().isEmpty()) {
      DurableFiles.replace(copy(), sealed(textOf(folder.identityFile())));
    }
  }

  private Optional<String> kept() throws IOException {
    String text = textOf(copy());
    String identity = text.substring(text.indexOf('\n') + 1);
    return !identity.isEmpty() && text.equals(sealed(identity))
        ? Optional.of(identity)
        : Optional.empty();
  }

  private Path copy() {
    return folder.resolve("baton-identity");
  }

  private static String sealed(String identity) {
    CRC32C checksum = new CRC32C();
    checksum.update(identity.getBytes(ISO_8859_1));
    return checksum.getValue() + "\n" + identity;
  }

  private static String textOf(Path file) throws IOException {
    return Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
  }
}
