package baton.lognode.folder;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.VotersRecord;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The disks that have a vote, by the last list of them in a stopped node's controller log. */
record Voters(KafkaFolder folder) {
  /** The {@code directory.id} with which that node votes. */
  Optional<String> directoryOf(int node) throws IOException {
    List<Path> newestFirst =
        new ArrayList<>(KafkaFolder.newestFirst(folder.controllerLog(), ".log"));
    newestFirst.addAll(folder.controllerSnapshots());
    for (Path file : newestFirst) {
      Optional<VotersRecord> list = lastIn(file);
      if (list.isPresent()) {
        return list.get().voters().stream()
            .filter(voter -> voter.voterId() == node)
            .map(voter -> voter.voterDirectoryId().toString())
            .findAny();
      }
    }
    return Optional.empty();
  }

  private static Optional<VotersRecord> lastIn(Path file) throws IOException {
    VotersRecord last = null;
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      for (RecordBatch batch : MemoryRecords.readableRecords(bytes).batches()) {
        if (batch.isControlBatch()) {
          batch.ensureValid();
          for (var record : batch) {
            if (ControlRecordType.parse(record.key()) == ControlRecordType.KRAFT_VOTERS) {
              last = ControlRecordUtils.deserializeVotersRecord(record);
            }
          }
        }
      }
    } catch (KafkaException damaged) {
      // The file will be cut there.
    }
    return Optional.ofNullable(last);
  }
}
