package baton.lognode;

import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import baton.lognode.folder.SpoolFolder;
import baton.server.kafka.NoteRecords;
import baton.server.kafka.SpoolTopic;
import java.io.IOException;
import java.util.OptionalInt;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** One of this node's spools, in this run of its process. It writes the {@link SpoolNote}s. */
final class OwnSpool {
  record Place(int node, TopicPartition partition, Uuid topicId) {
    long epochOf(int leaderEpoch) {
      return SpoolTopic.epochOf(topicId, leaderEpoch);
    }
  }

  final Place place;

  private int runLeaderEpoch;
  private OptionalInt seenLeaderEpoch = OptionalInt.empty();

  /**
   * @param runLeaderEpoch no earlier run has led the spool in it, or in a later one
   */
  OwnSpool(Place place, int runLeaderEpoch) {
    this.place = place;
    this.runLeaderEpoch = runLeaderEpoch;
  }

  /**
   * While the broker is stopped, and so in the epoch in which the last run was fenced. The note is
   * written twice, since damage to a spool's last record counts for less than any other.
   */
  void noteStart(SpoolFolder.Appender appender, Extent lost, boolean isTrusted) throws IOException {
    SimpleRecord[] note = noteIn(runLeaderEpoch - 1, lost, isTrusted);
    appender.append(note);
    appender.append(note);
  }

  /** A leader takes it for a seal. */
  void note(RunningKafka kafka, Partition replica, Extent lost) throws IOException {
    kafka.append(replica, epoch -> noteIn(epoch, lost, false));
  }

  /** Call it often while the broker runs. The run's first epoch needs no note, unless fenced. */
  void follow(RunningKafka kafka, Partition replica) throws IOException {
    int leaderEpoch = replica.getLeaderEpoch();
    if (seenLeaderEpoch.isEmpty()) {
      runLeaderEpoch = Math.max(runLeaderEpoch, leaderEpoch);
    }
    if (!seenLeaderEpoch.equals(OptionalInt.of(leaderEpoch))
        && (leaderEpoch != runLeaderEpoch || !replica.isLeader())) {
      note(kafka, replica, Extent.NONE);
    }
    seenLeaderEpoch = OptionalInt.of(leaderEpoch);
  }

  private SimpleRecord[] noteIn(int leaderEpoch, Extent lost, boolean isTrusted) {
    long epoch = place.epochOf(leaderEpoch);
    SpoolNote note =
        new SpoolNote(place.node(), epoch, place.epochOf(runLeaderEpoch), lost, isTrusted);
    return new SimpleRecord[] {NoteRecords.of(note)};
  }
}
