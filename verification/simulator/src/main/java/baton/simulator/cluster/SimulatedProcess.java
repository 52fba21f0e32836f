package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.EffectIds;
import baton.engine.cluster.Worker;
import baton.engine.cluster.control.Acknowledgment;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.CodecThread;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.ThreadTimes;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.wire.HeartbeatResponder;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.run.HostKind;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * One life of a worker's process: the real state machine, on a simulated platform. Its thread, its
 * heartbeat responder and its jobs can each be stalled.
 */
final class SimulatedProcess implements Platform {
  /** Stands for the work that has made those bytes. */
  private static final int BYTES_AS_DEAR_AS_A_FRAME = 4 << 10;

  final ClusterMember member;
  final Worker worker;

  /** Called after each message of its generation, so that a fault can wait for the right moment. */
  Runnable afterMessage = () -> {};

  private final SimulatedCluster cluster;
  private final CrashExposure exposure = new CrashExposure();
  private final EventLoop eventLoop;
  private final SimulatedMachine machine;
  private final ArrayDeque<Consumer<Worker>> inbox = new ArrayDeque<>();
  private final long clockOriginNanos;
  private final String environment;
  private long restNanos;

  /** How long the peer messages of the present run of events have taken so far. */
  private long sendingMicros;

  private long cpuMicros;
  private long frozenUntil;
  private long busyUntil;
  private long runningMicros;
  private long heldUpMicros;
  private long pausedMicros;
  private long hostHeldUpUntil;
  private long hostHeldUpMicros;
  private final Map<HostKind, Queue<Job>> hostJobs = new EnumMap<>(HostKind.class);
  private final Map<CodecThread, Queue<Job>> codecJobs = new EnumMap<>(CodecThread.class);
  private final Queue<Job> replays = new ArrayDeque<>();
  private boolean tickPending;
  private boolean timedOut;
  private boolean hasLoaded;
  private boolean ended;

  SimulatedProcess(SimulatedCluster cluster, SimulatedMachine machine) {
    this.cluster = cluster;
    this.machine = machine;
    environment = machine.environment.get();
    cluster.foundOnce();
    cluster.coldStartWait.started(machine);
    eventLoop = cluster.eventLoop;
    clockOriginNanos = eventLoop.random.nextLong() >> 4;
    member =
        new ClusterMember(
            machine.name(),
            machine.address(),
            machine.zone,
            ClusterMember.incarnationOn(
                machine.number / cluster.workersPerMachine, eventLoop.random.nextLong()),
            machine.newestVersion);
    Log log =
        machine.log.connect(
            () -> eventLoop.now() < machine.cutFromLogUntil,
            cluster
                .log
                .bucket()
                .filter(_ -> machine.isGivenTheBucket)
                .map(bucket -> bucket.connect(this::writesElsewhere, () -> timedOut = true)),
            () -> timedOut = true);
    worker =
        new Worker(
            member,
            machine.settings.get(),
            new WorkerPorts(
                this, log, machine.disk, cluster.releases.withOnLoad(() -> hasLoaded = true)),
            (_, _) -> {});
    eventLoop.after(eventLoop.random.nextLong(Settings.TICK_MILLIS * MILLI), this::tick);
  }

  /** The leader's bucket is the cluster's, whichever it is. */
  private boolean writesElsewhere() {
    return machine.hasAnotherBucket
        && worker.status().members().stream().limit(1).anyMatch(leader -> !leader.equals(member));
  }

  /** Stops every thread, as a signal or a collector does. */
  void freeze(long micros) {
    frozenUntil = Math.max(frozenUntil, eventLoop.now() + micros);
    holdUp(micros);
  }

  /**
   * Freezes it as its machine would. Unlike a collection, the worker counts that against itself.
   */
  void pause(long micros) {
    pausedMicros += micros;
    freeze(micros);
  }

  /** Stops only the worker's own thread, as a starved processor or a slow read does. */
  void holdUp(long micros) {
    heldUpMicros += stopThread(micros);
  }

  /** Stops only its host's thread, from the next job on. The last such stop must have ended. */
  void holdUpHost(long micros) {
    hostHeldUpUntil = eventLoop.now() + micros;
    hostHeldUpMicros += micros;
  }

  /** Keeps the worker's own thread running, as a long transaction does. */
  void occupy(long micros) {
    runningMicros += stopThread(micros);
  }

  void end() {
    ended = true;
    worker.status().counters().forEach(eventLoop::count);
  }

  /** What this worker does from now on is certainly in no committed snapshot. */
  void snapshotCommitted() {
    exposure.secured(worker.status().counters());
  }

  /** Some member of this worker's generation has stopped, if not this worker itself. */
  void memberCrashed() {
    exposure.crashed(worker.status().counters(), eventLoop::count);
  }

  void post(Consumer<Worker> event) {
    inbox.add(event);
    drain();
  }

  void deliver(String from, byte[] peerMessage, boolean reachesWorker) {
    byte[] pong = HeartbeatResponder.answer(member, peerMessage);
    if (pong != null) {
      whenThawed(() -> cluster.network.send(machine, from, pong));
    }
    if (reachesWorker) {
      long frozenNanos = 1_000 * Math.max(0, frozenUntil - eventLoop.now());
      byte[] timed = HeartbeatResponder.timed(peerMessage, monotonicNanos() + frozenNanos);
      post(target -> target.receive(from, timed));
      if (PeerMessage.CODEC.holds(peerMessage, PeerMessage.Numbered.class)) {
        afterMessage.run();
      }
    }
  }

  @Override
  public void send(String address, byte[] peerMessage) {
    if (cluster.isTimed) {
      sendingMicros += takeCpuMicros();
      sendingMicros +=
          cluster.frameMicros + peerMessage.length * cluster.frameMicros / BYTES_AS_DEAR_AS_A_FRAME;
      eventLoop.after(sendingMicros, () -> cluster.network.send(machine, address, peerMessage));
    } else {
      cluster.network.send(machine, address, peerMessage);
    }
  }

  @Override
  public void rest(long nanos) {
    restNanos = nanos;
  }

  @Override
  public void start(Job job) {
    eventLoop.after(cluster.jobMicros(), () -> whenThawed(() -> run(job)));
  }

  @Override
  public void host(HostKind kind, Job job) {
    if (cluster.areRehearsalsStuck) {
      return;
    }
    Queue<Job> waiting = hostJobs.computeIfAbsent(kind, _ -> new ArrayDeque<>());
    if (kind == HostKind.FAST && eventLoop.now() < hostHeldUpUntil) {
      waiting.add(job);
      eventLoop.at(hostHeldUpUntil, () -> start(() -> waiting.remove().run()));
    } else {
      startInTurn(job, waiting);
    }
  }

  @Override
  public void convert(CodecThread thread, Job job) {
    startInTurn(job, codecJobs.computeIfAbsent(thread, _ -> new ArrayDeque<>()));
  }

  @Override
  public void replay(Job job) {
    startInTurn(job, replays);
  }

  /** Jobs start in any order, so each takes the oldest of its thread. */
  private void startInTurn(Job job, Queue<Job> waiting) {
    waiting.add(job);
    start(() -> waiting.remove().run());
  }

  @Override
  public CrashMarkers markers() {
    return machine.markers;
  }

  @Override
  public void after(long nanos, Runnable event) {
    eventLoop.after(Math.ceilDiv(nanos, 1_000), () -> post(_ -> event.run()));
  }

  @Override
  public String environment() {
    return environment;
  }

  @Override
  public long heapBytes() {
    return machine.heapBytes;
  }

  @Override
  public boolean isFullCollectionNear() {
    return machine.isFullCollectionNear;
  }

  @Override
  public long monotonicNanos() {
    return clockOriginNanos + (eventLoop.now() + sendingMicros) * 1_000;
  }

  @Override
  public ThreadTimes threadTimes() {
    return new ThreadTimes(runningMicros * 1_000, heldUpMicros * 1_000, machine.cpuProbeNanos);
  }

  @Override
  public ThreadTimes hostThreadTimes() {
    return new ThreadTimes(0, hostHeldUpMicros * 1_000, 0);
  }

  @Override
  public long pausedNanos() {
    return pausedMicros * 1_000;
  }

  @Override
  public long wallMillis() {
    return machine.wallMillis();
  }

  @Override
  public long sleptMillis() {
    return machine.sleptMillis;
  }

  @Override
  public OptionalLong logMillis() {
    return cluster.log.hasClocks ? OptionalLong.of(cluster.log.wallMillis()) : OptionalLong.empty();
  }

  @Override
  public long secretRandom() {
    return eventLoop.random.nextLong();
  }

  @Override
  public Map<String, String> schedulerConstants() {
    return cluster.schedulerConstants;
  }

  @Override
  public EffectReceivers receivers() {
    return new EffectReceivers() {
      @Override
      public boolean has(String effectName) {
        return true;
      }

      @Override
      public Allowance allowanceOf(String effectName) {
        return cluster.receiver.allowanceOf(effectName);
      }

      @Override
      public void post(StateKey sender, PendingEffect effect, Consumer<Response> callback) {
        LogOracle.require(
            machine.disk.acknowledgment().map(Acknowledgment.CODEC::decode).stream()
                .anyMatch(note -> note.settledPosition() > EffectIds.positionOf(effect.id())),
            "an effect left before its worker's disk had a note of its transaction");
        cluster.receiver.receive(
            sender, effect, response -> SimulatedProcess.this.post(_ -> callback.accept(response)));
      }
    };
  }

  @Override
  public void notice(LifecycleEvent notice, String detail) {
    eventLoop.trace(machine.name(), notice + " " + detail);
    if (notice == LifecycleEvent.REQUEST_FAILED) {
      cluster.poisonRequests.requirePoisonRequestIn(detail);
    }
    switch (notice) {
      case CLAIM_WON -> cluster.coldStartWait.claimWon();
      case AWAITING_WORKERS ->
          cluster.coldStartWait.announced(
              detail, cluster.machines, worker.settings().membership().coldStartMillis() * MILLI);
      case ENTERED_GENERATION -> cluster.coldStartWait.end();
      default -> {}
    }
    cluster.noticeObserver.accept(notice);
  }

  @Override
  public void delayed(DelayKind delay, long millis, String detail) {
    cluster.delayObserver.accept(delay, detail);
  }

  /** Returns how much longer that makes it. */
  private long stopThread(long micros) {
    long from = Math.max(busyUntil, eventLoop.now());
    busyUntil = Math.max(busyUntil, eventLoop.now() + micros);
    eventLoop.at(busyUntil, this::drain);
    return busyUntil - from;
  }

  private void run(Job job) {
    timedOut = false;
    hasLoaded = false;
    cluster.runningEnvironment = environment;
    int writesBefore = machine.disk.writeCount();
    long appendsBefore = cluster.log.appendCount();
    var _ = cluster.log.links.takeJobMicros();
    var _ = takeCpuMicros();
    try {
      Runnable result = job.run();
      long micros = timedOut ? eventLoop.span(10 * MILLI, 2 * SECOND) : cluster.jobMicros();
      micros = Math.max(micros, cluster.log.links.takeJobMicros());
      micros += cluster.log.appendCount() > appendsBefore ? cluster.appendMicros : 0;
      if (machine.diskLagMicros > 0 && machine.disk.writeCount() > writesBefore) {
        micros += machine.diskLagMicros;
        cluster.disksLagUntil = Math.max(cluster.disksLagUntil, eventLoop.now() + micros);
      }
      long totalMicros = micros + cluster.takeSpentMicros() + takeCpuMicros();
      Runnable end = () -> eventLoop.after(totalMicros, () -> post(_ -> result.run()));
      if (machine.disk.writeCount() > writesBefore) {
        machine.disk.stall.pass(end);
      } else if (hasLoaded) {
        machine.loadStall.pass(end);
      } else {
        end.run();
      }
    } catch (SimulatedDisk.Full _) {
      eventLoop.count("stopped_by_full_disk", 1);
      machine.stop();
    } catch (PoisonRequests.ProcessDeath _) {
      cluster.poisonRequests.restart(machine);
    }
  }

  private void tick() {
    if (ended) {
      return;
    }
    if (!tickPending) {
      tickPending = true;
      post(
          target -> {
            tickPending = false;
            target.tick();
          });
    }
    eventLoop.after(Settings.TICK_MILLIS * MILLI, this::tick);
  }

  private void drain() {
    if (ended || inbox.isEmpty() || eventLoop.now() < busyUntil) {
      return;
    }
    cluster.runningEnvironment = environment;
    var _ = takeCpuMicros();
    try {
      while (!inbox.isEmpty()) {
        inbox.remove().accept(worker);
      }
      worker.flush();
      if (cluster.isTimed) {
        sendingMicros += takeCpuMicros();
        stopThread(sendingMicros + Math.max(0, Math.ceilDiv(restNanos, 1_000)));
        sendingMicros = 0;
        restNanos = 0;
      }
      if (cluster.spentMicros > 0) {
        occupy(cluster.takeSpentMicros());
      }
    } catch (PoisonRequests.ProcessDeath _) {
      cluster.poisonRequests.restart(machine);
    }
  }

  private long takeCpuMicros() {
    long earlierMicros = cpuMicros;
    cpuMicros = cluster.cpuNanos.getAsLong() / 1_000;
    return cpuMicros - earlierMicros;
  }

  private void whenThawed(Runnable action) {
    if (eventLoop.now() < frozenUntil) {
      eventLoop.at(frozenUntil, () -> whenThawed(action));
    } else if (!ended) {
      action.run();
    }
  }
}
