package baton.lognode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.OptionalLong;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that exists for as long as a tentative {@link Pledge} has been kept, and holds its serial.
 * It lies in the host's memory, which outlasts the process and is not put back with an old disk. To
 * lose it costs only a wait, so a host that has no such memory does without.
 */
record PledgeMarker(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(PledgeMarker.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** The name covers the node's address, so that no two running processes share a marker. */
  static PledgeMarker of(LogNodeSettings settings) {
    String node = settings.nodes().get(settings.self()) + " " + settings.folder().toAbsolutePath();
    return new PledgeMarker(
        SHARED_MEMORY.resolve("baton-pledge-" + UUID.nameUUIDFromBytes(node.getBytes(UTF_8))));
  }

  /** False if this host cannot keep it. */
  boolean set(long serial) {
    try {
      if (!Files.getFileStore(file.getParent()).type().equals("tmpfs")) {
        return false;
      }
      createEmpty();
      Files.write(file, ByteBuffer.allocate(Long.BYTES).putLong(serial).array());
      return true;
    } catch (IOException failure) {
      LOG.debug("No tentative pledge is given", failure);
      return false;
    }
  }

  void remove() throws IOException {
    Files.deleteIfExists(file);
  }

  /** Removes what the last run has left, so that only one run gets its serial. */
  OptionalLong take() {
    try {
      if (!Files.isRegularFile(file, NOFOLLOW_LINKS) || Files.size(file) != Long.BYTES) {
        return OptionalLong.empty();
      }
      // Any user can make a file here, and can read a serial from the status port.
      UserPrincipal writer = Files.getOwner(file, NOFOLLOW_LINKS);
      long serial = ByteBuffer.wrap(Files.readAllBytes(file)).getLong();
      createEmpty();
      boolean isOwn = writer.equals(Files.getOwner(file));
      remove();
      return isOwn ? OptionalLong.of(serial) : OptionalLong.empty();
    } catch (IOException failure) {
      LOG.debug("No tentative pledge is taken over", failure);
      return OptionalLong.empty();
    }
  }

  private void createEmpty() throws IOException {
    remove();
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
