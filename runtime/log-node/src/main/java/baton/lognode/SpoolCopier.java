package baton.lognode;

import baton.engine.cluster.port.Spool;
import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import baton.engine.cluster.port.SpoolNote.Loss;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.SpoolFolder;
import baton.server.kafka.NoteRecord;
import baton.server.kafka.status.SpoolRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import kafka.cluster.Partition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At each start, adds to this node's spools every record that only its peers' have. The last
 * commits may be on two spools alone, for as long as no worker leads, and this disk may have been
 * one of the two. So a node that is in sync again has made up for whatever its disk has lost, and
 * disks can be replaced one after another.
 *
 * <p>The broker starts only once that is done for every peer that is up. The spool of one that is
 * down is copied when it comes back. Each page begins with a note of what the peer itself may have
 * lost, since a copy makes up for nothing if both have lost the same commits.
 */
final class SpoolCopier {
  static final int POLL_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLLS_BETWEEN_REMINDERS = 100;

  /** The note of a node that has yet to judge its spool, or has none of that log. */
  private static final NoteRecord UNDECIDED =
      new NoteRecord(new SpoolNote(-1, 0, 0, new Loss(Extent.ANY_RECORD, 0, Set.of())), false);

  private interface Sink {
    void append(SimpleRecord[] records) throws IOException;
  }

  private final Peers peers;
  private final KafkaFolder folder;
  private final OwnSpools spools;
  private final Set<Integer> peersWarnedOf = new HashSet<>();

  SpoolCopier(Peers peers, KafkaFolder folder, OwnSpools spools) {
    this.peers = peers;
    this.folder = folder;
    this.spools = spools;
  }

  /**
   * Call it just before the broker starts.
   *
   * @param heard the peers that were up a moment ago, even if Kafka does not say so yet
   * @param admittedNanos a time at which this node's last process had ended
   */
  void copyBeforeTheBroker(RunningKafka kafka, List<Integer> heard, long admittedNanos)
      throws IOException, InterruptedException {
    if (spools.all().isEmpty()) {
      return;
    }
    // This stands in for the seal, which a peer of 0.4.0 does not write.
    TimeUnit.NANOSECONDS.sleep(
        admittedNanos + TimeUnit.MILLISECONDS.toNanos(Spool.COMMIT_MILLIS) - System.nanoTime());
    for (int polls = 1; polls == 1 || isBehind(kafka); polls++) {
      for (OwnSpool spool : spools.all()) {
        for (int peer : spool.place.peers()) {
          if (heard.contains(peer) || LeaderElector.activeBrokers(kafka.image()).contains(peer)) {
            copyToFiles(spool, peer);
          }
        }
      }
      if (polls % POLLS_BETWEEN_REMINDERS == 0) {
        LOG.warn(
            "Waiting for the spools of log nodes {}, which may hold the last commits",
            awaitedPeers());
      }
      Thread.sleep(isBehind(kafka) ? POLL_MILLIS : 0);
    }
  }

  private void copyToFiles(OwnSpool spool, int peer) throws IOException {
    try (var files = spool.files.openForAppends(spool.place.topicId().toString())) {
      if (copyIfDue(spool, peer, files::append)) {
        spool.writeNote(files);
      }
    }
  }

  /** Call it often while the broker runs. A leader takes such an append for a seal. */
  void copyFromThoseThatAreBack(RunningKafka kafka) throws IOException {
    for (OwnSpool spool : spools.all()) {
      if (kafka.spool(spool.place.partition()).orElse(null) instanceof Partition replica) {
        for (int peer : spool.place.peers()) {
          if (copyIfDue(spool, peer, records -> kafka.append(replica, _ -> records))) {
            spool.writeNote(kafka, replica);
          }
        }
      }
    }
  }

  /** Whether a peer counts as up, whose spool has not been copied. */
  boolean isBehind(RunningKafka kafka) {
    return !Collections.disjoint(awaitedPeers(), LeaderElector.activeBrokers(kafka.image()));
  }

  private Set<Integer> awaitedPeers() {
    Set<Integer> awaited = new HashSet<>();
    for (OwnSpool spool : spools.all()) {
      awaited.addAll(spool.uncopiedPeers);
      spool.undecidedPeers.stream().filter(spool::lacksCommitsWith).forEach(awaited::add);
    }
    return awaited;
  }

  /** Without what the running broker has trimmed, which the files tell only seconds later. */
  byte[] answer(SpoolRequest request, Optional<RunningKafka> kafka) throws IOException {
    if (request.offset() == 0 && kafka.isPresent()) {
      seal(request.topic(), kafka.get());
    }
    // The note comes first, so that it claims no record which the page lacks.
    NoteRecord note = spools.ofTopic(request.topic()).map(OwnSpool::forPeers).orElse(UNDECIDED);
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    page.write(
        Utils.toArray(MemoryRecords.withRecords(Compression.NONE, note.toRecord()).buffer()));
    if (SpoolFolder.find(folder, request.topic()).orElse(null) instanceof SpoolFolder spool) {
      long trimmedOffset =
          kafka
              .map(running -> running.replicasByName().get(spool.name()))
              .map(replica -> replica.trimmedOffset())
              .orElse(0L);
      page.write(spool.pageFrom(Math.max(request.offset(), trimmedOffset)));
    }
    return page.toByteArray();
  }

  /**
   * The peer's last run may have acknowledged a record that has yet to arrive here. Once its copy
   * has begun, such a record must commit nothing, since it would then be on this spool alone.
   */
  private void seal(String topic, RunningKafka kafka) throws IOException {
    if (spools.ofTopic(topic).orElse(null) instanceof OwnSpool spool
        && kafka.spool(spool.place.partition()).orElse(null) instanceof Partition replica) {
      spool.writeNote(kafka, replica);
    }
  }

  /**
   * Returns whether that has lessened the spool's loss.
   *
   * @param sink makes the records durable
   */
  private boolean copyIfDue(OwnSpool spool, int peer, Sink sink) throws IOException {
    boolean isUncopied = spool.uncopiedPeers.contains(peer);
    if ((!isUncopied && !spool.hasLoss()) || peers.ask(peer, Peers.PATIENT_MILLIS).isEmpty()) {
      return false;
    }
    String topic = spool.place.partition().topic();
    SpoolPages pages =
        offset -> new Donors(peers, folder).ask(peer, new SpoolRequest(topic, offset));
    try {
      if (!isUncopied && !wouldGain(spool, peer, read(peer, pages, Long.MAX_VALUE, _ -> {}))) {
        return false;
      }
      NoteRecord note = copy(spool, peer, pages, sink);
      boolean hasGained = wouldGain(spool, peer, note) && spool.copied(note);
      spool.uncopiedPeers.remove(peer);
      spool.undecidedPeers.removeIf(each -> each == peer && hasGained);
      return hasGained;
    } catch (Donors.Unreachable failure) {
      LOG.debug("Will ask again: {}", failure.getMessage());
      return false;
    }
  }

  private boolean wouldGain(OwnSpool spool, int peer, NoteRecord note) {
    if (note.note().node() != peer) {
      spool.undecidedPeers.add(peer);
      return false;
    } else if (spool.gainsBy(note)) {
      return true;
    }
    spool.undecidedPeers.remove(peer);
    if (spool.lacksCommitsWith(peer) && peersWarnedOf.add(peer)) {
      LOG.warn(
          "This node's spool and that of log node {} may both have lost the last commits. If the"
              + " workers say so too, none leads. Bring back one of those disks, or to go on"
              + " without them, restart this node after `baton trust-disk`.",
          peer);
    }
    return false;
  }

  /** Offsets differ from spool to spool, so a record is known by its contents. */
  private static NoteRecord copy(OwnSpool spool, int peer, SpoolPages pages, Sink sink)
      throws IOException {
    Set<ByteBuffer> held = new HashSet<>();
    SpoolPages own = spool.files::pageFrom;
    own.visitFrom(0, page -> addNew(page, held));
    return read(
        peer,
        pages,
        0,
        page -> {
          SimpleRecord[] fresh = addNew(page, held);
          if (fresh.length > 0) {
            sink.append(fresh);
          }
        });
  }

  /**
   * Returns the note that began the pages. A node of 0.4.0 gives none, and knows of no loss. If
   * they differ, the peer has changed meanwhile, and none holds for all pages.
   */
  private static NoteRecord read(
      int peer, SpoolPages pages, long offset, SpoolPages.Visitor visitor) throws IOException {
    List<NoteRecord> notes = new ArrayList<>();
    pages.visitFrom(
        offset,
        page -> {
          notes.add(
              page.isEmpty() || !page.getFirst().hasKey()
                  ? new NoteRecord(new SpoolNote(peer, 0, 0, Loss.NONE), false)
                  : NoteRecord.from(page.getFirst()));
          visitor.visit(page);
        });
    return Set.copyOf(notes).size() == 1 ? notes.getFirst() : UNDECIDED;
  }

  /** Adds the records' hashes to the set, and returns those that were not in it. Notes stay out. */
  private static SimpleRecord[] addNew(List<Record> page, Set<ByteBuffer> held) {
    List<SimpleRecord> fresh = new ArrayList<>();
    for (Record record : page) {
      if (!record.hasKey() && record.hasValue() && held.add(hashOf(record.value()))) {
        fresh.add(new SimpleRecord(record));
      }
    }
    return fresh.toArray(SimpleRecord[]::new);
  }

  private static ByteBuffer hashOf(ByteBuffer value) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(value);
      return ByteBuffer.wrap(digest.digest());
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
