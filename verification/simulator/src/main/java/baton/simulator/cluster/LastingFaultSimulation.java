package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.Submission;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One seed with one {@link LastingFault}, and one change of generation shortly before or after it
 * begins. A {@link FaultSimulation} asks for progress only once its faults are over. Here the
 * change must end, and the healthy workers must serve, while the fault lasts.
 */
public final class LastingFaultSimulation {
  private enum Trigger {
    NONE,
    KILL,
    JOIN,
    LEAVE,
    DEPLOY,
    RESTART_ALL
  }

  private static final long TIME_TO_RECOVER = 45 * SECOND;

  /** A narrow path may show only in this time, and it takes three of TCP's timeouts to get past. */
  private static final long TIME_TO_WATCH = 60 * SECOND;

  /** Longer than a worker is kept out after it has failed a few times. */
  private static final long TIME_TO_RETURN = 200 * SECOND;

  private static final long FOR_GOOD = 3_600 * SECOND;
  private static final long PROBE_GAP = 500 * MILLI;
  private static final long CLOCK_TOLERANCE_MILLIS = 1_000;
  private static final long HOUR_MILLIS = 3_600_000;

  private final EventLoop eventLoop;
  private final SimulatedCluster cluster;
  private final LogOracle oracle;
  private final SimulatedClients clients;
  private final LastingFault fault;
  private final Trigger trigger;

  /** Those that the cluster may leave out. */
  private final Set<SimulatedMachine> faulty = new LinkedHashSet<>();

  private final List<Runnable> cures = new ArrayList<>();
  private BooleanSupplier hasChanged = () -> true;
  private Runnable atEachPlan = () -> {};
  private boolean isCured;
  private int probesAnswered;

  /**
   * @param workerCount zero to leave it to the seed, and otherwise at least three
   * @param trace gets a line for each fault and notice, or null
   */
  public LastingFaultSimulation(
      long seed,
      LastingFault fault,
      SimulatedWorkload workload,
      int workerCount,
      Consumer<String> trace) {
    this.fault = fault;
    eventLoop = new EventLoop(seed, trace);
    double gridChance = fault == LastingFault.CUT_PAIR ? 0.7 : 0.2; // Only a grid has unused paths.
    int drawnCount =
        eventLoop.chance(gridChance)
            ? eventLoop.random.nextInt(25, 32)
            : eventLoop.random.nextInt(3, 7);
    int count = workerCount > 0 ? workerCount : drawnCount;
    trigger =
        anyOf(
            fault == LastingFault.CUT_PAIR && eventLoop.chance(0.5)
                ? List.of(Trigger.LEAVE, Trigger.DEPLOY)
                : List.of(Trigger.values()));
    Settings settings =
        Settings.DEFAULT
            .with("expectedWorkers", count)
            .with("silenceMillis", eventLoop.chance(0.2) ? 3_000 : 800);
    cluster = new SimulatedCluster(eventLoop, settings, new SimulatedReleases(workload.releases()));
    cluster.zoneCount = 1 + eventLoop.random.nextInt(3);
    oracle = new LogOracle(eventLoop, cluster.log, workload);
    cluster.receiver = oracle.receiver();
    oracle.receiver().heal();
    clients = new SimulatedClients(cluster, oracle, workload.calls());
    for (int i = 0; i < count; i++) {
      cluster.addMachine().start();
    }
  }

  /** Throws at any violation. Returns how often each rare thing happened. */
  public Map<String, Long> run() {
    await("formed", cluster::isWhole, TIME_TO_RECOVER);
    eventLoop.runFor(eventLoop.span(MILLI, 2 * SECOND));
    begin();
    await("served on its healthy workers", this::hasRecovered, timeToRecover());
    watch();
    cluster.addMachine().start();
    await("let a latecomer join", this::hasRecovered, TIME_TO_RECOVER);

    eventLoop.trace("fault", "no more");
    isCured = true;
    cures.forEach(Runnable::run);
    clients.repeatAll();
    await(
        "taken every worker back",
        () -> clients.openCount() == 0 && cluster.isWhole(),
        TIME_TO_RETURN);
    await("finished its timers and effects", oracle.reference()::awaitsNothing, FOR_GOOD);
    await("fallen quiet", () -> oracle.isAllInSnapshot() && cluster.staysIdle(), TIME_TO_RETURN);
    DiskAudit.checkDisks(cluster, oracle);
    oracle.checkReads();
    cluster.machines.forEach(SimulatedMachine::stop);
    return eventLoop.counters;
  }

  /** The fault and the change hit different workers, each of which is often the leader. */
  private void begin() {
    List<SimulatedMachine> members = members();
    List<SimulatedMachine> others = new ArrayList<>(members);
    SimulatedMachine victim = takeFrom(others);
    SimulatedMachine changed = takeFrom(others);
    SimulatedMachine peer = eventLoop.chance(0.5) ? changed : takeFrom(others);
    cluster.noticeObserver = this::noticed;
    if (fault == LastingFault.BUSY_WORKER || fault == LastingFault.HOST_CLOCK) {
      List<SimulatedMachine> staying = members.stream().filter(each -> each != changed).toList();
      oracle.rosterObserver =
          () -> require(members().containsAll(staying), "a healthy worker lost its place");
    }
    clients.sendOver(eventLoop.span(2 * SECOND, 15 * SECOND));
    long gap = eventLoop.span(100, 3 * SECOND);
    boolean isFaultFirst = eventLoop.chance(0.6);
    eventLoop.after(SECOND + (isFaultFirst ? 0 : gap), () -> inflict(members, victim, peer));
    eventLoop.after(SECOND + (isFaultFirst ? gap : 0), () -> change(changed));
    eventLoop.runFor(SECOND + gap);
  }

  private void inflict(
      List<SimulatedMachine> members, SimulatedMachine victim, SimulatedMachine peer) {
    eventLoop.trace("fault", "%s at %s, with %s".formatted(fault, victim.name(), peer.name()));
    eventLoop.count("fault_" + fault.name().toLowerCase(Locale.ROOT), 1);
    switch (fault) {
      case STALLED_DISK -> stallDisk(maybeAJoiner(victim));
      case STALLED_DISKS -> {
        members.stream()
            .filter(each -> each != victim || trigger == Trigger.JOIN)
            .forEach(this::stallDisk);
      }
      case STALLED_LOAD -> stallLoads(maybeAJoiner(victim));
      case NARROW_TO, NARROW_TO_FIRST_PORT -> {
        SimulatedMachine end = maybeAJoiner(victim);
        narrow((_, to) -> to == end, end);
      }
      case NARROW_FROM, NARROW_FROM_FIRST_PORT -> {
        SimulatedMachine end = maybeAJoiner(victim);
        narrow((from, _) -> from == end, end);
      }
      case NARROW_PAIR -> narrow((from, to) -> from == victim && to == peer, victim, peer);
      case CUT_PAIR -> {
        faulty.addAll(List.of(victim, peer));
        cut(victim, peer);
        if (eventLoop.chance(0.7)) {
          cut(peer, victim);
        }
      }
      case HOST_CLOCK -> {
        int count = 1 + eventLoop.random.nextInt(members.size());
        cluster.log.hasClocks =
            2 * (count + 1) >= members.size(); // A minority is outvoted without them.
        moveClocks(members.subList(0, count), eventLoop.chance(0.7) ? HOUR_MILLIS : -HOUR_MILLIS);
      }
      case EVERY_CLOCK -> {
        // Workers that all start anew cannot tell this from an outage.
        long skewMillis = trigger == Trigger.RESTART_ALL ? 0 : HOUR_MILLIS;
        moveClocks(members, skewMillis);
        cluster.log.wallSkewMillis = skewMillis;
        cures.add(() -> cluster.log.wallSkewMillis = 0);
      }
      case TWIN -> addTwinOf(trigger == Trigger.RESTART_ALL ? victim : startFaultyJoiner());
      case CRASHING_JOINER -> {
        SimulatedMachine joiner = startFaultyJoiner();
        atEachPlan =
            () -> {
              joiner.stop();
              joiner.start();
            };
      }
      case DEAF_JOINER -> {
        SimulatedMachine joiner = startFaultyJoiner();
        atEachPlan = () -> cut(members().getFirst(), joiner);
      }
      case BUSY_WORKER -> keepBusy(victim);
    }
  }

  private void change(SimulatedMachine machine) {
    eventLoop.trace("change", trigger + " at " + machine.name());
    switch (trigger) {
      case NONE -> {}
      case KILL -> machine.stop();
      case JOIN -> cluster.addMachine().start();
      case LEAVE -> {
        hasChanged = () -> machine.process().isEmpty();
        machine
            .process()
            .orElseThrow()
            .post(worker -> worker.leave(() -> eventLoop.after(0, machine::stop)));
      }
      case DEPLOY -> {
        hasChanged =
            () -> oracle.hasRun(1) || (faulty.contains(machine) && !members().contains(machine));
        deployThrough(machine);
      }
      case RESTART_ALL -> {
        List<SimulatedMachine> running = running();
        running.forEach(SimulatedMachine::stop);
        // A cluster that has all of its names does not wait for more.
        running.stream()
            .filter(each -> each != machine || fault != LastingFault.TWIN)
            .forEach(SimulatedMachine::start);
      }
    }
  }

  /**
   * A deploy gives up after a minute, which a load of code may take, so the operator tries again.
   */
  private void deployThrough(SimulatedMachine machine) {
    DeployRequest request = new DeployRequest(SimulatedReleases.codeOf(1));
    machine
        .process()
        .orElseThrow()
        .post(
            worker ->
                worker.deploy(
                    request,
                    result ->
                        result
                            .refusal()
                            .ifPresent(
                                _ -> eventLoop.after(SECOND, () -> deployThrough(machine)))));
  }

  private SimulatedMachine maybeAJoiner(SimulatedMachine member) {
    return eventLoop.chance(0.25) ? startFaultyJoiner() : member;
  }

  private SimulatedMachine startFaultyJoiner() {
    SimulatedMachine joiner = cluster.addMachine();
    faulty.add(joiner);
    joiner.start();
    return joiner;
  }

  private void stallDisk(SimulatedMachine machine) {
    faulty.add(machine);
    machine.disk.stall.begin();
    cures.add(machine.disk.stall::end);
  }

  private void moveClocks(List<SimulatedMachine> machines, long skewMillis) {
    machines.forEach(each -> each.wallSkewMillis = skewMillis);
    cures.add(() -> machines.forEach(each -> each.wallSkewMillis = 0));
  }

  private void stallLoads(SimulatedMachine machine) {
    faulty.add(machine);
    machine.loadStall.begin();
    cures.add(machine.loadStall::end);
  }

  private void narrow(
      BiPredicate<SimulatedMachine, SimulatedMachine> isNarrow, SimulatedMachine... ends) {
    faulty.addAll(List.of(ends));

    cluster.network.narrowPaths =
        new NarrowPaths(isNarrow, anyOf(List.of(576, 1_400)), isOfFirstPort());
    cures.add(() -> cluster.network.narrowPaths = NarrowPaths.NONE);
  }

  /** Only messages show such a fault, so it may show on one link alone, and either end may go. */
  private boolean isOfFirstPort() {
    return fault == LastingFault.NARROW_TO_FIRST_PORT
        || fault == LastingFault.NARROW_FROM_FIRST_PORT;
  }

  private void cut(SimulatedMachine from, SimulatedMachine to) {
    cluster.network.cut(from, to, FOR_GOOD, false);
    cures.add(() -> cluster.network.heal(from, to));
  }

  private void addTwinOf(SimulatedMachine first) {
    SimulatedMachine twin = cluster.addMachine();
    twin.name = first.name();
    twin.start();
    faulty.addAll(List.of(first, twin));
    cures.add(twin::stop);
  }

  private void keepBusy(SimulatedMachine machine) {
    machine.diskLagMicros = isCured ? 0 : 100 * MILLI;
    machine.disk.isAlwaysBusy = !isCured;
    if (!isCured) {
      if (members().contains(machine) && cluster.isWhole()) {
        machine.process().orElseThrow().occupy(eventLoop.span(SECOND, 5 * SECOND));
      }
      eventLoop.after(8 * SECOND, () -> keepBusy(machine));
    }
  }

  private void noticed(LifecycleEvent notice) {

    if (notice == LifecycleEvent.PLANNED_CHANGE && !isCured) {
      eventLoop.after(0, atEachPlan);
    }
  }

  /** Clients pick workers at random, so they take long to find the only one that is left. */
  private long timeToRecover() {
    return TIME_TO_RECOVER
        + switch (fault) {
          case STALLED_LOAD -> cluster.settings.membership().stuckMillis() * MILLI;
          case STALLED_DISKS -> cluster.machines.size() * 15 * SECOND;
          default -> 0;
        };
  }

  /**
   * Of two workers that cannot get along, only one may be left out. A new leader whose roster
   * reaches nobody cannot tell that the others live, and may go on alone.
   */
  private boolean hasRecovered() {
    List<SimulatedMachine> members = members();
    List<SimulatedMachine> absent =
        running().stream().filter(each -> !members.contains(each) || !isServing(each)).toList();
    // So may one that is a quarter of the workers, as in any split.
    boolean mayLeadAlone =
        cluster.network.narrowPaths != NarrowPaths.NONE
            && faulty.containsAll(members)
            && members.stream().allMatch(this::isServing)
            && (trigger != Trigger.NONE || cluster.machines.size() <= 4);
    boolean isOfAPair =
        Set.of(LastingFault.NARROW_PAIR, LastingFault.CUT_PAIR, LastingFault.TWIN).contains(fault);
    return clients.openCount() == 0
        && oracle.isAllInSnapshot()
        && hasChanged.getAsBoolean()
        && (faulty.containsAll(absent) || mayLeadAlone || (isOfFirstPort() && absent.size() == 1))
        && (!isOfAPair || absent.size() < 2);
  }

  /** A cluster that keeps taking a faulty worker back would serve only now and then. */
  private void watch() {
    long probeCount = TIME_TO_WATCH / PROBE_GAP;
    for (int i = 0; i < probeCount; i++) {
      probe();
      eventLoop.runFor(PROBE_GAP);
    }
    require(
        2L * probesAnswered >= probeCount,
        "only " + probesAnswered + " of " + probeCount + " look-ups were answered");
    if (fault == LastingFault.NARROW_TO || fault == LastingFault.NARROW_FROM) {
      require(
          members().size() == 1 || members().stream().noneMatch(faulty::contains),
          "a narrow path has gone unnoticed");
    }
    long leadMillis = oracle.timeMillis() - eventLoop.wallMillis();
    long gainMillis = fault == LastingFault.EVERY_CLOCK ? eventLoop.now() / MILLI / 10 : 0;
    require(
        leadMillis <= CLOCK_TOLERANCE_MILLIS + gainMillis,
        "the time is " + leadMillis + " ms ahead");
    require(-leadMillis * MILLI < TIME_TO_WATCH / 2, "the time stands still");
  }

  private void probe() {
    List<SimulatedMachine> serving = members().stream().filter(this::isServing).toList();
    if (!serving.isEmpty()) {
      List<Submission> lookup = List.of(new Submission.Lookup("probe-" + eventLoop.now()));
      anyOf(serving)
          .process()
          .orElseThrow()
          .post(
              worker ->
                  worker.submit(
                      0, lookup, replies -> probesAnswered += replies[0] == null ? 0 : 1));
    }
  }

  private void await(String what, BooleanSupplier condition, long micros) {
    require(
        eventLoop.runUntil(condition, micros),
        "under %s and %s the cluster has not %s".formatted(fault, trigger, what));
  }

  private boolean isServing(SimulatedMachine machine) {
    return machine
        .process()
        .filter(each -> each.worker.phase() == WorkerStatus.Phase.SERVING)
        .isPresent();
  }

  private List<SimulatedMachine> running() {
    return cluster.machines.stream().filter(each -> each.process().isPresent()).toList();
  }

  /** The leader first. */
  private List<SimulatedMachine> members() {
    return oracle.roster().orElseThrow().members().stream()
        .map(ClusterMember::address)
        .map(cluster.network::machineAt)
        .toList();
  }

  private SimulatedMachine takeFrom(List<SimulatedMachine> machines) {
    return machines.remove(eventLoop.chance(0.4) ? 0 : eventLoop.random.nextInt(machines.size()));
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(eventLoop.random.nextInt(choices.size()));
  }
}
