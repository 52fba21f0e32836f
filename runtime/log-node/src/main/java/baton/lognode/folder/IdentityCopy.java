package baton.lognode.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Keeps a checksummed copy of the file that says which node and disk this is. With one wrong bit
 * there, Kafka does not start, or starts without its vote. The other nodes may need that vote, and
 * cannot tell that it will never come.
 */
public record IdentityCopy(KafkaFolder folder, int node) {
  /** Before Kafka starts. Returns true if its file was missing or differed from the copy. */
  public boolean restore() throws IOException {
    String found = textOf(folder.identityFile());
    Optional<String> kept = kept();
    String right = kept.isPresent() ? kept.get() : mendedByTheVoters(found);
    if (right.equals(found)) {
      return false;
    }
    DurableFiles.replace(folder.identityFile(), right);
    return true;
  }

  /**
   * For a folder of 0.2.0, which has no copy yet. Its controller's log names this node and its
   * directory. One wrong character in the two is damage, since any other disk differs in more.
   */
  private String mendedByTheVoters(String found) throws IOException {
    Optional<String> directory =
        Optional.ofNullable(new ControllerLogReader(folder).read().voters().get(node));
    if (directory.isEmpty()) {
      return found;
    }
    String right =
        found
            .replaceFirst("(?md)^node\\.id=.*", "node.id=" + node)
            .replaceFirst("(?md)^directory\\.id=.*", "directory.id=" + directory.get());
    boolean isOneCharacterOff =
        right.length() == found.length()
            && IntStream.range(0, right.length())
                    .filter(at -> right.charAt(at) != found.charAt(at))
                    .count()
                == 1;
    return isOneCharacterOff ? right : found;
  }

  /** Call it once Kafka has accepted its file, which it never changes from then on. */
  public void keep() throws IOException {
    if (kept().isEmpty()) {
      DurableFiles.replace(copy(), sealed(textOf(folder.identityFile())));
    }
  }

  /** Empty too if the copy is damaged, or is another node's. */
  private Optional<String> kept() throws IOException {
    String text = textOf(copy());
    String identity = text.substring(text.indexOf('\n') + 1);
    return identity.lines().anyMatch(("node.id=" + node)::equals) && text.equals(sealed(identity))
        ? Optional.of(identity)
        : Optional.empty();
  }

  private Path copy() {
    return folder.identityCopy();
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
