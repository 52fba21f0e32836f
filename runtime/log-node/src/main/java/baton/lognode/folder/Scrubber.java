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
import java.util.TreeSet;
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
  private final CommittedOffsets committed;

  public Scrubber(KafkaFolder folder) {
    this.folder = folder;
    committed = new CommittedOffsets(folder);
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
    for (Path replica : folder.replicas()) {
      Path epochs = LeaderEpochs.fileOf(replica);
      // Kafka would list only the epochs of the files that it reads, and the rest would look bad.
      if (epochs.toFile().length() == 0 && new ReplicaFolder(replica).hasRecords()) {
        distrust(epochs + " is missing");
        folder.salvage().discardCheckpoint(epochs);
      }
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

  /**
   * Before Kafka starts: cuts off what is damaged, so that it is copied from the other nodes. It
   * leaves the replicas that have records behind their damage, and returns those for {@link
   * #repair}.
   */
  public Set<Path> repairAllButGaps() throws Exception {
    boolean wasTrusted = folder.trustedBrokerEpoch().isPresent();
    Set<Path> replicas = committed.byEitherNote().keySet();
    Map<Segment, Future<Segment.Verdict>> verdicts = checkAtOnce(replicas);
    Set<Path> gapped = new TreeSet<>();
    for (Path replica : replicas) {
      Finding finding = findDamage(replica, verdicts);
      if (finding.isGap()) {
        distrust(finding.describe());
        gapped.add(replica);
      } else {
        cutOff(replica, finding);
      }
    }
    // Kafka will now read older segments too, and would delete whatever follows damage there.
    return wasTrusted && folder.trustedBrokerEpoch().isEmpty() ? repairAllButGaps() : gapped;
  }

  /** Mends the replica's gaps from the donors, and cuts it off at the first that none can fill. */
  public void repair(Path replica, List<Mender.Donor> donors) throws Exception {
    Mender mender = new Mender(folder, replica, donors);
    Finding finding = findDamage(replica, checkAtOnce(Set.of(replica)));
    while (finding.isGap() && mender.mend(finding.rest().getFirst(), finding.limitOffset())) {
      LOG.warn("{}; it has been mended from another log node", finding.describe());
      finding = findDamage(replica, checkAtOnce(Set.of(replica)));
    }
    cutOff(replica, finding);
  }

  /**
   * @param rest the first bad segment and all that follow, or none
   * @param verdict on the first of those, or else on the last segment
   */
  private record Finding(List<Segment> rest, Segment.Verdict verdict) {
    boolean isGap() throws IOException {
      return !rest.isEmpty() && rest.getLast().heldOffset() > verdict.endOffset() + 1;
    }

    long limitOffset() {
      return rest.size() > 1 ? rest.get(1).baseOffset() : Long.MAX_VALUE;
    }

    String describe() {
      return rest.getFirst().file() + " is damaged at offset " + verdict.endOffset();
    }
  }

  private static Finding findDamage(Path replica, Map<Segment, Future<Segment.Verdict>> verdicts)
      throws Exception {
    List<Segment> segments = KafkaFolder.segmentsOf(replica);
    Segment.Verdict verdict = new Segment.Verdict(0, 0, false);
    for (int index = 0; index < segments.size(); index++) {
      if (verdicts.containsKey(segments.get(index))) {
        verdict = verdictOf(verdicts.get(segments.get(index)));
        if (isBad(segments, index, verdict)) {
          return new Finding(segments.subList(index, segments.size()), verdict);
        }
      }
    }
    return new Finding(List.of(), verdict);
  }

  private void cutOff(Path replica, Finding finding) throws Exception {
    long endOffset = finding.verdict().endOffset();
    long notedOffset = committed.byEitherNote().getOrDefault(replica, 0L);
    if (!finding.rest().isEmpty()) {
      distrust(finding.describe());
      Segment last = finding.rest().getLast();
      long heldOffset = Math.max(notedOffset, last.heldOffset());
      // Kafka's note has no checksum, so it is not believed beyond the end of the records.
      long likelyOffset = Math.min(notedOffset, last.mostOffset());
      folder.rememberCut(
          replica, endOffset, committed.sure(replica).orElse(likelyOffset), heldOffset);
      folder.salvage().cutOff(finding.rest(), finding.verdict().goodBytes());
    } else if (endOffset < notedOffset) {
      distrust(replica + " has lost records before offset " + notedOffset);
      // Kafka's note has no checksum, so by itself it is no reason to refuse.
      folder.rememberCut(replica, endOffset, committed.sure(replica).orElse(0L), notedOffset);
    }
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
