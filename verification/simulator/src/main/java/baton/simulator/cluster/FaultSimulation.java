package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.settings.Settings;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The simulation of one seed. It starts a cluster, sends a workload while faults happen, and then
 * stops the faults and requires that the cluster answers everything and ends with the right state.
 */
public final class FaultSimulation {
  /** After the last fault, and longer than a worker's worst probation. */
  private static final long TIME_TO_RECOVER = 45 * SECOND;

  /** Wakes and answers abort at random, and each abort doubles the wait, up to five minutes. */
  private static final long TIME_TO_FINISH_PENDING = 900 * SECOND;

  private static final int SEEDS_FOR_EACH_WITH_POISON_REQUESTS = 7;

  /**
   * The paths at which an eager seed aims crashes, since one at a random time seldom meets them.
   */
  public static final List<String> EAGER_PATHS =
      List.of(
          "batch_pauses",
          "heavy_requests",
          "hurried_asks",
          "chased_links",
          "groups_handed_over",
          "gathered_requests",
          "remote_reads",
          "deposits",
          "runs_ahead",
          "direct_joins",
          "early_snapshots");

  private final long seed;
  private final List<Program> releases;
  private final EventLoop eventLoop;
  private final SimulatedCluster cluster;
  private final BackgroundSlowness slowness;
  private final LogOracle oracle;
  private final SimulatedClients clients;
  private final Set<String> aimedPaths = new HashSet<>();
  private boolean crashesBeforeSnapshots;
  private long neededBudgetBytes;
  private Optional<LayerTrials> layers = Optional.empty();
  private List<Submission.Call> possiblePoisonRequests = List.of();

  /**
   * @param workerCount zero to leave it to the seed
   * @param trace gets a line for each fault and notice, or null
   */
  public FaultSimulation(
      long seed, SimulatedWorkload workload, int workerCount, Consumer<String> trace) {
    this.seed = seed;
    releases = workload.releases();
    eventLoop = new EventLoop(seed, trace);
    int workers = workerCount > 0 ? workerCount : drawWorkerCount(eventLoop.random);
    List<Program> programs = new ArrayList<>(releases);
    cluster =
        new SimulatedCluster(
            eventLoop, drawSettings(eventLoop.random, workers), new SimulatedReleases(programs));
    if (seed % SEEDS_FOR_EACH_WITH_POISON_REQUESTS
        == 1) { // Not drawn, so that it changes no other seed.
      programs.replaceAll(cluster.poisonRequests::plantIn);
      possiblePoisonRequests = workload.calls();
    }
    SplittableRandom extras = new SplittableRandom(seed).split();
    if (extras.nextInt(4) == 0) {
      cluster.settings = cluster.settings.with("minSubBatchLimit", 1 << extras.nextInt(4));
    }
    if (seed % 4 < 2) {
      // From a generator of its own, so that it changes no seed's faults.
      cluster.settings =
          cluster.settings.withTuning(
              RandomTuning.tighten(cluster.settings.tuning(), new SplittableRandom(~seed)));
    }
    if (seed % 11 == 6) { // Not drawn. By default only far larger clusters have hubs.
      cluster.settings = cluster.settings.with("maxWorkersWithoutHubs", 1);
    }
    if (seed % 2 == 1) { // Not drawn. So little lets manifests overflow.
      cluster.settings = cluster.settings.with("maxManifestInputBytes", 100);
    }
    if (seed % 3 == 2) {
      // Not drawn either. After a fault, such workers replay in slices.
      cluster.settings = cluster.settings.with("budgetBytes", 16_384L << seed / 3 % 3);
    }

    cluster.isRestored = seed % 13 < 3; // Not drawn either.
    cluster.zoneCount = 1 + (int) (seed / 4 % 3); // Not drawn, so that it changes no seed's faults.
    cluster.workersPerMachine = cluster.zoneCount == 1 ? 1 + (int) (seed / 12 % 2) : 1;
    slowness = new BackgroundSlowness(cluster, extras);
    oracle = new LogOracle(eventLoop, cluster.log, workload);
    cluster.receiver = oracle.receiver();
    oracle.quarantineObserver =
        next -> cluster.poisonRequests.requireOnlyPoisonRequestsIn(next.requests());
    oracle.rosterObserver = () -> cluster.processes().forEach(SimulatedProcess::snapshotCommitted);
    oracle.snapshotObserver = oracle.rosterObserver;
    clients = new SimulatedClients(cluster, oracle, workload.calls());
    for (int i = 0; i < workers; i++) {
      eventLoop.after(eventLoop.span(1, SECOND / 2), cluster.addMachine()::start);
    }
    if (seed % 5 == 4) { // The replay is left to a worker that is clearly larger.
      cluster.machines.getLast().settings =
          () -> cluster.settings.with("budgetBytes", 2 * cluster.settings.tuning().budgetBytes());
    }
    cluster.machines.forEach(machine -> machine.disk.isPagedOut = seed % 5 == 3);
    cluster.machines.forEach(machine -> machine.isFullCollectionNear = seed % 17 == machine.number);
    if (seed % 6 == 5) { // From a generator of its own. Each process starts on one of two JDKs.
      SplittableRandom jdks = new SplittableRandom(seed);
      cluster.settings = cluster.settings.with("replayOnAnyJdk", true);
      cluster.machines.forEach(machine -> machine.environment = () -> "jdk" + jdks.nextInt(2));
    }
  }

  /**
   * Before {@link #run}: makes nearly every replay go in slices, and stop for snapshots. Only a
   * workload of tiny entities fits such workers.
   */
  FaultSimulation cramped() {
    cluster.settings =
        cluster
            .settings
            .with("budgetBytes", 1_024)
            .with("cacheBytes", 0)
            .with("maxUncutBytes", 256);
    return this;
  }

  /**
   * Before {@link #run}: lets the heuristics and the early snapshots set in at once, which
   * otherwise takes far more load than a seed has.
   */
  public void makeEager(Function<SplittableRandom, Map<String, String>> schedulerConstants) {
    SplittableRandom random = new SplittableRandom(~seed).split();
    cluster.schedulerConstants = schedulerConstants.apply(random);
    cluster.settings = cluster.settings.with("snapshotRequests", 1 << random.nextInt(4));
    EAGER_PATHS.stream().filter(_ -> random.nextBoolean()).forEach(aimedPaths::add);
    if (random.nextBoolean()) {
      cluster.settings =
          cluster.settings.with("maxInlineBytes", Settings.DEFAULT.batches().maxInlineBytes());
    }
  }

  /** Before {@link #run}: adds many crashes between a snapshot's cut and its commit. */
  public void crashBeforeSnapshots() {
    crashesBeforeSnapshots = true;
  }

  /** Before {@link #run}: adds the {@link LayerTrials}. */
  public void tryLayers() {
    layers = Optional.of(new LayerTrials(seed, cluster, oracle));
  }

  /** Before {@link #run}: gives the workers a budget that a request of up to a megabyte fits. */
  public void leaveRoomForLargeEntities() {
    cluster.settings =
        cluster.settings.with(
            "budgetBytes", Math.max(1 << 20, cluster.settings.tuning().budgetBytes()));
  }

  /**
   * Before {@link #run}: once a request has not fitted a smaller budget, an operator restarts the
   * workers with this one. A worker refuses such a request for ever.
   */
  public void raiseBudgetIfRefused(long bytes) {
    neededBudgetBytes = bytes;
  }

  /** Throws at any violation. Returns how often each rare thing happened. */
  public Map<String, Long> run() {
    if (eventLoop.chance(0.05)) {
      sufferHarmlessly();
    } else {
      if (!possiblePoisonRequests.isEmpty()) {
        cluster.poisonRequests.chooseAmong(possiblePoisonRequests);
      }
      suffer(
          drawFaults(),
          micros -> {
            slowness.maybeInflict(micros);
            layers.ifPresent(trials -> trials.maybeMisdirect(micros));
          });
      if (!possiblePoisonRequests.isEmpty()) {
        outlivePoisonRequests();
      }
    }
    recover();
    layers.ifPresent(this::loseEveryDiskAndPurge);
    oracle.checkReads();
    new ReplayAudit(seed, eventLoop, oracle.fingerprintKey())
        .check(
            oracle.stretches(),
            oracle.firstStates(),
            releases,
            cluster,
            DiskAudit.owned(cluster, oracle));
    cluster.machines.forEach(SimulatedMachine::stop);
    require(
        eventLoop.counters.getOrDefault("replays_over_budget", 0L) == 0,
        "a replay held more than its budget");
    return eventLoop.counters;
  }

  private void sufferHarmlessly() {
    eventLoop.runFor(SECOND);
    await(
        "formed", () -> cluster.isWhole() && cluster.processes().size() == cluster.machines.size());
    eventLoop.runFor(SECOND);
    await("formed", cluster::isWhole);
    aimedPaths.clear();
    crashesBeforeSnapshots = false;
    long generation = oracle.generation();
    suffer(List.copyOf(Fault.HARMLESS), slowness::maybeOverwork);
    require(oracle.generation() == generation, "a healthy cluster changed its generation");
    eventLoop.count("harmless_seeds", 1);
  }

  private void suffer(List<Fault> faults, LongConsumer beneath) {
    long micros = eventLoop.span(3 * SECOND, 15 * SECOND);
    FaultInjector injector = new FaultInjector(cluster, oracle, clients);
    clients.sendOver(micros);
    beneath.accept(micros);
    layers.ifPresent(trials -> trials.sufferFor(micros));
    FaultSchedule schedule = new FaultSchedule(cluster, injector, faults, micros);
    schedule.start();
    schedule.crashAfterEach(aimedPaths);
    if (crashesBeforeSnapshots) {
      eventLoop.after(SECOND, schedule::crashBeforeSnapshots);
    }
    eventLoop.runFor(micros);
    eventLoop.runFor(Math.max(0, injector.lastEnd() - eventLoop.now()));
    eventLoop.trace("fault", "no more");
  }

  /**
   * All other calls are answered while the poison requests' clients retry. Then an operator steps
   * in.
   */
  private void outlivePoisonRequests() {
    Set<String> poisonRequests = cluster.poisonRequests.requestIds();
    await(
        "quarantined the poison requests and answered the rest",
        () ->
            clients.openCount() == poisonRequests.size()
                && cluster.isWhole()
                && cluster.processes().stream()
                    .allMatch(each -> quarantinedAt(each).containsAll(poisonRequests)));
    poisonRequests.forEach(
        id -> require(oracle.verdictOn(id).isEmpty(), id + " kills, but has counted"));
    cluster.poisonRequests.cure();
    eventLoop.runFor(
        PoisonRequests.MAX_RESTART_MICROS); // So that the last crash has been reported.
    await("reported the last crash", cluster::isWhole);
    await("released the poison requests", this::release);
  }

  private boolean release() {
    for (SimulatedProcess process : cluster.processes()) {
      quarantinedAt(process).forEach(id -> process.post(worker -> worker.release(id, _ -> {})));
    }
    return clients.openCount() == 0
        && cluster.isWhole()
        && cluster.processes().stream().allMatch(each -> quarantinedAt(each).isEmpty());
  }

  private static List<String> quarantinedAt(SimulatedProcess process) {
    return process.worker.status().quarantined().stream().map(Crash.Suspect::requestId).toList();
  }

  private void recover() {
    await("answered everything", () -> clients.openCount() == 0 && cluster.isWhole());
    clients.repeatAll();
    await("answered everything again", () -> clients.openCount() == 0);
    finishPending();
    layers.ifPresent(trials -> await("finished the purge", () -> !trials.isPurging()));
    await("fallen quiet", this::staysQuiet);
    DiskAudit.checkDisks(cluster, oracle);
  }

  private void loseEveryDiskAndPurge(LayerTrials trials) {
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.machines.forEach(machine -> machine.disk.goBack(Integer.MAX_VALUE));
    cluster.machines.forEach(SimulatedMachine::start);
    await("come back on empty disks", this::staysQuiet);
    DiskAudit.checkDisks(cluster, oracle);
    trials.purge();
    await("deleted the old files", () -> !trials.isPurging() && trials.hasOnlyNeededFiles());
    await("fallen quiet after the purge", this::staysQuiet);
    trials.addFileOfACopy();
    trials.purge();
    await("fallen quiet beside a copy", () -> !trials.isPurging() && staysQuiet());
  }

  /** Every timer must get its wake, and every effect its answer. */
  private void finishPending() {
    if (oracle.reference().awaitsNothing()) {
      return;
    }
    oracle.receiver().heal();
    // After a clock has jumped ahead and back, the log's time would stand still until it caught up.
    cluster.machines.forEach(
        machine ->
            machine.wallSkewMillis += Math.max(0, oracle.timeMillis() - machine.wallMillis()));
    cluster.log.wallSkewMillis += Math.max(0, oracle.timeMillis() - cluster.log.wallMillis());
    await(
        "woken every timer and answered every effect",
        oracle.reference()::awaitsNothing,
        TIME_TO_FINISH_PENDING);
  }

  /** It is not idle while a slow disk is still writing. */
  private boolean staysQuiet() {
    return cluster.isWhole()
        && oracle.isAllInSnapshot()
        && eventLoop.now() >= cluster.disksLagUntil
        && cluster.staysIdle();
  }

  private void raiseBudgetIfNeeded() {
    if (cluster.settings.tuning().budgetBytes() < neededBudgetBytes
        && cluster.processes().stream()
            .anyMatch(
                each ->
                    each.worker.status().counters().getOrDefault("oversized_requests", 0L) > 0)) {
      eventLoop.count("budgets_raised", 1);
      List<SimulatedMachine> running =
          cluster.machines.stream().filter(machine -> machine.process().isPresent()).toList();
      running.forEach(SimulatedMachine::stop);
      cluster.settings = cluster.settings.with("budgetBytes", neededBudgetBytes);
      running.forEach(SimulatedMachine::start);
    }
  }

  private void await(String what, BooleanSupplier condition) {
    await(what, condition, TIME_TO_RECOVER);
  }

  private void await(String what, BooleanSupplier condition, long micros) {
    BooleanSupplier withAWorker =
        () -> {
          if (cluster.processes().isEmpty()) {
            cluster.anyMachine().start();
          }
          raiseBudgetIfNeeded();
          return condition.getAsBoolean();
        };
    if (!eventLoop.runUntil(withAWorker, micros)
        && !eventLoop.runUntil(
            withAWorker, Math.max(0, cluster.coldStartWait.endsAt() + micros - eventLoop.now()))) {
      eventLoop.trace("settings", cluster.settings.toString());
      cluster
          .processes()
          .forEach(
              process ->
                  eventLoop.trace(process.member.name(), process.worker.status().toString()));
      throw new AssertionError(
          "the cluster has not " + what + ", and " + clients.openCount() + " questions are open");
    }
  }

  /**
   * Each seed uses only some kinds of fault (swarm testing), which finds more than an even mix of
   * all does.
   */
  private List<Fault> drawFaults() {
    double share = eventLoop.random.nextDouble(0.05, 0.7);
    List<Fault> faults =
        new ArrayList<>(
            Arrays.stream(Fault.values()).filter(_ -> eventLoop.chance(share)).toList());
    faults.add(Fault.values()[eventLoop.random.nextInt(Fault.values().length)]);
    return faults;
  }

  /** Now and then enough for a tree of two levels. */
  private static int drawWorkerCount(SplittableRandom random) {
    return random.nextInt(100) == 0 ? 24 + random.nextInt(8) : 1 + random.nextInt(6);
  }

  /** Small bounds, so that a short run meets them. */
  private static Settings drawSettings(SplittableRandom random, int workerCount) {
    Settings settings =
        Settings.DEFAULT
            .with("expectedWorkers", random.nextBoolean() ? workerCount : 1)
            .with("maxBatchSize", 2 << random.nextInt(7))
            .with("maxQueueMillis", 50 << random.nextInt(7));
    settings =
        settings.with(
            "maxInlineBytes",
            settings.admission().maxBatchSize() <= 8 ? 100 : 0); // Or all would be inline.
    settings = settings.with("minPipelinedBytes", 800); // So that jobs of both kinds occur.
    settings =
        settings
            .with("maxHeldSubmissions", 8 << random.nextInt(8))
            .with("maxUnsnapshotted", 32 << random.nextInt(8))
            .with("maxUncutBytes", 256L << random.nextInt(16))
            .with("busyPerSecond", 1 << random.nextInt(8))
            .with("rampMillis", 1_000 * random.nextInt(3))
            .with("snapshotMillis", 25 << random.nextInt(7))
            .with("minBytesBetweenBases", 4096L << random.nextInt(8))
            .with("trimMillis", 25 << random.nextInt(6));
    settings =
        settings
            .with("keepFeedSeconds", settings.snapshots().trimMillis() == 50 ? 2 : 0)
            .with("hedgeMillis", 25 << random.nextInt(3))
            .with("maxUnconfirmedBytes", 256L << random.nextInt(16))
            .with("slownessMillis", 4_000)
            .with("logTimeoutMillis", 1_500 << random.nextInt(3))
            .with("cacheBytes", 1L << random.nextInt(24));
    return settings;
  }
}
