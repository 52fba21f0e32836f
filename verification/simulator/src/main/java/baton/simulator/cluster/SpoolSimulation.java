package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.control.AcknowledgedState;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.RecordQueue;
import baton.engine.cluster.control.SpoolHandover;
import baton.engine.cluster.control.SpoolTail;
import baton.engine.cluster.control.SpoolTakeover;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One seed of the commit protocol alone: the real writer, takeover and reader, with no scheduler.
 * Deposed leaders keep running, every job may be late, and log nodes restart. A seed is thus far
 * more hostile than one of {@link FaultSimulation}, and far shorter.
 *
 * <p>It fails if an acknowledged manifest is missing from the last leader's log, or from what a
 * reader saw that began after the acknowledgment, or if no leader can begin once all is calm, with
 * one log node gone for good.
 */
public final class SpoolSimulation {
  private static final long STORM_MICROS = 6 * SECOND;
  private static final int READ_COUNT = 12;

  /** Two of these do not fit one record of the control stream. */
  private static final byte[] LARGE_INPUT = new byte[RecordQueue.MAX_MANIFEST_BYTES * 2 / 3];

  /** A batch's digest tells it from any other at its position. */
  private record Acknowledged(long position, long digest) {}

  private final EventLoop eventLoop;
  private final SimulatedLog log;
  private final SimulatedSpools spools;
  private final List<Acknowledged> acknowledged = new ArrayList<>();
  private final List<Leader> leaders = new ArrayList<>();
  private final Set<Long> committedDigests = new HashSet<>();
  private final SpoolJudge judge = new SpoolJudge(this::committed);
  private final double lateChance;
  private final double largeChance;
  private long generation = ControlLogState.NO_GENERATION;
  private long lastCommitted;
  private boolean isCalm;

  public SpoolSimulation(long seed) {
    eventLoop = new EventLoop(seed, null);
    log = new SimulatedLog(eventLoop);
    log.observeSpools(judge);
    spools = log.addSpools();
    lateChance = eventLoop.span(5, 250) / 1_000.0;
    largeChance = eventLoop.chance(0.1) ? 0.2 : 0;

    log.observeControl(
        (bytes, offset) -> landed(ControlRecord.from(new Log.Entry(offset, bytes)), offset));
  }

  /** Throws at any violation. Returns how often each rare thing happened. */
  public Map<String, Long> run() {
    Founding.attempt(log.connect(() -> false, () -> {}), new byte[1], 1);
    log.flakiness = eventLoop.chance(0.5) ? 0 : 0.01;
    spools.sufferFor(STORM_MICROS);
    if (eventLoop.chance(0.4)) {
      spools.replaceInTurn(eventLoop.random.nextLong(STORM_MICROS), STORM_MICROS);
    }
    startLeader();
    for (int count = eventLoop.random.nextInt(1, 8); count > 0; count--) {
      eventLoop.after(eventLoop.random.nextLong(STORM_MICROS), this::startLeader);
    }
    for (int count = eventLoop.random.nextInt(4); count > 0; count--) {
      eventLoop.after(
          eventLoop.random.nextLong(STORM_MICROS),
          () -> log.takeDown(Streams.CONTROL, eventLoop.span(10 * MILLI, SECOND)));
    }
    while (eventLoop.now() < STORM_MICROS) {
      eventLoop.runFor(eventLoop.random.nextLong(2 * STORM_MICROS / READ_COUNT));
      read();
    }
    isCalm = true;
    log.flakiness = 0;
    leaders.forEach(Leader::stop);
    eventLoop.runFor(11 * SECOND); // So that no late claim deposes the last leader.
    Leader last = awaitLeader();
    if (eventLoop.chance(0.1)) {
      replaceADiskBetweenTwoAnswers(last);
    }
    outlastALogNode(last);
    List<Acknowledged> owed = List.copyOf(acknowledged);
    awaitLeader().stop();
    requireAll(
        owed, AcknowledgedState.read(log.connect(() -> false, () -> {})).copied(), "the log");
    return eventLoop.counters;
  }

  private Leader awaitLeader() {
    Leader next = startLeader();
    require(eventLoop.runUntil(() -> next.isLeading, 5 * SECOND), "no leader began");
    return next;
  }

  /** One spool answers, loses its disk and copies the other, and only then does that answer. */
  private void replaceADiskBetweenTwoAnswers(Leader leader) {
    eventLoop.runFor(SECOND);
    log.takeDown(Streams.CONTROL, 2 * SECOND);
    leader.unreached = eventLoop.random.nextInt(SimulatedSpools.NODES.size());
    eventLoop.runFor(100 * MILLI);
    leader.holdsUpNextJob = true;
    eventLoop.runFor(50 * MILLI);
    spools.replaceInTurn(0, 0);
    eventLoop.runFor(2 * SECOND);
    leader.unreached = -1;
    eventLoop.runFor(2 * SECOND);
  }

  /** Whatever Kafka did a few seconds earlier, two log nodes must do for the leader's successor. */
  private void outlastALogNode(Leader leader) {
    eventLoop.runFor(eventLoop.span(MILLI, SECOND));
    spools.fence(eventLoop.random.nextInt(SimulatedSpools.NODES.size()));
    eventLoop.runFor(eventLoop.span(2_500 * MILLI, 3 * SECOND));
    spools.takeDownForGood(eventLoop.random.nextInt(SimulatedSpools.NODES.size()));
    eventLoop.runFor(eventLoop.span(1, SECOND));
    leader.stop();
  }

  private void landed(ControlRecord record, long offset) {
    if (record instanceof ControlRecord.Claim claim && claim.deposes() == generation) {
      generation = lastCommitted = offset;
    } else if (record instanceof ControlRecord.LeaderAppend append
        && append.generation() == generation
        && append.previous() == lastCommitted) {
      lastCommitted = offset;
      append.entries().forEach(judge::inControlStream);
    }
  }

  private void committed(ControlEntry entry) {
    if (entry instanceof Manifest manifest) {
      committedDigests.add(manifest.settledDigest());
    }
  }

  private Leader startLeader() {
    return startLeader(SpoolTail.NONE);
  }

  private Leader startLeader(SpoolTail own) {
    leaders.add(new Leader(own));
    return leaders.getLast();
  }

  /** As a backup or a witness reads. Time passes between its calls, so no event may call this. */
  private void read() {
    List<Acknowledged> owed = List.copyOf(acknowledged);
    int unreached = eventLoop.random.nextInt(2 * SimulatedSpools.NODES.size());
    Log connection = log.connect(() -> false, node -> node == unreached, () -> {});
    spools.beforeCall = this::passTime;
    try {
      requireAll(owed, AcknowledgedState.read(connection).whole(), "a read");
      eventLoop.count("reads_checked", 1);
    } catch (LogUnavailable _) {
      eventLoop.count("reads_refused", 1);
    } finally {
      spools.beforeCall = () -> {};
    }
  }

  private void passTime() {
    spools.beforeCall = () -> {};
    eventLoop.runFor(eventLoop.chance(0.2) ? eventLoop.random.nextLong(2 * SECOND) : MILLI);
    spools.beforeCall = this::passTime;
  }

  private static void requireAll(List<Acknowledged> owed, ControlLogState state, String what) {
    List<LoggedBatch> batches = state.batches();
    for (Acknowledged each : owed) {
      require(
          each.position() < batches.size()
              && batches.get((int) each.position()).digest() == each.digest(),
          what + " lacks an acknowledged manifest");
    }
  }

  private long delayMicros() {
    return !isCalm && eventLoop.chance(lateChance)
        ? eventLoop.span(5 * MILLI, eventLoop.chance(0.1) ? 4 * SECOND : 300 * MILLI)
        : eventLoop.random.nextLong(2 * MILLI);
  }

  /** It claims the next generation, and commits manifests of one position each. */
  private final class Leader {
    private final ClusterMember self =
        new ClusterMember("leader" + leaders.size(), "leader:1", "", 0);
    private int unreached =
        isCalm ? -1 : eventLoop.random.nextInt(2 * SimulatedSpools.NODES.size());

    /** From then on it reaches only the spools, and so never hears that it is deposed. */
    private final long cutOffAt =
        isCalm || eventLoop.chance(0.5)
            ? Long.MAX_VALUE
            : eventLoop.now() + eventLoop.random.nextLong(3 * SECOND);

    private final Log connection =
        log.connect(() -> eventLoop.now() >= cutOffAt, node -> node == unreached, () -> {});
    private final Platform platform = newPlatform();
    private final WorkerClock clock = new WorkerClock(platform);
    private final Telemetry telemetry = new Telemetry(platform, Long.MAX_VALUE);
    private final Jobs jobs = newJobs();
    private final SpoolTail own;
    private SpoolTakeover takeover;
    private ControlLogWriter writer;
    private SpoolHandover handover;
    private long position;
    private boolean holdsUpNextJob;
    private boolean isLeading;
    private boolean isStopped;

    Leader(SpoolTail own) {
      this.own = own;
      jobs.insist(
          _ -> {
            new ControlRecord.Claim(ControlLogState.read(connection).generation(), self)
                .appendTo(connection);
            connection.confirmEnd(Streams.CONTROL);
            return ControlLogState.read(connection);
          },
          this::claimed);
      tick();
      if (!isCalm) {
        eventLoop.after(eventLoop.span(300 * MILLI, STORM_MICROS), this::end);
      }
    }

    void stop() {
      if (!isStopped) {
        isStopped = true;
        telemetry.counters().forEach(eventLoop::count);
      }
    }

    private void end() {
      if (isLeading && eventLoop.chance(0.2)) {
        var _ = writer.closeSpools();
      } else if (isLeading && !isCalm && eventLoop.chance(0.5)) {
        stop();
        writer.close();
        startLeader(writer.spoolTail()); // The same worker, after another has failed.
      } else if (isLeading && !isCalm && eventLoop.chance(0.5)) {
        writer.close();
        handover = new SpoolHandover(telemetry, newJobs(), connection, writer.spoolTail());
        handover.start();
        eventLoop.after(eventLoop.span(MILLI, 3 * SECOND), this::stop);
      } else {
        stop();
      }
    }

    private void claimed(ControlLogState state) {
      if (state.isFreshlyClaimedBy(self)) {
        writer = new ControlLogWriter(clock, telemetry, this::newJobs, connection, state);
        takeover = new SpoolTakeover(clock, telemetry, newJobs(), connection, state);
        takeover.start(
            own,
            () -> {
              position = state.batches().size();
              takeover.recordIn(writer);
              writer.record(List.of(), this::lead);
            });
      }
    }

    private void lead() {
      isLeading = true;
      writer.openSpools(eventLoop.random.nextLong());
      recordNext();
    }

    private void recordNext() {
      if (isStopped || handover != null) {
        return;
      }
      Acknowledged next = new Acknowledged(position, eventLoop.random.nextLong());
      Batch batch =
          new Batch(position++, 0, 0, 0, Settings.DEFAULT.limits(), new IdRules(0, false));
      List<Payload> parts =
          eventLoop.chance(largeChance)
              ? List.of(new Payload.InlinePayload(LARGE_INPUT))
              : List.of();
      var _ =
          writer.recordManifest(
              List.of(Manifest.of(new LoggedBatch(batch, position, parts, next.digest(), 0))),
              List.of(),
              Long.MAX_VALUE,
              () -> {
                require(
                    committedDigests.contains(next.digest()), "an answer came before its commit");
                acknowledged.add(next);
                eventLoop.after(eventLoop.span(100, 30 * MILLI), this::recordNext);
              });
    }

    private void tick() {
      if (!isStopped) {
        clock.tick();
        jobs.tick();
        if (handover != null) {
          handover.tick();
        } else if (writer != null) {
          writer.tick();
          takeover.tick();
        }
        eventLoop.after(Settings.TICK_MILLIS * MILLI, this::tick);
      }
    }

    private Jobs newJobs() {
      return new Jobs(clock, telemetry, platform);
    }

    /** A job that has been started outlives its process, as a request on the network does. */
    private void start(Job job) {
      long delayMicros = holdsUpNextJob ? SECOND : delayMicros();
      holdsUpNextJob = false;
      eventLoop.after(
          delayMicros,
          () -> {
            Runnable result = job.run();
            eventLoop.after(
                delayMicros(),
                () -> {
                  if (!isStopped) {
                    result.run();
                  }
                });
          });
    }

    /** The protocol needs only jobs and a clock. */
    private Platform newPlatform() {
      return (Platform)
          Proxy.newProxyInstance(
              Platform.class.getClassLoader(),
              new Class<?>[] {Platform.class},
              (_, method, arguments) -> {
                if (method.getName().equals("start")) {
                  start((Job) arguments[0]);
                }
                long nanos =
                    method.getName().equals("monotonicNanos") ? 1_000 * eventLoop.now() : 0;
                return method.getReturnType() == long.class ? nanos : null;
              });
    }
  }
}
