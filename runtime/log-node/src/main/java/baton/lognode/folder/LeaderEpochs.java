package baton.lognode.folder;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads Kafka's list of the leader epoch in which each range of a replica's offsets was written, to
 * check the epoch in each record batch. A batch's checksum does not cover its epoch, and a replica
 * with a damaged one never catches up again.
 */
final class LeaderEpochs {
  static final Pattern ENTRY = Pattern.compile("(\\d{1,9}) (\\d{1,18})");

  private final Path file;
  private final NavigableMap<Long, Long> byFirstOffset = new TreeMap<>();

  LeaderEpochs(Path replica) throws IOException {
    file = fileOf(replica);
    load();
  }

  static Path fileOf(Path replica) {
    return replica.resolve("leader-epoch-checkpoint");
  }

  /** Kafka lists an epoch before it writes in it, so a mismatch is worth one more reading. */
  boolean allow(long offset, int epoch) throws IOException {
    if (!agree(offset, epoch)) {
      load();
    }
    return agree(offset, epoch);
  }

  /** The epoch of the record before that offset, even if a trim has removed the record. */
  int before(long offset) {
    Map.Entry<Long, Long> listed = byFirstOffset.lowerEntry(offset);
    long epoch = listed != null ? listed.getValue() : byFirstOffset.getOrDefault(offset, 0L);
    return (int) epoch;
  }

  /**
   * The epoch for batches that are added from that offset on while Kafka is stopped. It drops from
   * the list the epochs that begin later, as Kafka would at its start.
   */
  int endAt(long offset) throws IOException {
    int epoch =
        byFirstOffset.floorEntry(offset) instanceof Map.Entry<Long, Long> listed
            ? listed.getValue().intValue()
            : byFirstOffset.values().stream().findFirst().orElse(0L).intValue();
    byFirstOffset.tailMap(offset, /* inclusive= */ false).clear();
    if (byFirstOffset.isEmpty()) {
      byFirstOffset.put(offset, (long) epoch);
    }
    StringBuilder text = new StringBuilder("0\n" + byFirstOffset.size() + "\n");
    byFirstOffset.forEach((first, each) -> text.append(each + " " + first + "\n"));
    DurableFiles.replace(file, text.toString());
    return epoch;
  }

  boolean isEmpty() {
    return byFirstOffset.isEmpty();
  }

  /**
   * Whether {@link #allow} tells this replica's records from others in a copy that ends in that
   * epoch. Those that are no longer listed were trimmed, and so committed before the first that is.
   */
  boolean canJudgeCopyOf(int epoch) {
    return !byFirstOffset.isEmpty() && epoch >= byFirstOffset.firstEntry().getValue();
  }

  private boolean agree(long offset, int epoch) {
    Map.Entry<Long, Long> listed = byFirstOffset.floorEntry(offset);
    if (listed != null) {
      return listed.getValue() == epoch;
    }
    // A trim shortens the list but not the segment, all of which Kafka reads after a crash.
    return byFirstOffset.isEmpty() || epoch <= byFirstOffset.firstEntry().getValue();
  }

  private void load() throws IOException {
    byFirstOffset.clear();
    if (Files.exists(file)) {
      for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
        Matcher entry = ENTRY.matcher(line);
        if (entry.matches()) {
          byFirstOffset.put(Long.parseLong(entry.group(2)), Long.parseLong(entry.group(1)));
        }
      }
    }
  }
}
