package baton.lognode.folder;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.metadata.properties.MetaProperties;
import org.apache.kafka.metadata.properties.PropertiesUtils;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;

/**
 * Finds damage in the files that Kafka keeps beside its records. Most have no checksum, and Kafka
 * answers a bad one with a parsing error that names no file.
 */
public record MetadataFileChecks(KafkaFolder folder) {
  private interface Check {
    boolean passes(Path file) throws IOException;
  }

  /** The damaged ones among those that Kafka can work out again from the records. */
  public List<Path> damagedCheckpoints() throws IOException {
    List<Path> damaged = new ArrayList<>();
    for (Path file : folder.offsetCheckpoints()) {
      if (fails(file, _ -> isCheckpoint(file, OffsetFile.ENTRY))) {
        damaged.add(file);
      }
    }
    for (Path log : folder.logs()) {
      if (fails(LeaderEpochs.fileOf(log), file -> isCheckpoint(file, LeaderEpochs.ENTRY))) {
        damaged.add(LeaderEpochs.fileOf(log));
      }
    }
    return damaged;
  }

  /**
   * Writes a replica's topic ID again if it is missing or wrong, and most replicas of the topic in
   * this folder agree on it. The records then count, and they may be the only copy. The ID of the
   * controller's log is a constant.
   *
   * @return the files that were mended
   */
  public List<Path> mendTopicIds() throws IOException {
    List<Path> mended = new ArrayList<>();
    Map<String, List<ReplicaFolder>> byTopic =
        folder.replicas().stream()
            .map(ReplicaFolder::new)
            .filter(replica -> !replica.isSpool())
            .collect(groupingBy(ReplicaFolder::topic));
    for (List<ReplicaFolder> replicas : byTopic.values()) {
      List<Optional<String>> ids = replicas.stream().map(ReplicaFolder::topicId).toList();
      Optional<String> agreed =
          ids.stream()
              .filter(id -> 2 * Collections.frequency(ids, id) > ids.size())
              .findFirst()
              .flatMap(id -> id);
      for (ReplicaFolder replica : replicas) {
        if (agreed.isPresent() && !replica.topicId().equals(agreed)) {
          replica.writeTopicId(agreed.get());
          mended.add(replica.topicIdFile());
        }
      }
    }
    ReplicaFolder controller = new ReplicaFolder(folder.controllerLog());
    String constant = Uuid.METADATA_TOPIC_ID.toString();
    if (Files.exists(controller.topicIdFile())
        && !controller.topicId().equals(Optional.of(constant))) {
      controller.writeTopicId(constant);
      mended.add(controller.topicIdFile());
    }
    return mended;
  }

  /** For an ID that is wrong in every replica, so that only the other nodes can tell. */
  public void replaceTopicId(String wrong, String right) throws IOException {
    for (Path replica : folder.replicas()) {
      if (new ReplicaFolder(replica).topicId().equals(Optional.of(wrong))) {
        new ReplicaFolder(replica).writeTopicId(right);
      }
    }
  }

  /** A damaged one among those that say who the node is, how it voted and what its records are. */
  public Optional<Path> damagedEssential() throws IOException {
    Map<Path, Check> checks = new TreeMap<>();
    checks.put(folder.identityFile(), MetadataFileChecks::isIdentity);
    checks.put(folder.electionFile(), this::isElection);
    folder.controllerSnapshots().forEach(file -> checks.put(file, MetadataFileChecks::isSnapshot));
    // Kafka drops a replica whose topic ID is wrong, and would then lead with an empty one.
    Map<String, String> idsByTopic = new HashMap<>();
    for (Path log : folder.logs()) {
      ReplicaFolder replica = new ReplicaFolder(log);
      if (replica.isSpool()) {
        continue; // Each start writes its ID anew.
      }
      if (!Files.exists(replica.topicIdFile())
          && !log.equals(folder.controllerLog())
          && replica.hasRecords()) {
        return Optional.of(replica.topicIdFile());
      }
      checks.put(
          replica.topicIdFile(),
          _ ->
              replica
                  .topicId()
                  .filter(id -> id.equals(idsByTopic.computeIfAbsent(replica.topic(), _ -> id)))
                  .isPresent());
    }
    List<Segment> controllerLog = KafkaFolder.segmentsOf(folder.controllerLog());
    if (!controllerLog.isEmpty()) {
      checks.put(controllerLog.getFirst().file(), this::followsASnapshot);
    }
    // A replica's file comes first, since the replicas are kept if another one is given up.
    return checks.keySet().stream()
        .filter(file -> fails(file, checks.get(file)))
        .min(
            Comparator.comparing(
                file ->
                    file.startsWith(folder.controllerLog()) || file.equals(folder.identityFile())));
  }

  /** If not, a snapshot or the file before this one is missing, and Kafka fails at every start. */
  private boolean followsASnapshot(Path oldestSegment) throws IOException {
    long baseOffset = new Segment(oldestSegment).baseOffset();
    return baseOffset == 0
        || folder.controllerSnapshots().stream()
            .anyMatch(snapshot -> KafkaFolder.endOfSnapshot(snapshot).endOffset() >= baseOffset);
  }

  private static boolean fails(Path file, Check check) {
    try {
      return Files.exists(file) && !check.passes(file);
    } catch (IOException | RuntimeException unreadable) {
      return true;
    }
  }

  /** A version, a count, and that many entries. Kafka creates it empty. */
  private static boolean isCheckpoint(Path file, Pattern entry) throws IOException {
    List<String> lines = read(file).lines().toList();
    return lines.isEmpty()
        || (lines.subList(0, 2).equals(List.of("0", Integer.toString(lines.size() - 2)))
            && lines.stream().skip(2).allMatch(entry.asMatchPredicate()));
  }

  private static boolean isIdentity(Path file) throws IOException {
    MetaProperties identity =
        new MetaProperties.Builder(PropertiesUtils.readPropertiesFile(file.toString())).build();
    return identity.directoryId().isPresent() && identity.nodeId().isPresent();
  }

  /** The file has no checksum, but the record with which its leader began the epoch has one. */
  private boolean isElection(Path file) throws IOException {
    Optional<ElectionState> state = new FileQuorumStateStore(file.toFile()).readElectionState();
    if (state.isEmpty() || !state.get().hasLeader()) {
      return state.isPresent();
    }
    for (Segment segment : KafkaFolder.segmentsOf(folder.controllerLog()).reversed()) {
      OptionalInt leader = leaderIn(segment, state.get().epoch());
      if (leader.isPresent()) {
        return leader.getAsInt() == state.get().leaderId();
      }
    }
    return true;
  }

  private static OptionalInt leaderIn(Segment segment, int epoch) throws IOException {
    int goodBytes = Math.toIntExact(segment.check().goodBytes());
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment.file()), 0, goodBytes);
    for (RecordBatch batch : MemoryRecords.readableRecords(bytes).batches()) {
      if (batch.isControlBatch() && batch.partitionLeaderEpoch() == epoch) {
        var first = batch.iterator().next();
        if (ControlRecordType.parse(first.key()) == ControlRecordType.LEADER_CHANGE) {
          return OptionalInt.of(
              ControlRecordUtils.deserializeLeaderChangeMessage(first).leaderId());
        }
      }
    }
    return OptionalInt.empty();
  }

  private static boolean isSnapshot(Path file) throws IOException {
    MemoryRecords records =
        MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(file)));
    records.batches().forEach(RecordBatch::ensureValid);
    return records.sizeInBytes() > 0 && records.validBytes() == records.sizeInBytes();
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1);
  }
}
