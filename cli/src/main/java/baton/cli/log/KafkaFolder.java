package baton.cli.log;

import baton.cli.log.Testimony.Election;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;

/** What we read and write in Kafka's data folder, behind Kafka's back. */
final class KafkaFolder {
  private static final String METADATA = "__cluster_metadata-0";
  private static final int RECOVERED_SEGMENTS = 2;
  private static final Pattern CHECKPOINT_LINE = Pattern.compile("([\\w.-]+) (\\d+) (\\d{1,18})");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path folder;
  private final Path joining;
  private final Path brokerEpoch;
  private final Path suspicion;

  KafkaFolder(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    joining = folder.resolve("baton-joining");
    brokerEpoch = folder.resolve("baton-broker-epoch");
    suspicion = folder.resolve("baton-suspect");
  }

  /** Empty if the folder is not formatted. */
  String clusterId() throws IOException {
    Path file = folder.resolve("meta.properties");
    Properties properties = new Properties();
    if (Files.exists(file)) {
      try (Reader reader = Files.newBufferedReader(file)) {
        properties.load(reader);
      }
    }
    return properties.getProperty("cluster.id", "");
  }

  boolean isVoting() throws IOException {
    return !clusterId().isEmpty() && !Files.exists(joining);
  }

  void markJoining() throws IOException {
    Files.writeString(joining, "");
  }

  void markVoting() throws IOException {
    Files.deleteIfExists(joining);
  }

  /** The end of the last whole batch in the controller's log, or else of its last snapshot. */
  Progress progress() throws IOException {
    Progress progress = Progress.NONE;
    for (Path segment : newestFirst(folder.resolve(METADATA), ".log")) {
      progress = endOf(segment);
      if (!progress.equals(Progress.NONE)) {
        break;
      }
    }
    for (Path snapshot : newestFirst(folder.resolve(METADATA), ".checkpoint")) {
      String[] offsetAndEpoch = snapshot.getFileName().toString().split("[-.]");
      Progress end =
          new Progress(Integer.parseInt(offsetAndEpoch[1]), Long.parseLong(offsetAndEpoch[0]));
      progress = end.reaches(progress) ? end : progress;
    }
    return progress;
  }

  Election election() throws IOException {
    Path file = folder.resolve(METADATA).resolve("quorum-state");
    if (!Files.exists(file)) {
      return Election.NONE;
    }
    JsonNode state = JSON.readTree(file.toFile());
    return new Election(state.path("leaderEpoch").asInt(0), state.path("leaderId").asInt(-1));
  }

  void rememberBrokerEpoch(long epoch) throws IOException {
    Path draft = folder.resolve("baton-broker-epoch.draft");
    Files.writeString(draft, Long.toString(epoch));
    sync(draft);
    Files.move(draft, brokerEpoch, StandardCopyOption.ATOMIC_MOVE);
    sync(folder);
  }

  /**
   * Tells Kafka that this broker lost nothing, which holds after a crash because every append is
   * synced. Otherwise a blackout makes all replicas equally suspect, and Kafka elects the last
   * leader even if that is the one with the old disk.
   */
  void vouchForBroker() throws Exception {
    if (!Files.exists(brokerEpoch)) {
      return;
    }
    // A clean broker checks only segments that lack an index, and the last may have a torn end.
    for (Path replica : replicas()) {
      for (Segment segment :
          segmentsOf(replica).reversed().stream().limit(RECOVERED_SEGMENTS).toList()) {
        Files.deleteIfExists(indexOf(segment));
        sync(replica);
      }
    }
    long epoch = Long.parseLong(Files.readString(brokerEpoch));
    new CleanShutdownFileHandler(folder.toString()).write(epoch);
  }

  /** Makes the controller take this broker out of every in-sync set until it has caught up. */
  void distrustBroker() throws Exception {
    Files.deleteIfExists(brokerEpoch);
    new CleanShutdownFileHandler(folder.toString()).delete();
    sync(folder);
  }

  /** The folders of the topics' partitions, without those that Kafka is deleting. */
  List<Path> replicas() throws IOException {
    return newestFirst(folder, "").stream()
        .filter(child -> Files.isDirectory(child) && !child.endsWith(METADATA))
        .filter(child -> child.getFileName().toString().matches(".+-\\d+"))
        .toList();
  }

  /** Each replica, even a missing one, with an offset that it reached a few seconds ago. */
  Map<Path, Long> replicasWithCommittedOffsets() throws IOException {
    Map<Path, Long> offsets = new TreeMap<>();
    replicas().forEach(replica -> offsets.put(replica, 0L));
    Path checkpoint = folder.resolve("replication-offset-checkpoint");
    if (Files.exists(checkpoint)) {
      for (String line : Files.readAllLines(checkpoint, StandardCharsets.ISO_8859_1)) {
        Matcher entry = CHECKPOINT_LINE.matcher(line);
        if (entry.matches()) {
          Path replica = folder.resolve(entry.group(1) + "-" + entry.group(2));
          offsets.put(replica, Long.parseLong(entry.group(3)));
        }
      }
    }
    return offsets;
  }

  /** Oldest first. */
  static List<Segment> segmentsOf(Path replica) throws IOException {
    return newestFirst(replica, ".log").reversed().stream().map(Segment::new).toList();
  }

  /**
   * True for those at which Kafka may cut the log off as it starts, and for all under suspicion.
   */
  boolean needsCheck(Segment segment, int newerSegments) {
    return newerSegments < RECOVERED_SEGMENTS
        || !Files.exists(indexOf(segment))
        || Files.exists(suspicion);
  }

  void raiseSuspicion() throws IOException {
    Files.writeString(suspicion, "");
  }

  void clearSuspicion() throws IOException {
    Files.deleteIfExists(suspicion);
  }

  /**
   * Ends a replica within the first of its last segments. What comes before stays, since a power
   * loss can spoil the unacknowledged end of every copy. What is cut off is kept for the operator.
   */
  void cutOff(List<Segment> lastSegments, long goodBytes) throws IOException {
    Segment first = lastSegments.getFirst();
    Path replica = first.file().getParent();
    for (Segment later : lastSegments.subList(1, lastSegments.size()).reversed()) {
      Files.move(later.file(), keepingPlace(later));
    }
    Files.copy(first.file(), keepingPlace(first));
    Files.deleteIfExists(indexOf(first));
    sync(replica);
    try (FileChannel channel = FileChannel.open(first.file(), StandardOpenOption.WRITE)) {
      channel.truncate(goodBytes).force(true);
    }
  }

  private Path keepingPlace(Segment segment) {
    Path replica = segment.file().getParent().getFileName();
    return folder.resolve(
        "damaged-%s-%d-%d".formatted(replica, segment.baseOffset(), System.currentTimeMillis()));
  }

  private static Path indexOf(Segment segment) {
    return segment.file().resolveSibling("%020d.index".formatted(segment.baseOffset()));
  }

  private static Progress endOf(Path segment) throws IOException {
    Progress end = Progress.NONE;
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
    try {
      for (RecordBatch batch : MemoryRecords.readableRecords(bytes).batches()) {
        batch.ensureValid();
        end = new Progress(batch.partitionLeaderEpoch(), batch.nextOffset());
      }
      return end;
    } catch (KafkaException torn) {
      return end;
    }
  }

  private static List<Path> newestFirst(Path parent, String suffix) throws IOException {
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(parent)) {
      return children
          .filter(child -> child.toString().endsWith(suffix))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
