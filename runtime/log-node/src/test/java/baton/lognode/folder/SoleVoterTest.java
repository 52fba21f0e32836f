package baton.lognode.folder;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.net.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoleVoterTest {
  private static final String DIRECTORY = "AAC6cCTK80EAAAAAAAAAAg";

  @TempDir Path root;

  /** Kafka would stand again in the epoch that it lost, and now be its second leader. */
  @Test
  void aNodeThatLostTheLastElectionLeavesThatEpoch() throws IOException {
    KafkaFolder folder = new KafkaFolder(root);
    Files.writeString(
        folder.identityFile(),
        "cluster.id=AAC6cCTK80EAAAAAAAAAAQ\ndirectory.id="
            + DIRECTORY
            + "\nnode.id=0\nversion=1\n");
    ByteBuffer batch =
        MemoryRecords.withRecords(0L, Compression.NONE, 4, new SimpleRecord(1, new byte[9]))
            .buffer();
    Files.write(
        Files.createDirectory(folder.controllerLog()).resolve("%020d.log".formatted(0)),
        Arrays.copyOf(batch.array(), batch.limit()));
    Files.writeString(
        folder.electionFile(),
        """
        {"leaderId":1,"leaderEpoch":4,"votedId":0,"votedDirectoryId":"%s","data_version":1}"""
            .formatted(DIRECTORY));

    SoleVoter.appoint(folder, "CONTROLLER", Address.loopback(9001), 0);

    assertThat(folder.election().epoch()).isGreaterThan(4);
  }
}
