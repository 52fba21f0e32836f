package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Mender;
import baton.server.kafka.status.BatchRequest;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.kafka.status.StreamId;
import baton.server.net.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DonorsTest {
  private static final StreamId STREAM = new StreamId("wikvLFoMRRObpWh0UtaApA", 3);
  private static final NodeStatus STATUS =
      new NodeStatus(
          "cluster",
          RaftPosition.NONE,
          Election.NONE,
          false,
          true,
          false,
          LogNodeHealth.ABSENT,
          new Holdings(Map.of(STREAM, new Replica(0, 0, 5, 1)), Set.of()));

  private final int firstPort = LogNodes.freePorts(2 * LogNodePorts.COUNT);
  private final List<Address> addresses =
      IntStream.range(0, 2)
          .mapToObj(node -> Address.loopback(firstPort + node * LogNodePorts.COUNT))
          .toList();

  @TempDir Path root;
  byte[] batch;

  @BeforeEach
  void writeReplica() throws IOException {
    Path replica = Files.createDirectory(root.resolve("baton-3"));
    Files.writeString(
        replica.resolve("partition.metadata"), "version: 0\ntopic_id: " + STREAM.topicId());
    ByteBuffer bytes =
        MemoryRecords.withRecords(0L, Compression.NONE, 5, new SimpleRecord(1, new byte[9]))
            .buffer();
    batch = Arrays.copyOf(bytes.array(), bytes.limit());
    Files.write(replica.resolve("%020d.log".formatted(0)), batch);
  }

  @Test
  void aNodeGivesItsRecordsThoughKafkaDoesNotRun() throws Exception {
    Donors giver = donors(1, new Properties());
    StatusServer.serve(
        LogNodePorts.status(addresses.get(1)),
        Optional.empty(),
        () -> STATUS,
        request -> giver.answer((BatchRequest) request));
    var donor = donors(0, new Properties()).of(STREAM, List.of(STATUS, STATUS)).getFirst();
    assertThat(firstBatches(donor)).isEqualTo(batch);
    assertThat(giver.answer(new BatchRequest(STREAM, 1))).isEmpty();
    assertThat(giver.answer(new BatchRequest(new StreamId("other", 3), 0))).isEmpty();
  }

  private static byte[] firstBatches(Mender.Donor donor) throws IOException {
    while (true) {
      try {
        return donor.batches().from(0);
      } catch (Donors.Unreachable late) {
        // The test's timeout ends this.
      }
    }
  }

  private Donors donors(int self, Properties overrides) throws IOException {
    LogNodeSettings settings = new LogNodeSettings(addresses, self, root, overrides);
    return new Donors(new Peers(settings, Optional.empty(), () -> STATUS), new KafkaFolder(root));
  }
}
