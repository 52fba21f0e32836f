package baton.lognode.folder;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's word that a log node's disk is current. That is true only of one moment, so the
 * next start uses it up, and it lapses soon, also in a copy of the folder.
 */
public record DiskTrust(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(DiskTrust.class);
  private static final Duration TERM = Duration.ofHours(1);

  public void give(Instant now) throws IOException {
    DurableFiles.replace(file(), now.toString());
  }

  /** Whether it was given and still holds. It is gone from the disk before this returns. */
  public boolean take(Instant now) throws IOException {
    if (!Files.exists(file())) {
      return false;
    }
    String given = new String(Files.readAllBytes(file()), StandardCharsets.US_ASCII);
    Files.delete(file());
    DurableFiles.sync(folder);
    if (!holdsAt(now, given)) {
      LOG.warn("`baton trust-disk` was not run in the last hour, so this node hears the others");
      return false;
    }
    return true;
  }

  private static boolean holdsAt(Instant now, String given) {
    try {
      return Duration.between(Instant.parse(given), now).abs().compareTo(TERM) <= 0;
    } catch (DateTimeParseException damaged) {
      return false;
    }
  }

  private Path file() {
    return folder.resolve("baton-trusted");
  }
}
