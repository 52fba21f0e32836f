package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Segment;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.Topic;
import baton.server.kafka.status.RaftPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A sample, on real nodes, of what {@link LeadershipTest} tries in full. {@code -Dbaton.seed=N} and
 * {@code -Dbaton.rounds=N} choose another.
 */
@Tag("processes")
@Timeout(900)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class LostDiskTest {
  private static final int CHECKSUM_AT = 17;

  private enum Harm {
    EMPTY,
    OLD,
    DAMAGED,
    WRONG_CLUSTER_ID_AND_NO_TOPIC_ID,
    WRONG_NODE_ID
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LogNodes nodes;
  Writers writers;

  @BeforeEach
  void start() throws Exception {
    nodes = new LogNodes(folder);
    nodes.startAll();
    writers = new Writers(nodes.settings());
    writers.awaitProgress();
  }

  @AfterEach
  void stop() {
    nodes.close();
    writers.close();
  }

  @Test
  void oneDiskIsHarmedWhileAnotherNodeLags() throws Exception {
    Random random = new Random(Long.getLong("baton.seed", 1));
    for (int round = 0; round < Integer.getInteger("baton.rounds", 5); round++) {
      Harm harm = Harm.values()[round % Harm.values().length];
      List<Integer> parts = shuffled(random, 0, 1, 2);
      int laggard = parts.get(0);
      int harmed = parts.get(1);
      List<Integer> deaths = shuffled(random, harmed, parts.get(2));
      List<Integer> starts = shuffled(random, 0, 1, 2);
      System.out.printf(
          "%d lags, %s die, %d is %s, %s start%n", laggard, deaths, harmed, harm, starts);

      nodes.awaitInSync(0, 1, 2);
      if (harm == Harm.OLD) {
        nodes.copyDisk(harmed);
      }
      nodes.kill(laggard);
      writers.awaitProgress();
      nodes.kill(deaths.get(0));
      nodes.kill(deaths.get(1));
      inflict(harm, harmed);
      for (int node : starts) {
        nodes.start(node);
        Thread.sleep(random.nextInt(300));
      }
      nodes.awaitServing(0, 1, 2);
      writers.assertNothingLost();
    }
    assertThat(nodes.output()).doesNotContain("lacks the committed records");
  }

  /** Kafka by itself elects the last known leader here, and cuts the other two to match. */
  @Test
  void theLastLeaderComesBackEmpty() throws Exception {
    nodes.awaitInSync(0, 1, 2);
    nodes.kill(0);
    writers.awaitProgress();
    nodes.startWithoutCopying(0);
    nodes.awaitServing(0);
    nodes.kill(1);
    nodes.awaitInSync(2);
    nodes.kill(0, 2);
    nodes.wipeDisk(2);
    nodes.startAll();
    nodes.awaitInSync(0, 1, 2);
    assertThat(nodes.output()).doesNotContain("below high watermark");
    writers.assertNothingLost();
  }

  /** The first new disk has its vote by then, so the controllers never lose their majority. */
  @Test
  @Timeout(400)
  void aLaggardBesideTwoDisksThatWereLostInTurnLeadsOnlyOnTheOperatorsWord() throws Exception {
    nodes.awaitReady(0, 1, 2);
    nodes.kill(0);
    writers.awaitProgress();
    writers.pause();
    nodes.kill(1);
    nodes.wipeDisk(1);
    nodes.startWithoutCopying(0);
    nodes.startWithoutCopying(1);
    nodes.awaitServing(0, 1);
    nodes.kill(0, 1, 2);
    nodes.wipeDisk(2);
    nodes.start(0, 1, 2);
    while (!nodes.output().contains("restart the node at " + nodes.address(0) + " after")) {
      assertThat(nodes.readiness(0)).isNotEqualTo("200 ready");
      Thread.sleep(100);
    }

    nodes.kill(0);
    nodes.trustDisk(0);
    nodes.start(0);
    nodes.awaitReady(0, 1, 2);
  }

  @Test
  @Timeout(300)
  void anEndOfAnEarlierEpochIsSecuredByAnAppend() throws Exception {
    KafkaSettings quiet = nodes.settings("quiet", new Properties());
    Topic.prepare(quiet);
    try (KafkaLog log = new KafkaLog(quiet)) {
      insist(() -> log.append(Streams.CONTROL, List.of(new byte[] {1})));
    }
    nodes.kill(0, 1, 2);
    nodes.startAll();
    nodes.awaitReady(0, 1, 2);

    try (KafkaLog log = new KafkaLog(quiet)) {
      insist(() -> log.secureEnd(Streams.CONTROL, new byte[] {2}));
      insist(
          () -> assertThat(log.readFrom(Streams.CONTROL, 0).getLast().bytes()).containsExactly(2));
    }
  }

  private static void insist(Runnable call) throws InterruptedException {
    for (; ; Thread.sleep(100)) {
      try {
        call.run();
        return;
      } catch (LogUnavailable _) {
        // A leader is still being elected.
      }
    }
  }

  @Test
  void oneWholeDiskIsEnough() throws Exception {
    nodes.awaitInSync(0, 1, 2);
    nodes.copyDisk(0);
    nodes.copyDisk(1);
    writers.awaitProgress();
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.kill(0, 1, 2);
    nodes.restoreDisk(0);
    nodes.restoreDisk(1);
    nodes.startAll();
    writers.resume();
    writers.assertNothingLost();

    writers.pause();
    nodes.awaitEqualCopies();
    goOnFromTheFirstDiskAlone();
    nodes.awaitServing(0, 1, 2);
    writers.resume();
    writers.assertNothingLost();
    nodes.awaitInSync(0, 1, 2);
    nodes.kill(0); // The new disks have votes, so they can do without it.
    writers.assertNothingLost();
  }

  /** The whole disk takes the old one for the controller, and cannot elect another by itself. */
  @Test
  @Timeout(180)
  void theControllerComesBackFromBeforeItsElectionBesideAnEmptyDisk() throws Exception {
    nodes.awaitReady(0, 1, 2);
    int first = nodes.awaitController(0, 1, 2);
    int[] others = {(first + 1) % 3, (first + 2) % 3};
    for (int node : others) {
      nodes.copyDisk(node);
    }
    nodes.kill(first);
    int second = nodes.awaitController(others);
    nodes.start(first);
    nodes.awaitReady(0, 1, 2);
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.kill(0, 1, 2);
    nodes.restoreDisk(second);
    nodes.wipeDisk(first);
    nodes.startAll();
    writers.resume();
    writers.assertNothingLost();
  }

  @Test
  @Timeout(300)
  void aDiskFromBeforeItsNodeWasEmptiedDoesNotKeepACrashedNodeOut() throws Exception {
    nodes.awaitReady(0, 1, 2);
    copyAndEmpty(0);
    nodes.kill(2);
    nodes.awaitOutput("2 is down; this node can now vouch for 0");
    writers.awaitProgress();
    nodes.kill(0);
    nodes.restoreDisk(0);
    nodes.start(0);
    nodes.awaitOutput("vouches for this one");
    nodes.start(2);
    nodes.awaitReady(0, 1, 2);
    writers.assertNothingLost();
  }

  @Test
  @Timeout(300)
  void twoSuchDisksAreNamedAsLostAndTheThirdCanBeTrusted() throws Exception {
    nodes.awaitReady(0, 1, 2);
    copyAndEmpty(0);
    copyAndEmpty(1);
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.kill(0, 1);
    nodes.restoreDisk(0);
    nodes.restoreDisk(1);
    nodes.start(0, 1);
    nodes.awaitOutput("Most log nodes have lost their disks");
    nodes.kill(2);
    nodes.trustDisk(2);
    nodes.start(2);
    nodes.awaitReady(0, 1, 2);
    writers.resume();
    writers.assertNothingLost();
  }

  @Test
  @Timeout(300)
  void aLaterFolderBesideCopiesThatHaveRunIsKeptAndCanBeTrusted() throws Exception {
    nodes.awaitReady(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      nodes.copyDisk(node);
    }
    writers.awaitProgress();
    awaitNewNote(0);
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.kill(0, 1, 2);
    Path later = Files.move(folder.resolve("log-0"), folder.resolve("later"));
    Files.createDirectory(folder.resolve("log-0"));
    for (int node = 0; node < 3; node++) {
      nodes.restoreDisk(node);
    }
    nodes.startAll();

    nodes.kill(0);
    Files.move(later, folder.resolve("log-0.old"));
    nodes.restoreDisk(0);
    nodes.start(0);
    while (!nodes.output().contains("two histories of this log")) {
      assertThat(nodes.status(0).running()).as("the later folder is let in").isFalse();
      Thread.sleep(50);
    }

    goOnFromTheFirstDiskAlone();
    nodes.awaitReady(0, 1, 2);
    writers.reconnect(nodes.settings()); // Even an idle client gives up if it sees the old copies.
    writers.resume();
    writers.assertNothingLost();
  }

  @Test
  void aLaterFolderStaysOutOnceTheForkHasBeenTrimmed() throws Exception {
    nodes.awaitReady(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      nodes.copyDisk(node);
    }
    awaitNewNote(0);
    writers.pause();
    nodes.kill(0, 1, 2);
    Path later = Files.move(folder.resolve("log-0"), folder.resolve("later"));
    Files.createDirectory(folder.resolve("log-0"));
    for (int node = 0; node < 3; node++) {
      nodes.restoreDisk(node);
    }
    String trimming = // By default the first trim takes days.
        """
        metadata.log.max.snapshot.interval.ms=2000
        metadata.log.segment.ms=2000
        metadata.max.retention.ms=2000
        """;
    Path config = Files.writeString(folder.resolve("trimming.properties"), trimming);
    nodes.flags.addAll(List.of("--kafka-config", config.toString()));
    nodes.startAll();
    awaitTrimOfTheControllersLogs(new KafkaFolder(later).position().endOffset());

    nodes.kill(0);
    Files.move(later, folder.resolve("log-0.old"));
    nodes.restoreDisk(0);
    nodes.start(0);
    while (!nodes.output().contains("two histories of this log")) {
      assertThat(nodes.status(0).running()).as("the later folder is let in").isFalse();
      Thread.sleep(50);
    }
  }

  private void awaitTrimOfTheControllersLogs(long offset) throws Exception {
    String name = "%020d.log".formatted(offset);
    for (int node = 0; node < 3; node++) {
      Path log = new KafkaFolder(folder.resolve("log-" + node)).controllerLog();
      while (KafkaFolder.segmentsOf(log).getFirst().file().compareTo(log.resolve(name)) <= 0) {
        Thread.sleep(200);
      }
    }
  }

  private void goOnFromTheFirstDiskAlone() throws Exception {
    nodes.kill(0, 1, 2);
    nodes.wipeDisk(1);
    nodes.wipeDisk(2);
    nodes.start(1, 2);
    nodes.status(1);
    nodes.status(2);
    nodes.trustDisk(0);
    nodes.start(0);
  }

  private void awaitNewNote(int node) throws InterruptedException {
    RaftPosition before = nodes.status(nodes.awaitController(0, 1, 2)).position();
    while (before.reaches(nodes.status(node).quorum().history().committed())) {
      Thread.sleep(50);
    }
  }

  private void copyAndEmpty(int node) throws Exception {
    nodes.copyDisk(node);
    nodes.kill(node);
    nodes.wipeDisk(node);
    nodes.start(node);
    nodes.awaitReady(0, 1, 2);
  }

  /** The third never stopped, so nothing but its word tells the operator why the log waits. */
  @Test
  void theNodesNameTheWayBackFromTwoEmptyDisks() throws Exception {
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.kill(1, 2);
    nodes.wipeDisk(1);
    nodes.wipeDisk(2);
    writers.resume();
    nodes.start(1, 2);
    nodes.awaitOutput("restart the one that has its disk after `baton trust-disk`");

    nodes.kill(0);
    nodes.trustDisk(0);
    nodes.start(0);
    nodes.awaitServing(0, 1, 2);
    nodes.awaitInSync(0, 1, 2);
    writers.assertNothingLost();
  }

  /** An empty disk learns who leads before it copies anything, and that leader may then be lost. */
  @Test
  @Timeout(180)
  void theLastDiskLeadsALaterEpochThanAnEmptyOneHasHeardOf() throws Exception {
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.kill(0, 1, 2);
    nodes.wipeDisk(1);
    nodes.wipeDisk(2);
    int epoch = new KafkaFolder(folder.resolve("log-0")).election().epoch() + 2;
    KafkaFolder empty = new KafkaFolder(folder.resolve("log-2"));
    Files.createDirectory(empty.controllerLog());
    Files.writeString(
        empty.electionFile(),
        """
        {"leaderId":1,"leaderEpoch":%d,"votedId":-1,"votedDirectoryId":"%s","data_version":1}"""
            .formatted(epoch, Uuid.ZERO_UUID));
    nodes.start(1, 2);
    nodes.status(1);
    assertThat(nodes.status(2).election().epoch()).isEqualTo(epoch);
    nodes.trustDisk(0);
    nodes.start(0);
    nodes.awaitServing(0, 1, 2);
    writers.resume();
    writers.assertNothingLost();
  }

  @Test
  void theLogWaitsWhileItsLastRecordsAreOnlyInADamagedFile() throws Exception {
    nodes.awaitInSync(0, 1, 2);
    nodes.kill(2);
    writers.awaitProgress();
    writers.awaitProgress();
    nodes.kill(0, 1);
    nodes.wipeDisk(1);
    deleteNotesOfWhatIsCommitted(0);
    Path damaged = segments(0).getFirst().file();
    byte[] whole = Files.readAllBytes(damaged);
    byte[] bytes = whole.clone();
    // In the first batch that the laggard lacks, so that it cannot mend the file.
    bytes[(int) segments(2).getFirst().check().goodBytes() + CHECKSUM_AT] ^= 1;
    Files.write(damaged, bytes);
    nodes.start(0, 1, 2);
    nodes.awaitOutput("Records that may have been acknowledged");

    nodes.kill(0);
    Files.write(damaged, whole);
    nodes.start(0);
    nodes.awaitServing(0, 1, 2);
    writers.assertNothingLost();
  }

  /** The stream was idle since the copy was made, so only the controller's log shows its age. */
  @Test
  void theLogWaitsForDamagedRecordsBesideALaggardAndADiskFromAnIdleTime() throws Exception {
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.awaitReady(0, 1, 2);
    nodes.kill(2);
    nodes.awaitInSync(0, 1);
    nodes.copyDisk(1);
    RaftPosition copied = nodes.status(1).position();
    while (copied.reaches(nodes.status(0).quorum().history().committed())) {
      Thread.sleep(50);
    }
    writers.resume();
    writers.awaitProgress();
    writers.pause();
    nodes.kill(0, 1);
    nodes.restoreDisk(1);
    deleteNotesOfWhatIsCommitted(0);
    Path damaged = segments(0).getFirst().file();
    byte[] whole = Files.readAllBytes(damaged);
    byte[] bytes = whole.clone();
    bytes[(int) segments(1).getFirst().check().goodBytes() + CHECKSUM_AT] ^= 1;
    Files.write(damaged, bytes);
    nodes.start(0, 1, 2);
    while (!nodes.output().contains("Records that may have been acknowledged")) {
      assertThat(nodes.status(0).serving()).as("it goes on without them").isFalse();
      Thread.sleep(50);
    }
    writers.resume(); // Had another node come to lead, they would now see the stream go back.

    nodes.kill(0);
    Files.write(damaged, whole);
    nodes.start(0);
    nodes.awaitServing(0, 1, 2);
    writers.assertNothingLost();
  }

  /** Nothing shows that the last records were acknowledged, so only serving with them will do. */
  @Test
  @Timeout(180) // A writer that sees the log go back gives up.
  void recordsBehindDamageAreSavedBesideAnOldDiskAndALaggard() throws Exception {
    nodes.awaitInSync(0, 1, 2);
    nodes.kill(2);
    nodes.copyDisk(1);
    writers.awaitProgress();
    nodes.kill(0, 1);
    nodes.restoreDisk(1);
    deleteNotesOfWhatIsCommitted(0);
    Path damaged = segments(0).getFirst().file();
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[CHECKSUM_AT] ^= 1;
    Files.write(damaged, bytes);
    nodes.startAll();
    writers.assertNothingLost();
  }

  /** Should the leader lose its disk now, this is all that is known of the last records. */
  @Test
  void aNodeTellsOfItsCutUntilItHasCaughtUp() throws Exception {
    nodes.awaitInSync(0, 1, 2);
    nodes.kill(0);
    Path damaged = segments(0).getFirst().file();
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[(int) segments(0).getFirst().check().goodBytes() - 1] ^= 1;
    Files.write(damaged, bytes);
    nodes.startWithoutCopying(0);
    nodes.awaitServing(0);
    assertThat(nodes.status(0).holdings().replicas().values())
        .anyMatch(replica -> replica.cut().heldOffset() > 0);
    assertThat(folder.resolve("log-0/baton-cuts")).exists();
  }

  /** They may be a moment old. */
  private void deleteNotesOfWhatIsCommitted(int node) throws IOException {
    Files.deleteIfExists(folder.resolve("log-" + node + "/replication-offset-checkpoint"));
    Files.deleteIfExists(folder.resolve("log-" + node + "/baton-committed"));
  }

  @Test
  void damageThatNoChecksumShowsIsFoundAndMended() throws Exception {
    nodes.rollSegments();
    writers.awaitProgress();
    nodes.awaitInSync(0, 1, 2);
    nodes.kill(0);
    Files.delete(segments(0).getFirst().file());
    nodes.start(0);
    nodes.awaitServing(0);
    nodes.awaitInSync(0, 1, 2);
    assertThat(segments(0).getFirst().file()).hasFileName("%020d.log".formatted(0));

    Path index = Path.of(segments(1).getFirst().file().toString().replace(".log", ".index"));
    try (RandomAccessFile file = new RandomAccessFile(index.toFile(), "rw")) {
      file.writeInt(0); // The first entry now leads past the first records.
    }
    assertThat(nodes.awaitExit(1)).isEqualTo(1);
    nodes.start(1);
    nodes.awaitServing(1);
    nodes.awaitInSync(0, 1, 2);

    nodes.kill(1);
    RaftPosition before = nodes.status(0).position();
    Path votes = folder.resolve("log-0/__cluster_metadata-0/%020d.log".formatted(0));
    try (RandomAccessFile file = new RandomAccessFile(votes.toFile(), "rw")) {
      file.seek(CHECKSUM_AT);
      int checksum = file.readInt();
      file.seek(CHECKSUM_AT);
      file.writeInt(checksum ^ 1);
    }
    while (!nodes.output().contains(votes + " is damaged")) {
      Thread.sleep(50);
    }
    writers.awaitProgress(); // It stays for as long as the log cannot do without it.
    // A running node that claimed less would keep a restarting one from voting.
    assertThat(nodes.status(0).position()).isGreaterThanOrEqualTo(before);
    nodes.start(1);
    assertThat(nodes.awaitExit(0)).isEqualTo(1);
    nodes.start(0);
    nodes.awaitServing(0, 1);
    nodes.awaitInSync(0, 1, 2);

    writers.pause();
    try (RandomAccessFile file =
        new RandomAccessFile(segments(2).getLast().file().toFile(), "rw")) {
      file.setLength(file.length() - 100);
    }
    assertThat(nodes.awaitExit(2)).isEqualTo(1);
    nodes.start(2);
    nodes.awaitServing(2);
    nodes.awaitInSync(0, 1, 2);
    nodes.spreadLeaders();
    writers.resume();
    writers.assertNothingLost();
  }

  /** The operator gives a wrong word: two old disks go on without the third, which then returns. */
  @Test
  void aNodeKeepsTheCommittedRecordsThatALeaderHasItDrop() throws Exception {
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.copyDisk(0);
    nodes.copyDisk(1);
    writers.resume();
    writers.awaitProgress();
    writers.pause();
    nodes.awaitEqualCopies();
    nodes.signal(2, "STOP");
    nodes.awaitInSync(0, 1); // Or Kafka might wait for the third, as an eligible replica.
    nodes.kill(0, 1);
    byte[] records = Files.readAllBytes(segments(2).getFirst().file());
    nodes.restoreStreams(0);
    nodes.restoreStreams(1);
    nodes.trustDisk(0);
    nodes.trustDisk(1);
    nodes.start(0, 1);
    nodes.awaitServing(0, 1);
    nodes.awaitInSync(0, 1);
    nodes.signal(2, "CONT");
    nodes.awaitEqualCopies(); // Until it has caught up, the third itself says that all are in sync.
    try (Stream<Path> files = Files.list(folder.resolve("log-2"))) {
      assertThat(files.filter(file -> file.toString().contains("damaged-baton-0-")))
          .singleElement()
          .satisfies(kept -> assertThat(kept).hasBinaryContent(records));
    }
  }

  private void inflict(Harm harm, int node) throws Exception {
    switch (harm) {
      case EMPTY -> nodes.wipeDisk(node);
      case OLD -> nodes.restoreDisk(node);
      case DAMAGED -> nodes.damageDisk(node);
      case WRONG_CLUSTER_ID_AND_NO_TOPIC_ID -> {
        Files.delete(folder.resolve("log-" + node + "/baton-0/partition.metadata"));
        Files.delete(folder.resolve("log-" + node + "/baton-identity")); // As in 0.2.0.
        editIdentity(node, "cluster.id=....", "cluster.id=oops");
      }
      case WRONG_NODE_ID -> editIdentity(node, "node.id=.", "node.id=7");
    }
  }

  private void editIdentity(int node, String pattern, String replacement) throws IOException {
    Path identity = folder.resolve("log-" + node + "/meta.properties");
    Files.writeString(identity, Files.readString(identity).replaceFirst(pattern, replacement));
  }

  private List<Segment> segments(int node) throws IOException {
    return KafkaFolder.segmentsOf(folder.resolve("log-" + node + "/baton-0"));
  }

  private static List<Integer> shuffled(Random random, Integer... nodes) {
    List<Integer> order = new ArrayList<>(List.of(nodes));
    Collections.shuffle(order, random);
    return order;
  }
}
