package baton.lognode;

import baton.command.UsageException;
import baton.lognode.folder.CommittedOffsets;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Mender;
import baton.lognode.folder.MetadataFileChecks;
import baton.lognode.folder.Scrubber;
import baton.server.files.DurableFiles;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StreamId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The waits of a starting node, which cannot tell whether its disk is an old one: before its
 * controller may vote ({@link RejoinCheck}), and before its broker may run ({@link ReplicaCheck}).
 * It hears every other node, or else the one that holds its {@link Pledge}. Of four or more, it can
 * do without one while the rest serve.
 */
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLL_MILLIS = 50;
  private static final int POLLS_BETWEEN_REMINDERS = 200;
  private static final int CUT_POLLS_BETWEEN_REMINDERS = 50;
  private static final int ASK_MILLIS = 200;

  private final LogNodeSettings settings;
  private final KafkaFolder folder;
  private final Peers peers;
  private final Pledges pledges;
  private final Donors donors;

  /** The replicas with records behind damage, which are neither mended nor cut off yet. */
  private final Set<Path> gapped = new HashSet<>();

  private int pollsWithCuts;
  private volatile Map<StreamId, Replica> replicas = Map.of();
  private volatile Set<StreamId> behind = Set.of();
  private volatile long writtenMillis;
  private volatile boolean isAboutToRun;

  /** The latest from each node. It stays empty on a trusted disk. */
  private List<NodeStatus> nodes = List.of();

  private RaftPosition mark = RaftPosition.NONE;

  /** The other nodes that were heard, if one was not. That one then counts as an empty disk. */
  private List<Integer> vouchers = List.of();

  Admission(LogNodeSettings settings, KafkaFolder folder, Peers peers, Pledges pledges) {
    this.pledges = pledges;
    this.settings = settings;
    this.folder = folder;
    this.peers = peers;
    donors = new Donors(peers, folder);
  }

  /** Cuts off what is damaged, unless it may be mended once the peers are heard. */
  void repair() throws Exception {
    gapped.addAll(new Scrubber(folder).repairAllButGaps());
    if (gapped.isEmpty()) {
      folder.clearSuspicion();
    }
  }

  /** Call it after {@link #repair}, and before the node answers anybody. */
  void survey() throws IOException {
    Map<StreamId, Replica> found = new HashMap<>(folder.survey());
    Map<StreamId, Path> folders = folder.replicasByStream();
    found.replaceAll(
        (stream, replica) ->
            gapped.contains(folders.get(stream)) ? replica.with(Cut.UNDECIDED) : replica);
    replicas = found;
    writtenMillis = folder.writtenMillis();
  }

  /** What the disk held before the broker started. */
  Holdings holdings() {
    return new Holdings(replicas, behind, writtenMillis, folder.wasInSync());
  }

  /** Returns once this node's controller can be started. It formats an empty folder. */
  void awaitVote() throws Exception {
    hearAll();
    RejoinCheck rejoinCheck = RejoinCheck.after(settings.self(), nodes);
    folder.vouchForBroker();
    for (int polls = 1; !rejoinCheck.admits(nodes) || !confirms(rejoinCheck); polls++) {
      if (polls % POLLS_BETWEEN_REMINDERS == 0) {
        LOG.warn("{}", whyNoVote());
      }
      if (isVouchedFor() && RejoinCheck.hasForgottenThatItLeads(settings.self(), nodes)) {
        // The vouchers cannot elect another leader by themselves, so this node ends its own epoch.
        folder.abstainThrough(RejoinCheck.lastEpochOfAnyVote(nodes, true));
      }
      Thread.sleep(POLL_MILLIS);
      hearAll();
      rejoinCheck = rejoinCheck.loweredTo(nodes);
    }
    mark = rejoinCheck.mark();
    if (folder.isVoting()) {
      folder.abstainThrough(RejoinCheck.lastEpochOfAnyVote(nodes, vouchers.size() > 1));
    }
    if (vouchers.size() == 1) {
      LOG.info(
          "Log node {} vouches for this one, so it starts without the third", vouchers.getFirst());
      pledges.admittedBy(vouchers.getFirst(), mark);
    } else {
      pledges.admitted(mark);
    }
  }

  /**
   * A peer may restart on an old disk just after it has answered, and be admitted beside this node.
   * So this one first says that it runs, and then asks once more. Of two that do so, at least one
   * sees the other.
   */
  private boolean confirms(RejoinCheck rejoinCheck) throws IOException {
    isAboutToRun = true;
    List<Optional<NodeStatus>> again = new ArrayList<>(peers.askAll(Peers.PATIENT_MILLIS));
    again.set(settings.self(), Optional.of(nodes.get(settings.self())));
    IdentityCheck identities = new IdentityCheck(withUnheard(again));
    isAboutToRun =
        othersIn(again).equals(isVouchedFor() ? vouchers : settings.others())
            && (!isVouchedFor() || isEnough(again, folder.isVoting()))
            && !identities.isUndecided()
            && rejoinCheck.admits(identities.believed());
    return isAboutToRun;
  }

  /** From then on, the others must count this node's vote. */
  boolean isAboutToRun() {
    return isAboutToRun;
  }

  boolean isVouchedFor() {
    return !vouchers.isEmpty();
  }

  private String whyNoVote() {
    return RejoinCheck.hasLostItsMajority(nodes)
        ? LostMajority.ADVICE
        : "This disk is behind; waiting until the other log nodes agree before voting. If two disks are from before their nodes last started on empty folders, they never will: those two count as lost.";
  }

  /**
   * With the controller running: returns once the broker can be started, because Kafka cannot elect
   * it in any stream in which it is behind. The active {@link LeaderElector} sees to that, and from
   * then on the broker becomes a candidate only by catching up.
   */
  void awaitHarmlessBroker(RunningKafka kafka) throws IOException, InterruptedException {
    // A broker in doubt that starts while it is still listed as a leader begins its old epoch
    // again, at the end of a shortened replica. Kafka then forgets where the epoch before began.
    boolean inDoubt = folder.isBrokerInDoubt();
    for (int polls = 1; !isHarmless(kafka.image(), inDoubt); polls++) {
      if (polls % POLLS_BETWEEN_REMINDERS == 0) {
        LOG.warn("{}", whyNoBroker());
      }
      Thread.sleep(POLL_MILLIS);
      askAgain();
      if (!nodes.isEmpty() && !isVouchedFor()) {
        behind = check().behind(settings.self());
      }
    }
    if (!behind.isEmpty()) {
      LOG.info("This node is behind in {} streams, and catches up before it leads", behind.size());
    }
    if (!replicas.keySet().containsAll(behind)) {
      folder.forgetInSync();
    }
    behind = Set.of();
  }

  private boolean isHarmless(MetadataImage image, boolean inDoubt) {
    if (!isVouchedFor()) {
      return !hasTheOnlyCutRecords(behind) && ((!inDoubt && behind.isEmpty()) || isBarred(image));
    }
    // Only Kafka can tell whether a voucher's copy of a stream is complete. If it is, the voucher
    // comes to lead it. If not, nobody does until the missing node is back.
    Map<StreamId, Leadership> streams = LeaderElector.leaderships(image);
    behind = Set.copyOf(streams.keySet());
    Set<StreamId> leaderless = new HashSet<>(behind);
    leaderless.removeIf(stream -> vouchers.contains(streams.get(stream).leader()));
    return !hasTheOnlyCutRecords(leaderless) && isBarred(image);
  }

  /**
   * While the broker serves. Until it has caught up, the copy that makes up for a cut may be lost
   * too, and the others must then still hear of the cut.
   */
  void watchCuts(RunningKafka kafka) throws IOException {
    if (!Files.exists(folder.cutsFile())) {
      return;
    }
    if (kafka.isInSyncEverywhere()) {
      forgetCuts();
    } else if (pollsWithCuts++ % CUT_POLLS_BETWEEN_REMINDERS == 0) {
      askAgain();
      if (hasTheOnlyCutRecords(LeaderElector.leaderless(kafka.image()))) {
        LOG.warn("{}", whatIsCut());
      }
    }
  }

  void forgetCuts() throws IOException {
    Files.deleteIfExists(folder.cutsFile());
    DurableFiles.sync(settings.folder());
    Map<StreamId, Replica> plain = new HashMap<>(replicas);
    plain.replaceAll((_, replica) -> replica.with(Cut.NONE));
    replicas = plain;
  }

  /** While this node says so, no node leads those streams. */
  private boolean hasTheOnlyCutRecords(Set<StreamId> streams) {
    return streams.stream()
        .anyMatch(
            stream ->
                !holdings().of(stream).cut().equals(Cut.NONE) && check().longest(stream).isEmpty());
  }

  private String whyNoBroker() {
    return hasTheOnlyCutRecords(behind)
        ? whatIsCut()
        : "Waiting for a controller to keep this node from leading with what it lacks";
  }

  private String whatIsCut() {
    return "Records that may have been acknowledged, and that no other log node has, are missing from this node or in its damaged-* files, so the log does not serve. Bring back a disk that has them, or to go on without them, delete %s and start this node again."
        .formatted(folder.cutsFile());
  }

  private boolean isBarred(MetadataImage image) {
    Map<StreamId, Leadership> streams = LeaderElector.leaderships(image);
    return !image.isEmpty()
        && image.offset() + 1 >= mark.endOffset()
        && !(image.cluster().broker(settings.self()) instanceof BrokerRegistration old
            && !old.fenced())
        && behind.stream()
            .filter(streams::containsKey)
            .noneMatch(stream -> streams.get(stream).candidates().contains(settings.self()));
  }

  /** Also mends whatever the answers show to be wrong with this folder. */
  private void hearAll() throws Exception {
    for (int polls = 0; !hearOnce(polls % POLLS_BETWEEN_REMINDERS == 0); polls++) {
      Thread.sleep(POLL_MILLIS);
    }
    behind = check().behind(settings.self());
  }

  /** False if the nodes must be heard again. */
  private boolean hearOnce(boolean isTimeToRemind) throws Exception {
    List<NodeStatus> answers = answers();
    if (mendTopicIds(answers)) {
      return false;
    }
    try {
      if (!gapped.isEmpty()) {
        mendGaps(answers);
        return false;
      }
      return answers.stream().noneMatch(node -> node.holdings().isMending())
          && settle(answers, isTimeToRemind);
    } catch (Donors.Unreachable failure) {
      LOG.warn("{}", failure.getMessage());
      return false;
    }
  }

  /** False if none was wrong. */
  private boolean mendTopicIds(List<NodeStatus> answers) throws IOException {
    Map<String, String> corrected = new IdentityCheck(answers).correctedTopicIds(settings.self());
    for (Map.Entry<String, String> id : corrected.entrySet()) {
      LOG.error(
          "The topic ID {} is damaged; by what the others say it is {}",
          id.getKey(),
          id.getValue());
      new MetadataFileChecks(folder).replaceTopicId(id.getKey(), id.getValue());
      survey();
    }
    return !corrected.isEmpty();
  }

  /** Streams have random IDs, so a disk of another log has no records to give. */
  private void mendGaps(List<NodeStatus> answers) throws Exception {
    Map<Path, List<Mender.Donor>> donorsByReplica = new HashMap<>();
    folder
        .replicasByStream()
        .forEach((stream, replica) -> donorsByReplica.put(replica, donors.of(stream, answers)));
    for (Path replica : List.copyOf(gapped)) {
      new Scrubber(folder).repair(replica, donorsByReplica.getOrDefault(replica, List.of()));
      gapped.remove(replica);
    }
    folder.clearSuspicion();
    survey();
  }

  private List<NodeStatus> answers() throws IOException, InterruptedException {
    boolean isVoting = folder.isVoting();
    List<Optional<NodeStatus>> heard = peers.hearAll(some -> isEnough(some, isVoting));
    vouchers = heard.contains(Optional.empty()) ? othersIn(heard) : List.of();
    return withUnheard(heard);
  }

  private List<Integer> othersIn(List<Optional<NodeStatus>> heard) {
    return settings.others().stream().filter(node -> heard.get(node).isPresent()).toList();
  }

  private List<NodeStatus> withUnheard(List<Optional<NodeStatus>> heard) {
    return heard.stream().map(answer -> answer.orElseGet(this::unheard)).toList();
  }

  private boolean isEnough(List<Optional<NodeStatus>> heard, boolean isVoting) {
    // A disk without a vote makes no majority with one voucher, so it needs the third in any case.
    return RejoinCheck.areEnoughServingWithout(settings.self(), heard)
        || (isVoting
            && settings.others().stream()
                .flatMap(node -> heard.get(node).stream())
                .anyMatch(pledges::isVouchedForBy));
  }

  /** Unless a pledge has this node ignore it, it may be voting with an old disk. */
  private NodeStatus unheard() {
    boolean mayVote = vouchers.size() > 1;
    return new NodeStatus(
        "",
        RaftPosition.NONE,
        Election.NONE,
        mayVote,
        mayVote,
        false,
        LogNodeHealth.ABSENT,
        Holdings.NONE);
  }

  /** False if the nodes must be heard again. */
  private boolean settle(List<NodeStatus> answers, boolean isTimeToRemind) throws Exception {
    if (!folder.mayBelongTo(settings.self())) {
      if (isTimeToRemind) {
        LOG.error(
            "{} names another log node, so this one stays out. Start it on its own disk, or on an"
                + " empty folder, and give every node the same --log.",
            folder.identityFile());
      }
      giveUpEveryStream(answers);
      return false;
    }
    IdentityCheck identities = new IdentityCheck(answers);
    IdentityCheck.Verdict verdict = identities.verdictOn(settings.self());
    if (verdict == IdentityCheck.Verdict.OTHER_LOG || identities.isUndecided()) {
      // It goes on answering, since the others could not start without hearing from it.
      if (isTimeToRemind) {
        LOG.error(
            verdict == IdentityCheck.Verdict.OTHER_LOG
                ? "This folder holds another log than most log nodes do, so this node stays out."
                    + " Start it on its own disk, or on an empty folder. In the order of --log, they hold {}"
                : "The log nodes hold data of different clusters, so none starts. Start the wrong"
                    + " ones on their own disks, or on empty folders. In the order of --log, they hold {}",
            identities.descriptions());
      }
      if (verdict == IdentityCheck.Verdict.OTHER_LOG) {
        giveUpEveryStream(answers);
      }
      return false;
    }
    if (verdict != IdentityCheck.Verdict.AGREES) {
      boolean isId = verdict == IdentityCheck.Verdict.WRONG_CLUSTER_ID;
      Path file = isId ? folder.identityFile() : folder.electionFile();
      LOG.error("{} is damaged, by what the others say; this node starts afresh", file);
      folder.salvage().giveUp(file);
      return false;
    }
    nodes = identities.believed();
    if (folder.clusterId().isEmpty()) {
      StorageFormatter formatter = new StorageFormatter(settings, folder);
      Optional<String> clusterId = formatter.agreedClusterId(nodes);
      if (clusterId.isPresent()) {
        formatter.format(clusterId.get(), RejoinCheck.after(settings.self(), nodes).isFirstStart());
      }
      return false;
    }
    if (replaceReplicasThatLostTheirStart()) {
      survey();
      return false;
    }
    return true;
  }

  /** Kafka may know this node as the one complete replica of a stream, and would wait for it. */
  private void giveUpEveryStream(List<NodeStatus> answers) {
    behind =
        answers.stream()
            .flatMap(node -> node.holdings().replicas().keySet().stream())
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Whatever a node has said since this one stopped will do, so none is waited for. */
  private void askAgain() throws IOException {
    if (nodes.isEmpty()) {
      return;
    }
    List<Optional<NodeStatus>> answers = peers.askAll(ASK_MILLIS);
    List<NodeStatus> latest = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      latest.add(answers.get(node).orElse(nodes.get(node)));
    }
    nodes = latest;
  }

  private boolean replaceReplicasThatLostTheirStart() throws IOException {
    ReplicaCheck check = check();
    int self = settings.self();
    List<StreamId> lost =
        replicas.keySet().stream().filter(stream -> check.hasLostItsStart(self, stream)).toList();
    for (StreamId stream : lost) {
      Path replica = folder.replicasByStream().get(stream);
      String what =
          replica + " has lost records before offset " + replicas.get(stream).firstOffset();
      if (new Mender(folder, replica, donors.of(stream, nodes)).mendStart()) {
        LOG.error("{}; another log node has supplied them", what);
        continue;
      }
      long committedOffset = new CommittedOffsets(folder).byEitherNote().get(replica);
      if (!check.canBeReplaced(self, stream, committedOffset)) {
        throw new UsageException(
            what
                + ", and no other log node has its last ones. Copy the missing .log files from"
                + " another node, and start this one again.");
      }
      LOG.error("{}; this node will copy that stream from the others", what);
      folder.salvage().setAside(replica);
    }
    return !lost.isEmpty();
  }

  private ReplicaCheck check() {
    return new ReplicaCheck(nodes.stream().map(NodeStatus::holdings).toList());
  }
}
