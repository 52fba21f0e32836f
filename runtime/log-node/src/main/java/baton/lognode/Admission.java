package baton.lognode;

import baton.command.UsageException;
import baton.lognode.folder.CommittedOffsets;
import baton.lognode.folder.InSyncHistory;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Mender;
import baton.lognode.folder.MetadataFileChecks;
import baton.lognode.folder.MissedPeers;
import baton.lognode.folder.Scrubber;
import baton.server.files.DurableFiles;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.NodeStatus;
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
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The waits of a starting node, which cannot tell whether its disk is an old one: before its
 * controller may vote ({@link DiskCheck}), and before its broker may run ({@link ReplicaCheck}).
 * Those two decide. This asks the other nodes, and changes the files.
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
  private final MissedPeers missedPeers;

  /** The replicas with records behind damage, which are neither mended nor cut off yet. */
  private final Set<Path> gapped = new HashSet<>();

  private int pollsWithCuts;
  private volatile Map<StreamId, Replica> replicas = Map.of();
  private volatile Set<StreamId> behind = Set.of();
  private volatile long writtenMillis;
  private volatile DiskCheck diskCheck;

  /** The latest from each node. It stays empty on a trusted disk. */
  private List<NodeStatus> nodes = List.of();

  /** The other nodes that were heard, if one was not. That one then counts as an empty disk. */
  private List<Integer> vouchers = List.of();

  /** As of the last run. It is read only if damage hides records that no other node has. */
  private Optional<InSyncHistory> inSyncHistory = Optional.empty();

  Admission(LogNodeSettings settings, KafkaFolder folder, Peers peers, Pledges pledges) {
    this.pledges = pledges;
    this.settings = settings;
    this.folder = folder;
    this.peers = peers;
    donors = new Donors(peers, folder);
    missedPeers = new MissedPeers(folder);
    diskCheck = DiskCheck.atStart(settings.self());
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
    folder.syncLastAppends();
    Map<StreamId, Replica> found = new HashMap<>(folder.survey());
    Map<StreamId, Path> folders = folder.replicasByStream();
    found.replaceAll(
        (stream, replica) ->
            gapped.contains(folders.get(stream)) ? replica.with(Cut.UNDECIDED) : replica);
    replicas = found;
    // A date that is yet to come shows that a clock was set back, and so says nothing.
    long lastMillis = folder.writtenMillis();
    writtenMillis = lastMillis > System.currentTimeMillis() ? 0 : lastMillis;
    missedPeers.read();
  }

  /** What the disk held before the broker started. */
  Holdings holdings() {
    return new Holdings(
        replicas,
        behind,
        writtenMillis,
        folder.wasInSync(),
        false,
        Set.of(),
        missedPeers.writtenMillisByPeer());
  }

  /** While the broker serves. A peer that serves has had its chance to judge this disk. */
  void watchMissedPeers() throws IOException {
    for (int peer : missedPeers.writtenMillisByPeer().keySet()) {
      if (!settings.others().contains(peer)
          || peers.ask(peer, ASK_MILLIS).filter(NodeStatus::serving).isPresent()) {
        missedPeers.heardServing(peer);
      }
    }
  }

  /** Returns once this node's controller can be started. It formats an empty folder. */
  void awaitVote() throws Exception {
    for (int polls = 0; !(diskCheck.action() instanceof DiskCheck.Start); polls++) {
      if (polls > 0 && !diskCheck.isAboutToRun()) {
        Thread.sleep(POLL_MILLIS);
      }
      List<Optional<NodeStatus>> round = peers.hearAll(diskCheck::areEnough);
      noteVouchers(diskCheck.vouchersIn(round));
      List<NodeStatus> answers = diskCheck.withUnheard(round);
      DiskCheck next = diskCheck.heard(round);
      if (isFolderInOrder(answers, next, polls % POLLS_BETWEEN_REMINDERS == 0)) {
        diskCheck = next;
        carryOut(next.action(), answers, polls);
      } else {
        diskCheck = diskCheck.skipped();
      }
    }
  }

  private void noteVouchers(List<Integer> heard) {
    if (heard.size() == 1 && !heard.equals(vouchers)) {
      LOG.info(
          "Log node {} vouches for this one, so it checks its disk without the third",
          heard.getFirst());
    }
    vouchers = heard;
  }

  private void carryOut(DiskCheck.Action action, List<NodeStatus> answers, int polls)
      throws Exception {
    switch (action) {
      case DiskCheck.Wait reason -> {
        if (reason == DiskCheck.Wait.OTHER_LOG || reason == DiskCheck.Wait.FORGOTTEN) {
          giveUpEveryStream(answers);
        }
        if (polls % POLLS_BETWEEN_REMINDERS == 0) {
          explain(reason, answers, polls > 0);
        }
      }
      case DiskCheck.StartAfresh reason -> startAfresh(reason);
      case DiskCheck.Format(String id, boolean isFounder) ->
          new StorageFormatter(settings, folder)
              .format(id.isEmpty() ? Uuid.randomUuid().toString() : id, isFounder);
      case DiskCheck.NoteVote _ -> folder.markVoting();
      case DiskCheck.Abstain(int epoch) -> folder.abstainThrough(epoch);
      case DiskCheck.Confirm _ -> {}
      case DiskCheck.Start start -> {
        for (int peer : settings.others()) {
          if (!heardPeers().contains(peer)) {
            missedPeers.startWithout(peer, writtenMillis);
          }
        }
        folder.vouchForBroker();
        folder.abstainThrough(start.epoch());
        if (start.vouchers().size() == 1) {
          pledges.admittedBy(start.vouchers().getFirst(), mark());
        } else {
          pledges.admitted(mark());
        }
      }
    }
  }

  private void startAfresh(DiskCheck.StartAfresh reason) throws IOException {
    Path file =
        reason == DiskCheck.StartAfresh.WRONG_LEADER
            ? folder.electionFile()
            : folder.identityFile();
    if (reason == DiskCheck.StartAfresh.NO_VOTE) {
      LOG.warn("This disk has no vote, so this node joins as a new one. It keeps its records");
    } else {
      LOG.error("{} is damaged, by what the others say; this node starts afresh", file);
    }
    folder.salvage().giveUp(file);
  }

  /** Every start waits for a moment, so only a wrong disk is reported at once. */
  private void explain(DiskCheck.Wait reason, List<NodeStatus> answers, boolean hasLasted) {
    String text =
        switch (reason) {
          case OTHER_LOG ->
              "This folder holds another log than most log nodes do, so this node stays out. Start it on its own disk, or on an empty folder.";
          case LOGS_DIFFER ->
              "The log nodes hold data of different clusters, so none starts. Start the wrong ones on their own disks, or on empty folders.";
          case NOT_AS_PINNED ->
              "Some log nodes last served another log than their folders hold, so none starts. Start them on their own disks. To go on with these folders instead, delete the pin of each such node, and start it again. This node's is %s."
                  .formatted(LogPin.of(settings).file());
          case FORKED ->
              "The log nodes' folders hold two histories of this log, so this node stays out. Some nodes have run on old copies, and another has a later folder. Keep one history, and start the nodes of the other on empty folders.";
          case FORGOTTEN ->
              "This folder is older than anything that the other log nodes remember, so it may hold another history, and this node stays out. Start it on an empty folder.";
          case FOR_PEERS -> "Waiting for the first node in --log to begin a new log.";
          case KNOWN_ELSEWHERE ->
              "Another log node looks for this one at another address. Stop the node that runs there, and check the order of --log.";
          case BEHIND ->
              "This disk is behind, so it votes only once the other log nodes have caught up with each other. Leave them all running, each on its disk.";
          case LOST_MAJORITY -> LostMajority.ADVICE;
        };
    if (reason == DiskCheck.Wait.OTHER_LOG
        || reason == DiskCheck.Wait.LOGS_DIFFER
        || reason == DiskCheck.Wait.NOT_AS_PINNED) {
      LOG.error(
          "{} In the order of --log, they hold {}",
          text,
          new IdentityCheck(answers).descriptions());
    } else if (hasLasted && reason == DiskCheck.Wait.FORKED) {
      LOG.error(
          "{} In the order of --log, their last controllers were elected at {}",
          text,
          answers.stream().map(node -> node.quorum().history().lastElection()).toList());
    } else if (hasLasted) {
      LOG.warn("{}", text);
    }
  }

  /** From then on, the others must count this node's vote. */
  boolean isAboutToRun() {
    return diskCheck.isAboutToRun();
  }

  RaftPosition mark() {
    return diskCheck.mark();
  }

  boolean isVouchedFor() {
    return !vouchers.isEmpty();
  }

  /** The peers that answered in the last round. */
  List<Integer> heardPeers() {
    return isVouchedFor() ? vouchers : settings.others();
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
      insistOnHiddenRecordsIn(streamsWithOldPartners()); // A missing node may have come.
    }
    if (!behind.isEmpty()) {
      LOG.info("This node is behind in {} streams, and catches up before it leads", behind.size());
    }
    if (missingIn(kafka.image()).anyMatch(behind::contains)) {
      folder.forgetInSync();
    }
    behind = Set.of();
  }

  private boolean isHarmless(MetadataImage image, boolean inDoubt) throws IOException {
    if (!isVouchedFor()) {
      // A replacement is behind even where no other node has more, since the lost disk may have
      // had.
      boolean isReplacement = !folder.wasInSync() && !mark().equals(RaftPosition.NONE);
      if (!nodes.isEmpty()) {
        behind =
            Stream.concat(
                    check().behind(settings.self()).stream(),
                    missingIn(image).filter(_ -> isReplacement))
                .collect(Collectors.toUnmodifiableSet());
      }
      boolean isWhole = !inDoubt && !isReplacement && behind.isEmpty();
      // Workers tell from a spool's leader epoch whether its node has restarted, and so may be on
      // an old disk. Kafka begins a new one when it fences the last run's broker.
      boolean mayGoOn =
          isWhole && folder.spools().isEmpty() && LeaderElector.spools(image).isEmpty();
      return !hasTheOnlyCutRecords(behind) && (mayGoOn || isBarred(image));
    }
    // Only Kafka can tell whether a voucher's copy of a stream is complete. If it is, the voucher
    // comes to lead it. If not, nobody does until the missing node is back.
    Map<StreamId, Leadership> streams = LeaderElector.leaderships(image);
    behind = Set.copyOf(streams.keySet());
    Set<StreamId> leaderless = new HashSet<>(behind);
    leaderless.removeIf(stream -> vouchers.contains(streams.get(stream).leader()));
    return !hasTheOnlyCutRecords(leaderless) && isBarred(image);
  }

  /** The streams that this node is to hold, and of which it has found no copy. */
  private Stream<StreamId> missingIn(MetadataImage image) {
    return LeaderElector.leaderships(image).entrySet().stream()
        .filter(stream -> stream.getValue().replicas().contains(settings.self()))
        .map(Map.Entry::getKey)
        .filter(stream -> !replicas.containsKey(stream));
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
        && image.offset() + 1 >= mark().endOffset()
        && !(image.cluster().broker(settings.self()) instanceof BrokerRegistration old
            && !old.fenced())
        && behind.stream()
            .filter(streams::containsKey)
            .noneMatch(stream -> streams.get(stream).candidates().contains(settings.self()));
  }

  /** Mends whatever the answers show to be wrong with the replicas. False if they are now stale. */
  private boolean isFolderInOrder(List<NodeStatus> answers, DiskCheck next, boolean isTimeToRemind)
      throws Exception {
    if (mendTopicIds(answers)) {
      return false;
    }
    try {
      if (!gapped.isEmpty()) {
        mendGaps(answers);
        return false;
      }
      return answers.stream().noneMatch(node -> node.holdings().isMending())
          && isOwnFolder(answers, isTimeToRemind)
          && !(next.isAboutToRun() && RejoinCheck.awaitsAVerdict(settings.self(), answers))
          && (!next.isOfThisLog() || compareReplicas(answers));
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

  private boolean isOwnFolder(List<NodeStatus> answers, boolean isTimeToRemind) throws IOException {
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
    return true;
  }

  /** False if it has changed a replica. */
  private boolean compareReplicas(List<NodeStatus> answers) throws IOException {
    nodes = new IdentityCheck(answers).believed();
    if (replaceReplicasThatLostTheirStart()) {
      survey();
      return false;
    }
    if (insistOnHiddenRecordsBesideAnOldDisk()) {
      return false;
    }
    behind = check().behind(settings.self());
    return true;
  }

  /**
   * A disk that has gone back may have had the records that another's damage hides. The signs of
   * that do not last, so the damaged node writes its verdict into its cuts. True if this node has
   * just done so.
   */
  private boolean insistOnHiddenRecordsBesideAnOldDisk() throws IOException {
    Set<StreamId> hidden = check().streamsInDoubt(settings.self());
    if (!hidden.isEmpty() && inSyncHistory.isEmpty()) {
      inSyncHistory = Optional.of(InSyncHistory.read(folder, settings.graceTicks()));
    }
    if (insistOnHiddenRecordsIn(
        showsAnOldDisk(settings.self()) ? hidden : streamsWithOldPartners())) {
      return true;
    }
    // A node of 0.3.0 writes no verdict.
    List<NodeStatus> judged = new ArrayList<>(nodes);
    for (int node = 0; node < nodes.size(); node++) {
      if (showsAnOldDisk(node)) {
        judged.set(node, nodes.get(node).with(check().withHiddenRecordsCommitted(node)));
      }
    }
    nodes = judged;
    return false;
  }

  private boolean showsAnOldDisk(int node) {
    return !isVouchedFor() && RejoinCheck.showsAnOldDisk(node, nodes);
  }

  private Set<StreamId> streamsWithOldPartners() {
    int self = settings.self();
    return inSyncHistory.stream()
        .flatMap(
            history ->
                check().streamsInDoubt(self).stream()
                    .filter(stream -> history.haveAllPartnersGoneBack(self, stream, nodes)))
        .collect(Collectors.toSet());
  }

  /** False if there are no such streams. */
  private boolean insistOnHiddenRecordsIn(Set<StreamId> streams) throws IOException {
    if (streams.isEmpty()) {
      return false;
    }
    int self = settings.self();
    Holdings committed = check().withHiddenRecordsCommitted(self);
    Map<StreamId, Replica> raised = new HashMap<>(replicas);
    for (StreamId stream : streams) {
      folder.raiseCut(stream, committed.of(stream).cut().committedOffset());
      raised.put(stream, committed.of(stream));
    }
    replicas = raised;
    nodes = new ArrayList<>(nodes);
    nodes.set(self, nodes.get(self).with(holdings()));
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
