package baton.lognode.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import baton.server.files.DurableFiles;
import baton.server.files.PrivateFolders;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;

/**
 * Reads and edits the files in Kafka's data folder directly, without going through Kafka, and keeps
 * a few marker files of Baton's there.
 */
public final class KafkaFolder {
  private static final String METADATA = "__cluster_metadata-0";
  private static final String HELD = "held.";
  private static final String HELD_EPOCH = "epoch.";
  private static final int RECOVERED_SEGMENTS = 2;
  private static final ReplicaKey NO_NODE =
      ReplicaKey.of(Integer.MAX_VALUE, ReplicaKey.NO_DIRECTORY_ID);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path folder;
  private final Path joining;
  private final Path inSync;
  private final Path brokerEpoch;
  private final Path suspicion;

  public KafkaFolder(Path folder) throws IOException {
    this.folder = PrivateFolders.create(folder);
    joining = folder.resolve("baton-joining");
    inSync = folder.resolve("baton-was-in-sync");
    brokerEpoch = folder.resolve("baton-broker-epoch");
    suspicion = folder.resolve("baton-suspect");
  }

  public Salvage salvage() {
    return new Salvage(folder);
  }

  public Path resolve(String name) {
    return folder.resolve(name);
  }

  public Path identityFile() {
    return folder.resolve("meta.properties");
  }

  Path identityCopy() {
    return folder.resolve("baton-identity");
  }

  public Path controllerLog() {
    return folder.resolve(METADATA);
  }

  public Path electionFile() {
    return controllerLog().resolve("quorum-state");
  }

  List<Path> controllerSnapshots() throws IOException {
    return newestFirst(controllerLog(), ".checkpoint");
  }

  /** The segments and the snapshots of the controller's log. */
  List<Path> controllerFiles() throws IOException {
    return Stream.concat(
            newestFirst(controllerLog(), ".log").stream(), controllerSnapshots().stream())
        .toList();
  }

  List<Path> offsetCheckpoints() throws IOException {
    return newestFirst(folder, "-offset-checkpoint");
  }

  /** Empty if the folder is not formatted. */
  public String clusterId() throws IOException {
    return identity().getProperty("cluster.id", "");
  }

  /** Empty if the folder is not formatted. */
  public String directoryId() throws IOException {
    return identity().getProperty("directory.id", "");
  }

  /** False if it was formatted for another node, as whom alone Kafka would start on it. */
  public boolean mayBelongTo(int node) throws IOException {
    String id = Integer.toString(node);
    return identity().getProperty("node.id", id).equals(id);
  }

  private Properties identity() throws IOException {
    Path file = identityFile();
    Properties properties = new Properties();
    if (Files.exists(file)) {
      try (Reader reader = Files.newBufferedReader(file, ISO_8859_1)) {
        properties.load(reader);
      }
    }
    return properties;
  }

  public boolean isVoting() throws IOException {
    return !clusterId().isEmpty() && !Files.exists(joining);
  }

  public void markJoining() throws IOException {
    Files.writeString(joining, "");
  }

  public void markVoting() throws IOException {
    Files.deleteIfExists(joining);
  }

  /** Whether the node has ever been in sync in every stream since the folder was formatted. */
  public boolean wasInSync() {
    return Files.exists(inSync);
  }

  public void markInSync() throws IOException {
    DurableFiles.replace(inSync, "");
  }

  /**
   * Call it before any repair. 0.2.0 did not note whether a disk has been in sync, so a folder
   * whose broker ran under it counts as one that has. Otherwise the copies of an unused stream
   * would look like lost ones, and one wrong digit on one disk could keep that stream without a
   * leader.
   */
  public void markInSyncIfUpgraded() throws IOException {
    CommittedOffsets committed = new CommittedOffsets(this);
    if (trustedBrokerEpoch().isPresent() && !committed.exist() && !Files.exists(identityCopy())) {
      markInSync();
      committed.create(); // So that this happens only once.
    }
  }

  /** Call it before an empty replica takes the place of one that may have had records. */
  public void forgetInSync() throws IOException {
    Files.deleteIfExists(inSync);
    DurableFiles.sync(folder);
  }

  /** The end of the last whole batch in the controller's log, or else of its last snapshot. */
  public RaftPosition position() throws IOException {
    RaftPosition position = RaftPosition.NONE;
    for (Path segment : newestFirst(controllerLog(), ".log")) {
      position = endOf(segment);
      if (!position.equals(RaftPosition.NONE)) {
        break;
      }
    }
    for (Path snapshot : controllerSnapshots()) {
      RaftPosition end = endOfSnapshot(snapshot);
      position = end.reaches(position) ? end : position;
    }
    return position;
  }

  static RaftPosition endOfSnapshot(Path snapshot) {
    String[] offsetAndEpoch = snapshot.getFileName().toString().split("[-.]");
    return new RaftPosition(Integer.parseInt(offsetAndEpoch[1]), Long.parseLong(offsetAndEpoch[0]));
  }

  /** The date of the last record in the controller's log, or 0. An idle one still appends. */
  public long writtenMillis() throws IOException {
    for (String suffix : List.of(".log", ".checkpoint")) {
      for (Path file : newestFirst(controllerLog(), suffix)) {
        Optional<RecordBatch> last = lastBatchOf(file);
        if (last.isPresent()) {
          return Math.max(0, last.get().maxTimestamp());
        }
      }
    }
    return 0;
  }

  public Election election() throws IOException {
    Path file = electionFile();
    if (!Files.exists(file)) {
      return Election.NONE;
    }
    JsonNode state = JSON.readTree(file.toFile());
    return new Election(state.path("leaderEpoch").asInt(0), state.path("leaderId").asInt(-1));
  }

  /**
   * While Kafka is stopped: keeps the controller from voting or standing in that epoch and all
   * before it. Kafka does neither once it has voted in an epoch, or knows who leads it.
   */
  public void abstainThrough(int epoch) throws IOException {
    FileQuorumStateStore store = new FileQuorumStateStore(electionFile().toFile());
    ElectionState own =
        store.readElectionState().orElse(ElectionState.withUnknownLeader(0, Set.of()));
    boolean mayVote =
        own.epoch() < epoch || (own.epoch() == epoch && !own.hasVoted() && !own.hasLeader());
    if (epoch > 0 && mayVote) {
      Files.createDirectories(controllerLog());
      store.writeElectionState(
          ElectionState.withVotedCandidate(epoch, NO_NODE, Set.of()), KRaftVersion.KRAFT_VERSION_1);
      DurableFiles.sync(controllerLog());
    }
  }

  public void rememberBrokerEpoch(long epoch) throws IOException {
    DurableFiles.replace(brokerEpoch, Long.toString(epoch));
  }

  /**
   * Tells Kafka that this broker lost nothing, which holds after a crash because every append is
   * synced. Otherwise Kafka would not let it lead any stream before it has caught up, even if it
   * has the only copy. An old disk is no exception, since it is barred stream by stream.
   */
  public void vouchForBroker() throws Exception {
    OptionalLong epoch = trustedBrokerEpoch();
    if (epoch.isEmpty()) {
      return;
    }
    // A clean broker checks only segments that lack an index, and the last may have a torn end.
    for (Path replica : replicas()) {
      for (Segment segment :
          segmentsOf(replica).reversed().stream().limit(RECOVERED_SEGMENTS).toList()) {
        Files.deleteIfExists(segment.index());
        DurableFiles.sync(replica);
      }
    }
    new CleanShutdownFileHandler(folder.toString()).write(epoch.getAsLong());
  }

  /**
   * Call it before the node says what it holds. A kill may have come between an append and its
   * sync, and a power loss would then undo what the others have been told.
   */
  public void syncLastAppends() throws IOException {
    for (Path log : logs()) {
      for (Segment last : segmentsOf(log).reversed().stream().limit(RECOVERED_SEGMENTS).toList()) {
        DurableFiles.sync(last.file());
      }
      if (Files.exists(log)) {
        DurableFiles.sync(log);
      }
    }
  }

  /** Empty once the broker is distrusted. */
  OptionalLong trustedBrokerEpoch() throws IOException {
    String epoch = Files.exists(brokerEpoch) ? Files.readString(brokerEpoch, ISO_8859_1) : "";
    return epoch.matches("\\d{1,18}")
        ? OptionalLong.of(Long.parseLong(epoch))
        : OptionalLong.empty();
  }

  /** True if the broker has replicas, and nobody has said that they lack nothing. */
  public boolean isBrokerInDoubt() throws IOException {
    return !replicas().isEmpty() && !new CleanShutdownFileHandler(folder.toString()).exists();
  }

  /** Makes the controller take this broker out of every in-sync set until it has caught up. */
  public void distrustBroker() throws Exception {
    Files.deleteIfExists(brokerEpoch);
    new CleanShutdownFileHandler(folder.toString()).delete();
    DurableFiles.sync(folder);
  }

  /** The folders of the topics' partitions, without those that Kafka is deleting. */
  public List<Path> replicas() throws IOException {
    return newestFirst(folder, "").stream()
        .filter(child -> Files.isDirectory(child) && !child.endsWith(METADATA))
        .filter(child -> child.getFileName().toString().matches(".+-\\d+"))
        .toList();
  }

  public List<SpoolFolder> spools() throws IOException {
    return replicas().stream()
        .filter(replica -> new ReplicaFolder(replica).isSpool())
        .map(replica -> new SpoolFolder(this, replica))
        .toList();
  }

  /** While the broker is stopped, and after {@link Scrubber#repair}: what it will find. */
  public Map<StreamId, Replica> survey() throws IOException {
    Map<String, Long> trims = new LogStartOffsets(this).read();
    Map<String, Long> cuts = new OffsetFile(cutsFile()).readSealed();
    Map<StreamId, Replica> found = new HashMap<>();
    for (Map.Entry<StreamId, Path> entry : replicasByStream().entrySet()) {
      String name = entry.getValue().getFileName().toString();
      Replica replica = new ReplicaFolder(entry.getValue()).survey(trims.getOrDefault(name, 0L));
      int heldEpoch = Math.toIntExact(cuts.getOrDefault(HELD_EPOCH + name, 0L));
      Cut cut = new Cut(cuts.getOrDefault(name, 0L), heldEpoch, cuts.getOrDefault(HELD + name, 0L));
      found.put(entry.getKey(), replica.with(cut));
    }
    return found;
  }

  /** Lists the replicas that were cut off at damage, until this node has caught up again. */
  public Path cutsFile() {
    return folder.resolve("baton-cuts");
  }

  /** Call it before the replica is cut back to {@code endOffset}. */
  void rememberCut(Path replica, long endOffset, long committedOffset, long heldOffset)
      throws IOException {
    String name = replica.getFileName().toString();
    OffsetFile file = new OffsetFile(cutsFile());
    Map<String, Long> cuts = new TreeMap<>(file.readSealed());
    cuts.merge(name, committedOffset, Math::max);
    long heldEpoch =
        Math.max(
            new ReplicaFolder(replica).survey(0).epoch(),
            new LeaderEpochs(replica).before(heldOffset));
    long epochBefore = cuts.getOrDefault(HELD_EPOCH + name, -1L);
    if (heldEpoch > epochBefore) {
      cuts.put(HELD_EPOCH + name, heldEpoch);
      cuts.put(HELD + name, heldOffset);
    } else if (heldEpoch == epochBefore) {
      cuts.merge(HELD + name, heldOffset, Math::max);
    }
    file.writeSealed(cuts);
    new CommittedOffsets(this).lowerTo(replica, endOffset);
  }

  /** For a replica that has been cut: its records below that offset count as committed. */
  public void raiseCut(StreamId stream, long committedOffset) throws IOException {
    OffsetFile file = new OffsetFile(cutsFile());
    Map<String, Long> cuts = new TreeMap<>(file.readSealed());
    cuts.merge(replicasByStream().get(stream).getFileName().toString(), committedOffset, Math::max);
    file.writeSealed(cuts);
  }

  /** Without the spools, which differ from node to node. */
  public Map<StreamId, Path> replicasByStream() throws IOException {
    Map<StreamId, Path> found = new HashMap<>();
    for (Path replica : replicas()) {
      if (!new ReplicaFolder(replica).isSpool()) {
        new ReplicaFolder(replica).stream().ifPresent(stream -> found.put(stream, replica));
      }
    }
    return found;
  }

  /** The replicas, and the controller's. */
  List<Path> logs() throws IOException {
    return Stream.concat(replicas().stream(), Stream.of(controllerLog())).toList();
  }

  /** For a peer that mends its copy: whole batches from that offset on, or none. */
  public byte[] batchesFrom(StreamId stream, long offset) throws IOException {
    Path replica = replicasByStream().get(stream);
    if (replica != null) {
      for (Segment segment : segmentsOf(replica).reversed()) {
        if (segment.baseOffset() <= offset) {
          return segment.batchesFrom(offset);
        }
      }
    }
    return new byte[0];
  }

  /** Oldest first. */
  public static List<Segment> segmentsOf(Path replica) throws IOException {
    return newestFirst(replica, ".log").reversed().stream().map(Segment::new).toList();
  }

  /**
   * True for those at which Kafka may cut the log off as it starts, and for all segments if the
   * scrubber found damage in the last run. A broker that is distrusted may read any of them.
   */
  boolean needsCheck(Segment segment, int newerSegments) throws IOException {
    return newerSegments < RECOVERED_SEGMENTS
        || trustedBrokerEpoch().isEmpty()
        || !Files.exists(segment.index())
        || !Files.exists(recoveryPoints())
        || Files.exists(suspicion);
  }

  /** Without it, a broker that is in doubt reads every segment as it starts. */
  Path recoveryPoints() {
    return folder.resolve("recovery-point-offset-checkpoint");
  }

  void raiseSuspicion() throws IOException {
    Files.writeString(suspicion, "");
  }

  /** Call it once every replica has been repaired. */
  public void clearSuspicion() throws IOException {
    Files.deleteIfExists(suspicion);
  }

  private static RaftPosition endOf(Path segment) throws IOException {
    return lastBatchOf(segment)
        .map(batch -> new RaftPosition(batch.partitionLeaderEpoch(), batch.nextOffset()))
        .orElse(RaftPosition.NONE);
  }

  /** The last one before any damage. */
  private static Optional<RecordBatch> lastBatchOf(Path file) throws IOException {
    Optional<RecordBatch> last = Optional.empty();
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    try {
      for (RecordBatch batch : MemoryRecords.readableRecords(bytes).batches()) {
        batch.ensureValid();
        last = Optional.of(batch);
      }
      return last;
    } catch (KafkaException torn) {
      return last;
    }
  }

  static List<Path> newestFirst(Path parent, String suffix) throws IOException {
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
}
