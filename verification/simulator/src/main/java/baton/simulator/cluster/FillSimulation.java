package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.PartitionAssignment;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.FillLink;
import baton.engine.cluster.storage.FillMessage;
import baton.engine.cluster.storage.HeldDelta;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.state.Partitions;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * One seed of two stores, of which one fills from the other while their keys change. Fills in the
 * {@link FaultSimulation} have only a few parts. Here they span many snapshots, and meet lost and
 * repeated messages, crashes, old disks and changes of owner.
 */
public final class FillSimulation {
  private static final long TIME_OF_FAULTS = 40 * SECOND;

  private final EventLoop eventLoop;
  private final SimulatedLog log;
  private final SnapshotHistory history;
  private final List<Node> nodes;
  private final BitSet all = new BitSet();
  private final long maxJobMicros;
  private final long maxSnapshotMicros;
  private final double flakiness;
  private Node owner;

  public FillSimulation(long seed) {
    eventLoop = new EventLoop(seed, null);
    log = new SimulatedLog(eventLoop);
    history = new SnapshotHistory(eventLoop.random, log.connect(() -> false, () -> {}));
    nodes = List.of(new Node("first"), new Node("second"));
    owner = nodes.getFirst();
    all.set(0, Partitions.COUNT);
    maxJobMicros = eventLoop.span(MILLI, 50 * MILLI);
    maxSnapshotMicros = eventLoop.span(200 * MILLI, SECOND);
    flakiness = eventLoop.chance(0.5) ? 0 : 0.03;
  }

  /** Throws at any violation. Returns how often each rare thing happened. */
  public Map<String, Long> run() {
    for (Node node : nodes) {
      node.start();
      node.tick();
    }
    commit();
    while (eventLoop.now() < TIME_OF_FAULTS) {
      eventLoop.runFor(eventLoop.span(30 * MILLI, 5 * SECOND));
      strike(nodes.get(eventLoop.random.nextInt(2)));
    }
    eventLoop.runFor(10 * SECOND);
    nodes.forEach(Node::enter);
    if (!eventLoop.runUntil(() -> nodes.stream().allMatch(Node::isCurrent), 60 * SECOND)) {
      throw new AssertionError("a store has not caught up");
    }
    for (Node node : nodes) {
      node.audit();
      node.telemetry.counters().forEach(eventLoop::count);
    }
    return eventLoop.counters;
  }

  private void commit() {
    HeldDelta delta = history.commit();
    Snapshot snapshot = history.latest();
    for (Node node : nodes) {
      eventLoop.after(eventLoop.span(MILLI, 150 * MILLI), () -> node.hear(snapshot, delta));
    }
    if (eventLoop.now() < TIME_OF_FAULTS) {
      eventLoop.after(eventLoop.span(50 * MILLI, maxSnapshotMicros), this::commit);
    }
  }

  private void strike(Node node) {
    switch (eventLoop.random.nextInt(8)) {
      case 0, 1 -> node.restart(eventLoop.random.nextInt(200));
      case 2 -> node.deafUntil = eventLoop.now() + eventLoop.span(100 * MILLI, 8 * SECOND);
      case 3 -> node.cutFromLogUntil = eventLoop.now() + eventLoop.span(MILLI, 2 * SECOND);
      case 4 -> {
        owner = node;
        nodes.forEach(Node::enter);
      }
      default -> owner.peer().restart(Integer.MAX_VALUE);
    }
  }

  private final class Node {
    final ClusterMember member;
    final SimulatedDisk disk = new SimulatedDisk();
    WorkerClock clock;
    Telemetry telemetry;
    LocalSnapshotStore store;
    long heardNumber;
    long deafUntil;
    long cutFromLogUntil;

    Node(String name) {
      member = new ClusterMember(name, name, "zone", 1);
      disk.vary(eventLoop.seed);
    }

    void start() {
      Platform platform = platform();
      clock = new WorkerClock(platform);
      telemetry = new Telemetry(platform, Long.MAX_VALUE);
      store =
          new LocalSnapshotStore(
              1 << 16,
              clock,
              telemetry,
              () -> new Jobs(clock, telemetry, platform),
              log.connect(() -> eventLoop.now() < cutFromLogUntil, () -> {}),
              disk,
              new FillLink((_, message) -> send(message), eventLoop.random::nextLong),
              this::audit);
      enter();
    }

    void restart(int lostSteps) {
      telemetry.counters().forEach(eventLoop::count);
      disk.goBack(lostSteps);
      start();
    }

    /** Does what a worker does as a generation begins. */
    void enter() {
      List<PartitionAssignment> assignments =
          List.of(
              new PartitionAssignment(owner.member, all, new BitSet()),
              new PartitionAssignment(owner.peer().member, new BitSet(), all));
      PartitionAssignment own = assignments.get(this == owner ? 0 : 1);
      store.heardOf(new Roster(0, assignments, new DeployedCode(BlobRef.NONE, "", 0)));
      store.want(own.owned(), own.standby());
      follow(history.latest());
    }

    void hear(Snapshot snapshot, HeldDelta delta) {
      if (eventLoop.now() >= deafUntil) {
        if (eventLoop.chance(0.9)) {
          store.hold(delta);
        }
        follow(snapshot);
      }
    }

    void tick() {
      clock.tick();
      store.tick();
      eventLoop.after(Settings.TICK_MILLIS * MILLI, this::tick);
    }

    boolean isCurrent() {
      return store.lowestWatermark(all) == heardNumber;
    }

    void audit() {
      if (isCurrent()) {
        history.requireStateAt(heardNumber, disk);
      }
    }

    Node peer() {
      return nodes.get(1 - nodes.indexOf(this));
    }

    private void follow(Snapshot snapshot) {
      heardNumber = Math.max(heardNumber, snapshot.number());
      store.follow(snapshot);
    }

    private void send(FillMessage message) {
      Runnable delivery = () -> peer().store.receive(member.address(), message);
      if (!eventLoop.chance(flakiness)) {
        eventLoop.after(MILLI, delivery);
      }
      if (eventLoop.chance(3 * flakiness)) {
        eventLoop.after(eventLoop.span(MILLI, 5 * SECOND), delivery);
      }
    }

    /** A job may be slow to start or to report, and dies with its process. */
    private void afterJobDelay(Runnable action) {
      Telemetry ofThisProcess = telemetry;
      eventLoop.after(
          eventLoop.random.nextLong(eventLoop.chance(0.03) ? 2 * SECOND : maxJobMicros),
          () -> {
            if (telemetry == ofThisProcess) {
              action.run();
            }
          });
    }

    private void run(Job job) {
      afterJobDelay(job.run());
      history.requireNothingAfter(heardNumber, disk);
    }

    /** A store only starts jobs, reads the time and gives notices. */
    private Platform platform() {
      return (Platform)
          Proxy.newProxyInstance(
              Platform.class.getClassLoader(),
              new Class<?>[] {Platform.class},
              (_, method, arguments) -> {
                if (method.getName().equals("start")) {
                  afterJobDelay(() -> run((Job) arguments[0]));
                }
                return 1_000 * eventLoop.now();
              });
    }
  }
}
