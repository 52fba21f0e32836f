package baton.lognode.folder;

import baton.server.kafka.status.RaftPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * How far each replica was committed a moment before the node stopped. Kafka's own note has no
 * checksum, so it cannot tell a file that was cut short from a wrong digit. This keeps one that
 * has, and another for the controller's log, of which Kafka keeps none.
 */
public final class CommittedOffsets {
  private static final Duration BETWEEN_COPIES = Duration.ofMillis(250);
  private static final String EPOCH = "epoch-";

  private final KafkaFolder folder;
  private final OffsetFile kafkas;
  private final OffsetFile ours;
  private final OffsetFile controllers;

  public CommittedOffsets(KafkaFolder folder) {
    this.folder = folder;
    kafkas = new OffsetFile(folder.resolve("replication-offset-checkpoint"));
    ours = new OffsetFile(folder.resolve("baton-committed"));
    controllers = new OffsetFile(folder.resolve("baton-controller-committed"));
  }

  /** {@link RaftPosition#NONE} if the note is missing or damaged. */
  RaftPosition ofController() throws IOException {
    return controllers.readSealed().entrySet().stream()
        .map(
            note ->
                new RaftPosition(
                    Integer.parseInt(note.getKey().substring(EPOCH.length())), note.getValue()))
        .findFirst()
        .orElse(RaftPosition.NONE);
  }

  /**
   * Notes that position only if its epoch is still the latest. A record that a later leader has
   * committed may rightly be missing from the log of a leader in between.
   */
  public void noteController(RaftPosition committed) throws IOException {
    if (committed.epoch() == folder.election().epoch() && !committed.equals(ofController())) {
      controllers.writeSealed(Map.of(EPOCH + committed.epoch(), committed.endOffset()));
    }
  }

  /** Each replica, even a missing one, with the higher of the two notes. */
  public Map<Path, Long> byEitherNote() throws IOException {
    Map<Path, Long> offsets = new TreeMap<>();
    folder.replicas().forEach(replica -> offsets.put(replica, 0L));
    for (Map<String, Long> note : List.of(kafkas.read(), ours.readSealed())) {
      note.forEach((replica, offset) -> offsets.merge(folder.resolve(replica), offset, Math::max));
    }
    return offsets;
  }

  boolean exist() {
    return Files.exists(ours.file());
  }

  void create() throws IOException {
    ours.writeSealed(Map.of());
  }

  /** Empty if our note is damaged, or the folder is one of 0.2.0. */
  Optional<Long> sure(Path replica) throws IOException {
    return Optional.ofNullable(ours.readSealed().get(replica.getFileName().toString()));
  }

  /**
   * Call it once a cut has taken over what the notes say. Otherwise each start would find the same
   * loss again, even after the operator has accepted it.
   */
  void lowerTo(Path replica, long endOffset) throws IOException {
    String name = replica.getFileName().toString();
    Map<String, Long> offsets = kafkas.read();
    if (offsets.getOrDefault(name, 0L) > endOffset) {
      offsets.put(name, endOffset);
      kafkas.write(offsets);
    }
    if (sure(replica).orElse(0L) > endOffset) {
      copy(Map.of(name, endOffset));
    }
  }

  /** While the broker serves, from its memory. Returns only by failing. */
  public void keepCopying(Supplier<Map<String, Long>> offsets)
      throws IOException, InterruptedException {
    for (; ; Thread.sleep(BETWEEN_COPIES)) {
      copy(offsets.get());
    }
  }

  void copy(Map<String, Long> offsets) throws IOException {
    ours.updateSealed(offsets);
  }
}
