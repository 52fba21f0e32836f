package baton.lognode.folder;

import baton.server.kafka.status.RaftPosition;
import baton.server.net.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import org.apache.kafka.common.message.VotersRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.metadata.properties.MetaProperties;
import org.apache.kafka.metadata.properties.PropertiesUtils;
import org.apache.kafka.raft.DynamicVoters;

/**
 * Makes a stopped node the only voter among the controllers. A vote belongs to a disk, so once most
 * disks are lost, Kafka can neither elect a controller nor let the new disks in.
 */
public final class SoleVoter {
  private static final int RECORD_BYTES = 1 << 12;

  private SoleVoter() {}

  /**
   * Kafka goes by the last set of voters in the controller's log, committed or not.
   *
   * @param heardEpoch the latest that another node knows of. It would follow no second leader of
   *     that, nor one of an earlier epoch.
   */
  public static void appoint(
      KafkaFolder folder, String listener, Address controller, int heardEpoch) throws IOException {
    MetaProperties identity =
        new MetaProperties.Builder(
                PropertiesUtils.readPropertiesFile(folder.identityFile().toString()))
            .build();
    String voter =
        identity.nodeId().orElseThrow()
            + "@"
            + controller
            + ":"
            + identity.directoryId().orElseThrow();
    VotersRecord voters = DynamicVoters.parse(voter).toVoterSet(listener).toVotersRecord((short) 0);
    Segment last = KafkaFolder.segmentsOf(folder.controllerLog()).getLast();
    Segment.Verdict verdict = last.check();
    RaftPosition end = folder.position();
    if (verdict.endOffset() != end.endOffset()) {
      throw new IOException(last.file() + " does not end where the controller's log does.");
    }
    // If it stood in its last epoch and lost, Kafka would stand again, and be a second leader of
    // it.
    folder.abstainThrough(
        Math.max(heardEpoch, Math.max(folder.election().epoch(), end.epoch())) + 1);
    ByteBuffer batch =
        MemoryRecords.withVotersRecord(
                end.endOffset(),
                System.currentTimeMillis(),
                end.epoch(),
                ByteBuffer.allocate(RECORD_BYTES),
                voters)
            .buffer();
    try (FileChannel channel = FileChannel.open(last.file(), StandardOpenOption.WRITE)) {
      channel.truncate(verdict.goodBytes()).position(verdict.goodBytes());
      while (batch.hasRemaining()) {
        channel.write(batch);
      }
      channel.force(true);
    }
  }
}
