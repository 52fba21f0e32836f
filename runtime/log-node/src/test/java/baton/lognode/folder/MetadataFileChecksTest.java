package baton.lognode.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.LeaderChangeMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.raft.DynamicVoters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataFileChecksTest {
  private static final String TOPIC_ID = "version: 0\ntopic_id: wikvLFoMRRObpWh0UtaApA";
  private static final String STARTS = "log-start-offset-checkpoint";
  private static final Map<String, String> FILES =
      Map.of(
          "meta.properties",
          "cluster.id=AAC6cCTK80EAAAAAAAAAAQ\ndirectory.id=AAC6cCTK80EAAAAAAAAAAg\nnode.id=0\nversion=1\n",
          "__cluster_metadata-0/quorum-state",
          "{\"leaderId\":2,\"leaderEpoch\":10,\"votedId\":-1,\"votedDirectoryId\":\"AAAAAAAAAAAAAAAAAAAAAA\",\"data_version\":1}",
          "baton-0/partition.metadata",
          TOPIC_ID,
          "baton-1/partition.metadata",
          TOPIC_ID,
          "baton-1/leader-epoch-checkpoint",
          "0\n2\n0 0\n3 16\n",
          "baton-1/00000000000000000000.log",
          "records",
          "cleaner-offset-checkpoint",
          "",
          "replication-offset-checkpoint",
          "0\n1\nbaton 1 5024\n",
          STARTS,
          "0\n2\nbaton 0 4351\nbaton 1 4899\n");

  @TempDir Path root;
  KafkaFolder folder;
  MetadataFileChecks files;

  @BeforeEach
  void create() throws IOException {
    folder = new KafkaFolder(root);
    files = new MetadataFileChecks(folder);
    for (var file : FILES.entrySet()) {
      Files.createDirectories(root.resolve(file.getKey()).getParent());
      Files.writeString(root.resolve(file.getKey()), file.getValue());
    }
    folder.rememberBrokerEpoch(7);
    assertThat(files.damagedCheckpoints()).isEmpty();
    assertThat(files.damagedEssential()).isEmpty();
  }

  @Test
  void aCheckpointThatDoesNotParseIsDiscardedAndTheNodeDistrusted() throws Exception {
    List<Path> damaged =
        List.of(
            spoil("replication-offset-checkpoint", "5024", "5p24"),
            spoil("baton-1/leader-epoch-checkpoint", "3 16\n", ""));
    assertThat(files.damagedCheckpoints()).isEqualTo(damaged);
    new Scrubber(folder).repairSmallParts();
    folder.vouchForBroker();
    assertThat(damaged).noneMatch(Files::exists);
    assertThat(folder.isBrokerInDoubt()).isTrue();
  }

  @Test
  void aNodeThatCannotReadWhoItIsStartsAfreshAndKeepsItsRecords() throws IOException {
    Files.writeString(root.resolve("notes-2026"), "");
    Path damaged = spoil("__cluster_metadata-0/quorum-state", "10", "1p");
    assertThat(files.damagedEssential()).contains(damaged);
    folder.salvage().giveUp(damaged);
    assertThat(List.of(root.toFile().list()))
        .map(name -> name.replaceFirst("-\\d{13}$", ""))
        .containsExactlyInAnyOrder(
            "notes-2026",
            "baton-0",
            "baton-1",
            "cleaner-offset-checkpoint",
            "replication-offset-checkpoint",
            STARTS,
            "damaged-__cluster_metadata-0-quorum-state");
    assertThat(root.resolve("baton-1/00000000000000000000.log")).hasContent("records");
  }

  /** Or it would keep its replicas, and tell the others of a topic that they do not know. */
  @Test
  void aNodeWhoseTopicIdsAreDamagedTooGivesUpItsReplicas() throws IOException {
    spoil("__cluster_metadata-0/quorum-state", "10", "1p");
    spoil("baton-0/partition.metadata", "version", "wersion");
    folder.salvage().giveUp(files.damagedEssential().orElseThrow());
    assertThat(files.damagedEssential()).isEmpty();
  }

  @Test
  void anIdentityThatStillParsesIsRestoredFromItsCopy() throws IOException {
    IdentityCopy copy = new IdentityCopy(folder, 0);
    assertThat(copy.restore()).isFalse();
    copy.keep();
    assertThat(copy.restore()).isFalse();

    spoil("meta.properties", "node.id=0", "node.id=1");
    copy.keep();
    assertThat(copy.restore()).isTrue();
    spoil("meta.properties", "AAAAg", "AAABg");
    assertThat(copy.restore()).isTrue();
    Files.delete(folder.identityFile());
    assertThat(copy.restore()).isTrue();
    assertThat(folder.identityFile()).hasContent(FILES.get("meta.properties"));
  }

  @Test
  void aDamagedCopyOfTheIdentityIsNotBelievedAndIsMadeAgain() throws IOException {
    IdentityCopy copy = new IdentityCopy(folder, 0);
    copy.keep();
    spoil("baton-identity", "node.id=0", "node.id=1");
    assertThat(copy.restore()).isFalse();
    copy.keep();
    spoil("meta.properties", "node.id=0", "node.id=1");
    assertThat(copy.restore()).isTrue();
  }

  /** As in a folder of 0.2.0. The first nodes' directories differ in one character only. */
  @Test
  void withoutACopyOneWrongCharacterIsMendedFromTheListOfVoters() throws IOException {
    String list = "0@a:1:AAC6cCTK80EAAAAAAAAAAg,1@a:2:AAC6cCTK80EAAAAAAAAAAw";
    var voters = DynamicVoters.parse(list).toVoterSet("CONTROLLER").toVotersRecord((short) 0);
    ByteBuffer batch =
        MemoryRecords.withVotersRecord(0, 1, 3, ByteBuffer.allocate(512), voters).buffer();
    Files.write(
        folder.controllerLog().resolve("%020d.log".formatted(0)),
        Arrays.copyOf(batch.array(), batch.limit()));
    IdentityCopy copy = new IdentityCopy(folder, 0);
    assertThat(copy.restore()).isFalse();
    assertThat(new IdentityCopy(folder, 1).restore()).as("on another's folder").isFalse();

    spoil("meta.properties", "node.id=0", "node.id=1");
    assertThat(copy.restore()).isTrue();
    spoil("meta.properties", "AAAAg", "AAABg");
    assertThat(copy.restore()).isTrue();
    assertThat(folder.identityFile()).hasContent(FILES.get("meta.properties"));

    spoil("meta.properties", "AAAAg", "wipeg");
    assertThat(copy.restore()).as("on a disk that has no vote yet").isFalse();
  }

  @Test
  void anotherNodesCopyDoesNotReplaceTheIdentity() throws IOException {
    spoil("meta.properties", "node.id=0", "node.id=1");
    new IdentityCopy(folder, 1).keep();
    spoil("meta.properties", "node.id=1", "node.id=0");
    assertThat(new IdentityCopy(folder, 0).restore()).isFalse();
    assertThat(folder.identityFile()).hasContent(FILES.get("meta.properties"));
  }

  /** A node that could not read it would answer nobody, and the others would wait for it. */
  @Test
  void anIdentityThatIsNotUtf8IsStillRead() throws IOException {
    Files.writeString(folder.identityFile(), "#J\u00e1n\ncluster.id=some\n", ISO_8859_1);
    assertThat(folder.clusterId()).isEqualTo("some");
  }

  @Test
  void aControllersLogThatHasLostItsBeginningIsDamage() throws IOException {
    Path oldest = Files.createFile(folder.controllerLog().resolve("%020d.log".formatted(596)));
    writeSnapshot(595);
    assertThat(files.damagedEssential()).contains(oldest);
    Path needed = writeSnapshot(596);
    assertThat(files.damagedEssential()).isEmpty();

    Files.delete(needed);
    folder.salvage().giveUp(oldest);
    assertThat(folder.controllerLog()).doesNotExist();
    assertThat(root.resolve("baton-1/00000000000000000000.log")).hasContent("records");
  }

  private Path writeSnapshot(long endOffset) throws IOException {
    ByteBuffer batch =
        MemoryRecords.withLeaderChangeMessage(
                0, 1, 3, ByteBuffer.allocate(256), new LeaderChangeMessage())
            .buffer();
    return Files.write(
        folder.controllerLog().resolve("%020d-%010d.checkpoint".formatted(endOffset, 3)),
        Arrays.copyOf(batch.array(), batch.limit()));
  }

  /** Its peers outvote it only if both know of that epoch, which one that lags does not. */
  @Test
  void aLeaderThatTheControllersLogContradictsIsDamage() throws IOException {
    ByteBuffer batch =
        MemoryRecords.withLeaderChangeMessage(
                0, 1, 10, ByteBuffer.allocate(256), new LeaderChangeMessage().setLeaderId(2))
            .buffer();
    Files.write(
        folder.controllerLog().resolve("%020d.log".formatted(0)),
        Arrays.copyOf(batch.array(), batch.limit()));
    assertThat(files.damagedEssential()).isEmpty();
    Path damaged = spoil("__cluster_metadata-0/quorum-state", "\"leaderId\":2", "\"leaderId\":0");
    assertThat(files.damagedEssential()).contains(damaged);
    spoil("__cluster_metadata-0/quorum-state", "\"leaderEpoch\":10", "\"leaderEpoch\":11");
    assertThat(files.damagedEssential()).isEmpty();
  }

  @Test
  void aMissingTopicIdIsWrittenAgainIfMostReplicasAgree() throws IOException {
    Path missing = root.resolve("baton-1/partition.metadata");
    Files.delete(missing);
    Files.writeString(
        Files.createDirectory(root.resolve("baton-2")).resolve("partition.metadata"), TOPIC_ID);
    assertThat(files.mendTopicIds()).containsExactly(missing);
    assertThat(missing).hasContent(TOPIC_ID);
  }

  /** Kafka would fail on it at every start. */
  @Test
  void aWrongIdOfTheControllersLogIsWrittenAgain() throws IOException {
    String whole = "version: 0\ntopic_id: AAAAAAAAAAAAAAAAAAAAAQ";
    Path file = Files.writeString(folder.controllerLog().resolve("partition.metadata"), whole);
    assertThat(files.mendTopicIds()).isEmpty();
    spoil("__cluster_metadata-0/partition.metadata", " AAA", " AAQ");
    assertThat(files.mendTopicIds()).containsExactly(file);
    assertThat(file).hasContent(whole);
  }

  @Test
  void recordsOfAnUnknownTopicAreSetAside() throws IOException {
    Path missing = root.resolve("baton-1/partition.metadata");
    Files.delete(missing);
    assertThat(files.mendTopicIds()).isEmpty();
    assertThat(files.damagedEssential()).contains(missing);
    folder.salvage().giveUp(missing);
    assertThat(List.of(root.toFile().list()))
        .map(name -> name.replaceFirst("-\\d{13}$", ""))
        .containsExactly("damaged-baton-1-00000000000000000000.log");
  }

  @Test
  void aTopicIdThatCannotBeMendedCostsNoOtherTopic() throws IOException {
    Path alone = Files.createDirectory(root.resolve("orders-0")).resolve("partition.metadata");
    Files.writeString(alone, "garbage");

    folder.salvage().giveUp(files.damagedEssential().orElseThrow());

    assertThat(files.damagedEssential()).isEmpty();
    assertThat(root.resolve("baton-1/00000000000000000000.log")).hasContent("records");
  }

  @Test
  void aTopicIdThatDiffersFromItsNeighboursIsDamage() throws IOException {
    Path damaged = spoil("baton-1/partition.metadata", "wikv", "wikw");
    assertThat(files.damagedEssential()).contains(damaged);
    spoil("meta.properties", "version=1", "version=q");
    spoil("baton-1/partition.metadata", "wikw", "wikv");
    assertThat(files.damagedEssential()).contains(folder.identityFile());
  }

  @Test
  void noFlippedBitRaisesTheStartOfAReplica() throws IOException {
    LogStartOffsets trims = new LogStartOffsets(folder);
    OffsetFile starts = new OffsetFile(root.resolve(STARTS));
    Map<String, Long> truth = starts.read();
    trims.copy(truth);
    trims.lowerToOurCopy();
    assertThat(starts.read()).isEqualTo(truth).hasSize(2);

    spoil(STARTS, "4351", "5351");
    trims.lowerToOurCopy();
    assertThat(starts.read()).isEqualTo(truth);

    spoil(STARTS, "4351", "5351");
    spoil("baton-trims", "4351", "5351");
    trims.lowerToOurCopy();
    assertThat(starts.read().values()).containsExactly(0L, 0L);
  }

  @Test
  void aTrimIsRememberedWhileTheBrokerHasYetToOpenItsReplica() throws IOException {
    LogStartOffsets trims = new LogStartOffsets(folder);
    Files.createDirectories(root.resolve("baton-7"));
    trims.copy(Map.of("baton-7", 4351L, "deleted-0", 9L));
    trims.copy(Map.of());
    assertThat(trims.read()).isEqualTo(Map.of("baton-7", 4351L));
  }

  private Path spoil(String name, String good, String bad) throws IOException {
    Path file = root.resolve(name);
    return Files.writeString(file, Files.readString(file, ISO_8859_1).replace(good, bad));
  }
}
