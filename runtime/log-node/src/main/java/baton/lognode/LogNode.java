package baton.lognode;

import baton.command.Protections;
import baton.command.StartTimes;
import baton.command.UsageException;
import baton.lognode.folder.CommittedOffsets;
import baton.lognode.folder.ControllerLogReader;
import baton.lognode.folder.DiskTrust;
import baton.lognode.folder.ForeignFolders;
import baton.lognode.folder.IdentityCopy;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.LogStartOffsets;
import baton.lognode.folder.MetadataFileChecks;
import baton.lognode.folder.Scrubber;
import baton.lognode.folder.SoleVoter;
import baton.lognode.folder.SpoolDoubts;
import baton.lognode.folder.SpoolFolder;
import baton.lognode.folder.SpoolRepair;
import baton.lognode.folder.VoterAddresses;
import baton.server.files.FolderLock;
import baton.server.kafka.status.AddressChange;
import baton.server.kafka.status.BatchRequest;
import baton.server.kafka.status.CloseClients;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.PeerRequest;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.SpoolRequest;
import baton.server.kafka.status.StatusServer;
import baton.server.kafka.status.StreamId;
import baton.server.net.PeerTls;
import baton.server.timing.DelayReporter;
import baton.server.timing.PauseMeter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one log node. It checks and repairs the data folder, waits until the other nodes confirm
 * that starting on this disk cannot lose acknowledged records ({@link Admission}), and then starts
 * Kafka and the threads that watch its disk.
 */
public final class LogNode {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLL_MILLIS = 50;
  private static final int ASK_MILLIS = 500;
  private static final int NOTE_MILLIS = 500;
  private static final int SYNC_MILLIS = 10_000;
  private static final int FIRST_SYNC_POLL_MILLIS = 200;
  private static final int TAKEOVER_POLL_MILLIS = 20;
  private static final int LAST_CHANCE_MILLIS = 100;
  private static final int RESIGNATION_POLL_MILLIS = 250;
  private static final Duration LATECOMERS_CHANCE = Duration.ofSeconds(10);
  private static final Duration SUCCESSORS_CHANCE = Duration.ofSeconds(4);

  private final LogNodeSettings settings;
  private final KafkaConfig config;
  private final KafkaFolder folder;
  private final LogPin pin;
  private final Peers peers;
  private final AddressChanges addressChanges;
  private final ControllerLogReader controllerLog;
  private final RaftFilter filter;
  private final Pledges pledges;
  private final Admission admission;
  private final OwnSpools spools;
  private final DiskProbe disk = new DiskProbe();
  private final PauseMeter pauses = new PauseMeter(new DelayReporter(Long.MAX_VALUE));
  private final SelfFencer fencer = new SelfFencer(disk, pauses::pausedNanos, this::healthOfPeers);
  private volatile Optional<RunningKafka> started = Optional.empty();
  private volatile boolean running;
  private volatile boolean serving;
  private volatile boolean stopping;
  private volatile boolean isTrusted;

  public LogNode(LogNodeSettings settings, Optional<PeerTls> tls) throws IOException {
    this.settings = settings;
    config = KafkaConfig.fromProps(settings.forKafka(), false);
    ForeignFolders.refuseAnyIn(settings.folder());
    folder = new KafkaFolder(settings.folder());
    pin = LogPin.of(settings);
    peers = new Peers(settings, tls, this::status);
    addressChanges = new AddressChanges(peers);
    controllerLog = new ControllerLogReader(folder);
    filter = new RaftFilter(peers::controller);
    pledges = new Pledges(peers, filter, () -> started.flatMap(RunningKafka::position));
    spools = new OwnSpools(settings, folder);
    admission = new Admission(settings, folder, peers, pledges);
  }

  /** Runs until the process is told to end. */
  public void run() throws Exception {
    try (var _ = FolderLock.take(settings.folder())) {
      new DiskSpace(settings.folder()).watch();
      new Protections().with("--peer-cert", peers.tls().isPresent()).keepIn(settings.folder());
      start(new DiskTrust(settings.folder()).take(Instant.now())).awaitShutdown();
    }
  }

  /**
   * @param trustDisk skips the question to the other nodes, on the operator's word
   */
  private RunningKafka start(boolean trustDisk) throws Exception {
    StartTimes times = new StartTimes();
    times.ended("launch");
    checkFiles(trustDisk);
    isTrusted = trustDisk;
    admission.survey();
    pledges.takeOverFromLastRun();
    StatusServer.serve(
        settings.statusServer(settings.self()), peers.tls(), this::status, new Answers());
    for (int peer : settings.others()) {
      Watches.repeated(
          "address-" + peer, AddressChanges.POLL_MILLIS, () -> addressChanges.announceTo(peer));
    }
    pledges.start();
    times.ended("checking the files");
    if (trustDisk) {
      pledges.trusted();
      admission.forgetCuts();
      voteAloneIfTheMajorityIsLost();
    } else {
      admission.awaitVote();
      new SpoolDoubts(folder).noteStart(admission.mark());
      times.ended("waiting for peers");
    }
    new VoterAddresses(
            LogNodeSettings.CONTROLLER_LISTENER,
            admission.heardPeers().stream()
                .collect(Collectors.toMap(node -> node, peers::controller)))
        .writeTo(folder);
    LogStartOffsets trims = new LogStartOffsets(folder);
    trims.lowerToOurCopy();
    running = true;
    RunningKafka kafka = new RunningKafka(config, this::prepareToStop);
    kafka.startController(filter);
    started = Optional.of(kafka);
    Watches.repeated("leader-elector", POLL_MILLIS, new LeaderElector(kafka, this::holdings)::poll);
    ResignationPolicy resignations = new ResignationPolicy();
    Watches.repeated(
        "resignations", RESIGNATION_POLL_MILLIS, () -> resignIfInTheWay(kafka, resignations));
    if (settings.balancesLeaders()) {
      Watches.repeated(
          "preferred-leaders",
          Math.clamp(
              TimeUnit.SECONDS.toMillis(config.leaderImbalanceCheckIntervalSeconds()),
              0,
              Integer.MAX_VALUE),
          new PreferredLeaders(kafka, peers)::restore);
    }
    Watches.repeated("lost-majority", LostMajority.POLL_MILLIS, new LostMajority(peers)::poll);
    Watches.repeated(
        "lost-copies", LostCopies.POLL_MILLIS, new LostCopies(kafka, peers, this::holdings)::poll);
    Watches.repeated(
        "controller-committed",
        NOTE_MILLIS,
        () -> {
          new CommittedOffsets(folder).noteController(kafka.committed());
          controllerLog.keepElections();
        });
    admission.awaitHarmlessBroker(kafka);
    spools.openBeforeTheBroker(kafka.image(), trustDisk);
    Watches.vital("log-start-offsets", () -> trims.keepCopying(kafka::replicasByName));
    kafka.startBroker(folder.salvage());
    Watches.repeated("spool-notes", POLL_MILLIS, () -> spools.follow(kafka));
    Watches.vital(
        "committed-offsets",
        () -> new CommittedOffsets(folder).keepCopying(kafka::committedOffsets));
    // In this order, or a crash in between would leave what looks like a folder of 0.2.0.
    new IdentityCopy(folder, settings.self()).keep();
    folder.rememberBrokerEpoch(kafka.brokerEpoch());
    awaitVote(kafka);
    if (admission.isVouchedFor()) {
      awaitSync(kafka);
    }
    serving = true;
    times.ended("starting Kafka");
    LOG.info("Log node {} serves at {}", settings.self(), settings.nodes().get(settings.self()));
    LOG.info("{}", times);
    watch(kafka);
    loadCompression();
    return kafka;
  }

  /**
   * Only a leader decompresses appends. It would otherwise load that library as it takes over its
   * first stream, while every reply waits.
   */
  private static void loadCompression() {
    MemoryRecords.withRecords(Compression.lz4().build(), new SimpleRecord(new byte[1 << 10]))
        .records()
        .forEach(record -> record.ensureValid());
  }

  private final class Answers implements StatusServer.Requests {
    @Override
    public byte[] answer(PeerRequest request) throws IOException {
      return switch (request) {
        case BatchRequest batches -> new Donors(peers, folder).answer(batches);
        case SpoolRequest spool -> spools.answer(spool, started);
        case AddressChange change -> {
          addressChanges.consider(change);
          yield new byte[0];
        }
        case CloseClients _ -> {
          started.ifPresent(RunningKafka::closeClientConnections);
          yield new byte[0];
        }
      };
    }

    @Override
    public int folderId() throws IOException {
      return FolderId.of(settings.folder(), settings.nodes().get(settings.self()).toString());
    }

    @Override
    public long setAsideCount() throws IOException {
      return folder.salvage().setAsideCount();
    }
  }

  /** Empty if this node has caught up, so that the log can do without any one other. */
  Optional<String> whyNotReady() {
    if (stopping) {
      return Optional.of("stopping");
    } else if (!serving) {
      return Optional.of("starting");
    }
    RunningKafka kafka = started.orElseThrow();
    if (!kafka.hasVote() || !kafka.hearsController()) {
      return Optional.of("no controller");
    }
    return kafka.isInSyncEverywhere() ? Optional.empty() : Optional.of("catching up");
  }

  private void prepareToStop() {
    stopping = true;
    pledges.prepareToStop();
  }

  private void watch(RunningKafka kafka) {
    Watches.vital("disk-probe", () -> disk.run(folder.resolve("baton-probe")));
    pauses.start(() -> !stopping);
    Watches.repeated("self-fencer", SlowDiskPolicy.TICK_MILLIS, () -> fencer.tick(kafka));
    ControllerChangeDetector changes = new ControllerChangeDetector(settings.self());
    Watches.repeated(
        "controller-changes", TAKEOVER_POLL_MILLIS, () -> fenceSilentPredecessor(kafka, changes));
    Watches.repeated(
        "single-syncs",
        SingleSyncLog.POLL_MILLIS,
        () -> SingleSyncLog.installIn(kafka.logs(), kafka::wakeFollowers));
    Watches.repeated("first-sync", FIRST_SYNC_POLL_MILLIS, () -> noteFirstSync(kafka));
    Watches.repeated("pin", FIRST_SYNC_POLL_MILLIS, () -> pin.moveTo(ownHoldings().topicIds()));
    Watches.repeated("missed-peers", NOTE_MILLIS, admission::watchMissedPeers);
    Watches.repeated("metadata-age", FIRST_SYNC_POLL_MILLIS, kafka::hearsController);
    Watches.repeated("cuts", FIRST_SYNC_POLL_MILLIS, () -> admission.watchCuts(kafka));
    // Readers ask only a stream's leader, so they reach a good copy only once this node is gone.
    Watches.vital("scrubber", () -> awaitDamage(kafka));
  }

  private void noteFirstSync(RunningKafka kafka) throws IOException {
    if ((isTrusted || !folder.wasInSync()) && kafka.isInSyncEverywhere()) {
      folder.markInSync();
      isTrusted = false;
    }
  }

  private void awaitDamage(RunningKafka kafka) throws IOException, InterruptedException {
    Path damaged = new Scrubber(folder).pass(kafka::logs);
    if (damaged.startsWith(folder.controllerLog())) {
      // The controller works from memory. To stop while another node is down would stop the log.
      LOG.error("{} is damaged; this node stops as soon as all the others are up", damaged);
      while (!peers.askAll(ASK_MILLIS).stream().allMatch(Optional::isPresent)) {
        Thread.sleep(ASK_MILLIS);
      }
    }
    LOG.error("{} is damaged; start this node again, and it will rebuild", damaged);
  }

  private void checkFiles(boolean trustDisk) throws Exception {
    folder.markInSyncIfUpgraded();
    if (new IdentityCopy(folder, settings.self()).restore()) {
      LOG.error("{} was missing or damaged; it is now as it was written", folder.identityFile());
    }
    for (SpoolFolder spool : folder.spools()) {
      new SpoolRepair(spool).run();
    }
    for (Path file : new MetadataFileChecks(folder).mendTopicIds()) {
      LOG.error("{} was missing or damaged; it now names the right topic", file);
    }
    if (trustDisk) {
      requireWholeFolder();
    } else {
      giveUpIfDamaged();
      new Scrubber(folder).repairSmallParts();
      admission.repair();
    }
  }

  /**
   * The way back from the loss of half the disks or more. A node that is down may still have its
   * own.
   */
  private void voteAloneIfTheMajorityIsLost() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<NodeStatus> heard;
    do { // Where a disk is seen to be lost, a node that starts together with this one gets time.
      Thread.sleep(POLL_MILLIS);
      heard = peers.askAll(Peers.PATIENT_MILLIS).stream().flatMap(Optional::stream).toList();
    } while (heard.size() < settings.nodes().size()
        && !heard.stream().allMatch(NodeStatus::voting)
        && System.nanoTime() - startNanos < LATECOMERS_CHANCE.toNanos());
    if (heard.size() < settings.nodes().size()) {
      return;
    }
    List<NodeStatus> others = settings.others().stream().map(heard::get).toList();
    if (RejoinCheck.soleVoterAmong(heard).equals(OptionalInt.of(settings.self()))) {
      LOG.warn("Too few log nodes have kept their disks; the log goes on from this one");
      SoleVoter.appoint(
          folder,
          LogNodeSettings.CONTROLLER_LISTENER,
          settings.controller(settings.self()),
          others.stream().mapToInt(node -> node.election().epoch()).max().orElse(0));
    }
  }

  private void requireWholeFolder() throws IOException {
    MetadataFileChecks files = new MetadataFileChecks(folder);
    List<Path> damaged = new ArrayList<>(files.damagedCheckpoints());
    files.damagedEssential().ifPresent(damaged::add);
    if (!damaged.isEmpty()) {
      throw new UsageException(
          damaged.getFirst()
              + " is damaged, so this disk cannot be trusted; start this node again.");
    }
    if (folder.clusterId().isEmpty()) {
      throw new UsageException("A trusted folder must hold this node's data.");
    }
  }

  /**
   * If a file that Kafka cannot do without is damaged, has the node start as on an empty disk. It
   * refuses if another node has lost its disk too.
   */
  private void giveUpIfDamaged() throws IOException, InterruptedException {
    Optional<Path> damaged = new MetadataFileChecks(folder).damagedEssential();
    if (damaged.isEmpty()) {
      return;
    }
    LOG.error(
        "{} is damaged; this node starts afresh, and catches up from the others", damaged.get());
    for (int node : settings.others()) {
      if (!peers.hear(node).voting()) {
        throw new UsageException(
            "%s is damaged, and the log node at %s has lost its disk too. Mend the file, or start this node again once that one serves."
                .formatted(damaged.get(), settings.nodes().get(node)));
      }
    }
    folder.salvage().giveUp(damaged.get());
    giveUpIfDamaged(); // A replica that has stayed may have such a file too.
  }

  /**
   * A controller that was voted out has been silent for as long as a broker's session lasts, unless
   * it resigned, and then it answers.
   */
  private void fenceSilentPredecessor(RunningKafka kafka, ControllerChangeDetector changes)
      throws InterruptedException {
    OptionalInt replaced = changes.observe(kafka.leadingController(), kafka.isActiveController());
    if (replaced.isPresent()
        && peers.askQuickly(replaced.getAsInt(), LAST_CHANCE_MILLIS).isEmpty()
        && kafka.fence(replaced.getAsInt())) {
      LOG.warn(
          "Fenced log node {}, which was the controller and does not answer", replaced.getAsInt());
    }
  }

  /** A controller that only resigned would win the next election. */
  private void resignIfInTheWay(RunningKafka kafka, ResignationPolicy resignations) {
    List<Integer> running =
        kafka.isActiveController()
            ? LeaderElector.awaitedBrokers(kafka.image()).stream()
                .filter(node -> node != settings.self())
                .filter(
                    node ->
                        peers.askQuickly(node, ASK_MILLIS).filter(NodeStatus::serving).isPresent())
                .toList()
            : List.of();
    if (resignations.isDue(!running.isEmpty(), System.nanoTime() / 1_000_000)) {
      LOG.warn(
          "Streams wait for log node {}, which cannot call this controller, so it resigns",
          running);
      filter.loseElectionsFor(SUCCESSORS_CHANCE);
      kafka.resignIfControllerLeads();
    }
  }

  private List<LogNodeHealth> healthOfPeers() {
    return peers.healthOfOthers(ASK_MILLIS);
  }

  private List<Optional<Holdings>> holdings() {
    return IntStream.range(0, settings.nodes().size())
        .mapToObj(
            node ->
                node == settings.self()
                    ? Optional.of(ownHoldings())
                    : peers.ask(node, ASK_MILLIS).map(NodeStatus::holdings))
        .toList();
  }

  /** The broker opens its replicas one by one. Until it serves, the rest are as they were found. */
  private Holdings ownHoldings() {
    Holdings found = admission.holdings();
    Map<StreamId, Replica> replicas = new HashMap<>(serving ? Map.of() : found.replicas());
    started.ifPresent(kafka -> replicas.putAll(kafka.replicasByStream()));
    replicas.replaceAll((stream, replica) -> replica.with(found.of(stream).cut()));
    return new Holdings(
        replicas,
        found.behind(),
        found.writtenMillis(),
        found.wasInSync(),
        isTrusted,
        pin.topicIds(),
        found.writtenMillisByMissedPeer());
  }

  private NodeStatus status() throws IOException {
    Optional<PledgeStatus> pledge = pledges.status();
    Optional<RaftPosition> position = started.flatMap(RunningKafka::position);
    ControllerLogReader.End end = controllerLog.read();
    return new NodeStatus(
        folder.clusterId(),
        position.orElse(end.position()),
        folder.election(),
        running || admission.isAboutToRun(),
        folder.isVoting() && folder.mayBelongTo(settings.self()),
        serving,
        fencer.health(),
        ownHoldings(),
        pledge,
        new QuorumView(
            folder.directoryId(),
            end.voters(),
            admission.mark(),
            List.copyOf(peers.addresses()),
            controllerLog.history()));
  }

  /**
   * Whoever restarts nodes in turn goes on once this one serves, and the voucher cannot restart
   * while it has the only complete copies. But a stream may need the third node, so this gives up.
   */
  private void awaitSync(RunningKafka kafka) throws InterruptedException {
    for (int waited = 0;
        waited < SYNC_MILLIS && !kafka.isInSyncEverywhere();
        waited += POLL_MILLIS) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void awaitVote(RunningKafka kafka) throws IOException, InterruptedException {
    while (!folder.isVoting() && !kafka.hasVote()) {
      Thread.sleep(POLL_MILLIS);
    }
    folder.markVoting();
  }
}
