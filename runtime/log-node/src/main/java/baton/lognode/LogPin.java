package baton.lognode;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The IDs of the topics that this node last served, kept on its host and outside its data folder.
 * Two logs have no trace of each other, so nothing on their disks says which came later. To lose
 * the pin costs only a wait beside a disk of another log, so a host that cannot keep one does
 * without. {@link IdentityCheck} has the rules.
 */
final class LogPin {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);

  private final Path file;
  private volatile Set<String> topicIds = Set.of();

  LogPin(Path file) {
    this.file = file;
    try {
      topicIds = Set.copyOf(Files.readAllLines(file, ISO_8859_1));
    } catch (NoSuchFileException _) {
      // This node has never served here.
    } catch (IOException failure) {
      LOG.warn("Cannot read which log this node last served: {}", failure.toString());
    }
  }

  /** It goes by the folder's path, which stays the same when another disk is mounted there. */
  static LogPin of(LogNodeSettings settings) {
    String given = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    Path state =
        given.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".local", "state")
            : Path.of(given);
    String folder = settings.folder().toAbsolutePath().normalize().toString();
    return new LogPin(
        state.resolve(
            "baton", "log-pins", UUID.nameUUIDFromBytes(folder.getBytes(UTF_8)).toString()));
  }

  Path file() {
    return file;
  }

  Set<String> topicIds() {
    return topicIds;
  }

  /** A log without topics holds nothing, as when volumes failed to mount, and so moves no pin. */
  void moveTo(Set<String> served) {
    if (served.isEmpty() || served.equals(topicIds)) {
      return;
    }
    topicIds = Set.copyOf(served);
    try {
      Files.createDirectories(file.getParent());
      DurableFiles.replace(file, String.join("\n", new TreeSet<>(served)) + "\n");
    } catch (IOException failure) {
      LOG.warn(
          "Cannot note outside the data folder which log this node serves: {}. Set XDG_STATE_HOME to"
              + " a folder that stays with this host.",
          failure.toString());
    }
  }
}
