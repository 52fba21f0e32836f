package baton.lognode.folder;

import baton.lognode.RejoinCheck;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for damage in this node's replicas. Kafka does not: it serves a bad record for ever, and at
 * its start it cuts the log off there and lets the node lead with what is left.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int READER_COUNT = 8;
  private static final long PASS_BYTES_PER_MILLI = 32_000;
  private static final Duration BETWEEN_PASSES = Duration.ofSeconds(5);

  private final KafkaFolder folder;

  public Scrubber(KafkaFolder folder) {
    this.folder = folder;
  }

  /**
   * Repairs the checkpoints and the controller's log. Call it before the node reports its status to
   * the others, so that it claims no more than Kafka will find. A controller's log that is cut
   * short is just an old one, which {@link RejoinCheck} deals with.
   */
  public void repairSmallParts() throws Exception {
    for (Path checkpoint : new MetadataFileChecks(folder).damagedCheckpoints()) {
      distrust(checkpoint + " is damaged");
      folder.salvage().discardCheckpoint(checkpoint);
    }
    List<Segment> segments = KafkaFolder.segmentsOf(folder.controllerLog());
    for (int index = 0; index < segments.size(); index++) {
      Segment.Verdict verdict = segments.get(index).check();
      if (isBad(segments, index, verdict)) {
        LOG.error(
            "{} is damaged at offset {}; this node will catch up before it votes",
            segments.get(index).file(),
            verdict.endOffset());
        folder.salvage().cutOff(segments.subList(index, segments.size()), verdict.goodBytes());
        break;
      }
    }
  }

  /** Before Kafka starts: cuts off what is damaged, so that it is copied from the other nodes. */
  public void repair() throws Exception {
    Map<Path, Long> replicas = folder.replicasWithCommittedOffsets();
    Map<Segment, Future<Segment.Verdict>> verdicts = checkAtOnce(replicas.keySet());
    for (Map.Entry<Path, Long> replica : replicas.entrySet()) {
      List<Segment> segments = KafkaFolder.segmentsOf(replica.getKey());
      long endOffset = -1;
      for (int index = 0; index < segments.size(); index++) {
        Segment segment = segments.get(index);
        if (!verdicts.containsKey(segment)) {
          continue;
        }
        Segment.Verdict verdict = verdictOf(verdicts.get(segment));
        endOffset = verdict.endOffset();
        if (isBad(segments, index, verdict)) {
          distrust(segment.file() + " is damaged at offset " + endOffset);
          long heldOffset = Math.max(replica.getValue(), segments.getLast().heldOffset());
          folder.rememberCut(replica.getKey(), replica.getValue(), heldOffset);
          folder.salvage().cutOff(segments.subList(index, segments.size()), verdict.goodBytes());
          endOffset = Long.MAX_VALUE;
          break;
        }
      }
      if (Math.max(0, endOffset) < replica.getValue()) {
        distrust(replica.getKey() + " has lost records before offset " + replica.getValue());
        // The note has no checksum, so by itself it is no reason to refuse.
        folder.rememberCut(replica.getKey(), 0, replica.getValue());
      }
    }
    folder.clearSuspicion();
  }

  /** After a power loss none of this is cached, and a disk is quicker with many reads in flight. */
  private Map<Segment, Future<Segment.Verdict>> checkAtOnce(Set<Path> replicas) throws IOException {
    Map<Segment, Future<Segment.Verdict>> verdicts = new HashMap<>();
    try (ExecutorService readers = Executors.newFixedThreadPool(READER_COUNT)) {
      for (Path replica : replicas) {
        List<Segment> segments = KafkaFolder.segmentsOf(replica);
        boolean mayHaveGap = new ReplicaFolder(replica).hasIndexWithoutRecords();
        for (int index = 0; index < segments.size(); index++) {
          Segment segment = segments.get(index);
          if (mayHaveGap || folder.needsCheck(segment, segments.size() - 1 - index)) {
            verdicts.put(segment, readers.submit(segment::check));
          }
        }
      }
    }
    return verdicts;
  }

  private static Segment.Verdict verdictOf(Future<Segment.Verdict> check) throws Exception {
    try {
      return check.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof IOException unreadable ? unreadable : failure;
    }
  }

  /**
   * While Kafka runs: reads everything slowly, again and again, and returns a damaged file.
   *
   * @param logs the broker's replicas, to compare the files with what it believes of them
   */
  public Path pass(Supplier<Set<UnifiedLog>> logs) throws IOException, InterruptedException {
    for (; ; Thread.sleep(BETWEEN_PASSES)) {
      OpenSegments open = new OpenSegments(logs);
      Optional<Path> damaged = open.cutShort();
      if (damaged.isEmpty()) {
        damaged = firstDamaged(open);
      }
      if (damaged.isPresent()) {
        folder.raiseSuspicion();
        return damaged.get();
      }
    }
  }

  private Optional<Path> firstDamaged(OpenSegments open) throws IOException, InterruptedException {
    for (Path log : folder.logs()) {
      for (Segment segment : KafkaFolder.segmentsOf(log)) {
        if (looksDamaged(segment) && stillLooksDamaged(segment)) {
          return Optional.of(segment.file());
        }
        if (open.hasDamagedIndex(segment)) {
          Files.deleteIfExists(segment.index()); // The next start makes it from the records.
          return Optional.of(segment.index());
        }
      }
    }
    return Optional.empty();
  }

  /** Kafka may have been cutting the file back and writing it again during the first look. */
  private static boolean stillLooksDamaged(Segment segment)
      throws IOException, InterruptedException {
    Thread.sleep(OpenSegments.BEFORE_SECOND_LOOK);
    return looksDamaged(segment);
  }

  private static boolean looksDamaged(Segment segment) throws IOException, InterruptedException {
    try {
      Thread.sleep(Files.size(segment.file()) / PASS_BYTES_PER_MILLI);
      // Listed before the check: a segment that has a successor no longer grows.
      List<Segment> segments = KafkaFolder.segmentsOf(segment.file().getParent());
      Segment.Verdict verdict = segment.check();
      int index = segments.indexOf(segment);
      return index >= 0 && isBad(segments, index, verdict);
    } catch (NoSuchFileException | EOFException trimmed) {
      return false;
    }
  }

  private static boolean isBad(List<Segment> segments, int index, Segment.Verdict verdict) {
    return verdict.damaged()
        || (index + 1 < segments.size()
            && segments.get(index + 1).baseOffset() != verdict.endOffset());
  }

  private void distrust(String why) throws Exception {
    LOG.error("{}; this node will catch up from the others before it leads", why);
    folder.distrustBroker();
  }
}
