package baton.cli.log;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which leader wrote which offsets of a replica. A batch's checksum leaves its epoch out, and a
 * replica that believes a damaged one never catches up again.
 */
final class Epochs {
  private final Path file;
  private final NavigableMap<Long, Long> byFirstOffset = new TreeMap<>();

  Epochs(Path replica) throws IOException {
    file = replica.resolve("leader-epoch-checkpoint");
    load();
  }

  /** Kafka lists an epoch before it writes in it, so a mismatch is worth one more reading. */
  boolean allow(long offset, int epoch) throws IOException {
    if (!agree(offset, epoch)) {
      load();
    }
    return agree(offset, epoch);
  }

  private boolean agree(long offset, int epoch) {
    Map.Entry<Long, Long> listed = byFirstOffset.floorEntry(offset);
    return listed == null || listed.getValue() == epoch;
  }

  private void load() throws IOException {
    byFirstOffset.clear();
    if (Files.exists(file)) {
      for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
        if (line.matches("\\d{1,18} \\d{1,18}")) {
          String[] epochAndOffset = line.split(" ", 2);
          byFirstOffset.put(Long.parseLong(epochAndOffset[1]), Long.parseLong(epochAndOffset[0]));
        }
      }
    }
  }
}
