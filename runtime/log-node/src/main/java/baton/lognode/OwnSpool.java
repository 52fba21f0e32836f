package baton.lognode;

import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import baton.engine.cluster.port.SpoolNote.Loss;
import baton.lognode.folder.SpoolFolder;
import baton.server.kafka.NoteRecord;
import baton.server.kafka.SpoolTopic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * One of this node's spools, in this run of its process, and the {@link SpoolNote}s that it writes
 * there. A loss lasts until the peers' spools have made up for it, the operator has accepted it, or
 * a leader has trimmed the spool and so needs nothing earlier. Safe for several threads.
 */
final class OwnSpool {
  /**
   * @param peers the other nodes that have a spool of that log
   */
  record Place(int node, TopicPartition partition, Uuid topicId, Set<Integer> peers) {
    long epochOf(int leaderEpoch) {
      return SpoolTopic.epochOf(topicId, leaderEpoch);
    }
  }

  final Place place;
  final SpoolFolder files;

  /** The peers whose spools this run has yet to copy. */
  final Set<Integer> uncopiedPeers = ConcurrentHashMap.newKeySet();

  /** Those that had yet to judge their own spools when they were last asked. */
  final Set<Integer> undecidedPeers = ConcurrentHashMap.newKeySet();

  /** Where the spool ended when this run began. */
  private final long firstOffset;

  private int runLeaderEpoch;
  private OptionalInt seenLeaderEpoch = OptionalInt.empty();
  private volatile Loss loss;
  private volatile boolean isTrusted;

  /**
   * @param runLeaderEpoch no earlier run has led the spool in it, or in a later one
   * @param found what this start has found that the spool may lack
   * @param isTrusted the operator's word, which accepts every loss
   */
  OwnSpool(Place place, SpoolFolder files, int runLeaderEpoch, Extent found, boolean isTrusted)
      throws IOException {
    this.place = place;
    this.files = files;
    this.runLeaderEpoch = runLeaderEpoch;
    this.isTrusted = isTrusted;
    firstOffset = files.endOffset();
    loss = isTrusted ? Loss.NONE : lossInLastNote();
    if (found != Extent.NONE && !isTrusted) {
      Extent graver = Collections.max(List.of(found, loss.extent()));
      loss = new Loss(graver, place.epochOf(runLeaderEpoch - 1), Set.of());
    }
    if (runLeaderEpoch > 0) {
      uncopiedPeers.addAll(place.peers());
    }
  }

  private Loss lossInLastNote() throws IOException {
    List<Loss> losses = new ArrayList<>(List.of(Loss.NONE));
    SpoolPages own = files::pageFrom;
    own.visitFrom(
        0,
        page ->
            page.stream()
                .filter(Record::hasKey)
                .map(record -> NoteRecord.from(record).note())
                .filter(note -> note.node() == place.node())
                .forEach(note -> losses.add(note.loss())));
    return losses.getLast();
  }

  /** What a peer is told. Its epochs mean nothing. */
  NoteRecord forPeers() {
    return new NoteRecord(new SpoolNote(place.node(), 0, 0, loss), isTrusted);
  }

  boolean hasLoss() {
    return loss.extent() != Extent.NONE;
  }

  boolean lacksCommitsWith(int peer) {
    return loss.affectsCommitsWith(peer);
  }

  /** Whether that peer's spool, or its operator's word, would lessen this one's loss. */
  boolean gainsBy(NoteRecord peers) {
    SpoolNote own = forPeers().note();
    int peer = peers.note().node();
    return hasLoss()
        && (peers.isTrusted() || (lacksCommitsWith(peer) && !own.mayShareALossWith(peers.note())));
  }

  /**
   * Call it once all that peer's records are durable in this spool. Returns whether a note is due.
   */
  synchronized boolean copied(NoteRecord peers) {
    if (!gainsBy(peers)) {
      return false;
    }
    Set<Integer> copiedPeers = new HashSet<>(loss.copiedPeers());
    copiedPeers.add(peers.note().node());
    loss =
        peers.isTrusted() || copiedPeers.containsAll(place.peers())
            ? Loss.NONE
            : new Loss(loss.extent(), loss.lastEpoch(), copiedPeers);
    return true;
  }

  /** While the broker is stopped, and so in the epoch in which the last run was fenced. */
  synchronized void writeNote(SpoolFolder.Appender appender) throws IOException {
    appender.append(noteIn(runLeaderEpoch - 1));
  }

  /** A leader takes it for a seal. */
  synchronized void writeNote(RunningKafka kafka, Partition replica) throws IOException {
    kafka.append(replica, this::noteIn);
  }

  /** Call it often while the broker runs. The run's first epoch needs no note, unless fenced. */
  synchronized void follow(RunningKafka kafka, Partition replica) throws IOException {
    if (replica.localLogOrException().logStartOffset() > firstOffset) {
      loss = Loss.NONE;
      isTrusted = false;
    }
    int leaderEpoch = replica.getLeaderEpoch();
    if (seenLeaderEpoch.isEmpty()) {
      runLeaderEpoch = Math.max(runLeaderEpoch, leaderEpoch);
    }
    if (!seenLeaderEpoch.equals(OptionalInt.of(leaderEpoch))
        && (leaderEpoch != runLeaderEpoch || !replica.isLeader())) {
      writeNote(kafka, replica);
    }
    seenLeaderEpoch = OptionalInt.of(leaderEpoch);
  }

  private SimpleRecord[] noteIn(int leaderEpoch) {
    SpoolNote note =
        new SpoolNote(
            place.node(), place.epochOf(leaderEpoch), place.epochOf(runLeaderEpoch), loss);
    return new SimpleRecord[] {new NoteRecord(note, isTrusted).toRecord()};
  }
}
