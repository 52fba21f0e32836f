package baton.lognode.folder;

import baton.server.kafka.status.Holdings.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Keeps a checksummed copy of each replica's log start offset, below which Kafka deletes records.
 * Kafka's own file has no checksum, so one wrong digit there would delete records on this node, and
 * on the others as soon as this one leads.
 */
public final class LogStartOffsets {
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(200);
  private static final int POLLS_BETWEEN_COPIES = 25;

  private final OffsetFile kafkas;
  private final OffsetFile ours;

  public LogStartOffsets(KafkaFolder folder) {
    kafkas = new OffsetFile(folder.resolve("log-start-offset-checkpoint"));
    ours = new OffsetFile(folder.resolve("baton-trims"));
  }

  /** Before Kafka starts. An offset that is too low only keeps records until the next trim. */
  public void lowerToOurCopy() throws IOException {
    Map<String, Long> sure = ours.readSealed();
    Map<String, Long> offsets = kafkas.read();
    offsets.replaceAll((replica, offset) -> Math.min(offset, sure.getOrDefault(replica, 0L)));
    if (!offsets.equals(kafkas.read())) {
      kafkas.write(offsets);
    }
  }

  /** Our copy, by the name of each replica's folder. */
  Map<String, Long> read() throws IOException {
    return ours.readSealed();
  }

  /**
   * While Kafka runs, from its memory. Returns only by failing. When Kafka gives up a file, the
   * copy is made before the file is deleted, so that a start can tell a trim from a loss.
   */
  public void keepCopying(Supplier<Map<String, Replica>> replicas)
      throws IOException, InterruptedException {
    Map<String, Long> copied = new TreeMap<>();
    for (long polls = 0; ; polls++, Thread.sleep(BETWEEN_POLLS)) {
      Map<String, Replica> now = replicas.get();
      if (polls % POLLS_BETWEEN_COPIES == 0
          || now.keySet().stream()
              .anyMatch(name -> now.get(name).firstOffset() > copied.getOrDefault(name, 0L))) {
        copied.clear();
        now.forEach((name, replica) -> copied.put(name, replica.trimmedOffset()));
        copy(copied);
      }
    }
  }

  /** A starting broker opens its replicas one by one, so those that it leaves out keep theirs. */
  void copy(Map<String, Long> startOffsets) throws IOException {
    ours.updateSealed(startOffsets);
  }
}
