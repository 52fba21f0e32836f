package baton.server.worker;

import baton.abi.values.RunnerThread;
import baton.engine.batch.RequestAnswer;
import baton.engine.cluster.Worker;
import baton.engine.cluster.port.CodecThread;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.cluster.port.DelayKind;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.ThreadTimes;
import baton.engine.run.HostKind;
import baton.server.effects.Webhooks;
import baton.server.memory.HeapPressure;
import baton.server.memory.OldGenerationRoom;
import baton.server.spans.Spans;
import baton.server.timing.Schedstat;
import baton.steps.RequestLog;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Real threads, clocks and randomness for the worker's state machine. */
final class JvmPlatform implements Platform {
  private static final Logger LOG = LoggerFactory.getLogger("baton.Worker");

  /**
   * The busiest host's thread bounds the cluster, so it and the encoders that it starts go before
   * other threads. With fewer cores they could starve the engine. The gain is in journal page 523.
   */
  private static final int MIN_CORES_TO_PREFER = 4;

  private final EngineThread engine;
  private final BiConsumer<String, byte[]> sender;
  private final SecureRandom random = new SecureRandom();
  private final RecentEvents events = new RecentEvents();
  private final ApplicationLog applicationLog = new ApplicationLog();
  private final HeapPressure heapPressure = HeapPressure.ofThisJvm();
  private final OldGenerationRoom oldGenerationRoom = OldGenerationRoom.ofThisJvm();
  private final SleepMeter sleepMeter = SleepMeter.ofThisMachine();
  private final List<ExecutorService> executors = new ArrayList<>();
  private final ExecutorService jobs;
  private final Map<HostKind, Executor> hostThreads = new EnumMap<>(HostKind.class);
  private final Map<CodecThread, Executor> codecThreads = new EnumMap<>(CodecThread.class);
  private final Executor replays = newSerialExecutor("replay");
  private final Schedstat hostTimes = new Schedstat();
  private final CrashMarkers markers;
  private final EffectReceivers receivers;
  private final Spans spans;
  private final Supplier<OptionalLong> logClock;

  JvmPlatform(
      EngineThread engine,
      BiConsumer<String, byte[]> sender,
      CrashMarkers markers,
      Webhooks webhooks,
      Spans spans,
      Supplier<OptionalLong> logClock) {
    this.logClock = logClock;
    receivers = webhooks.answeringOn(callback -> engine.post(_ -> callback.run()), spans);
    this.spans = spans;
    this.markers = markers;
    this.engine = engine;
    this.sender = sender;
    jobs =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("job-", 0)
                .daemon()
                .uncaughtExceptionHandler((_, problem) -> engine.fail(problem))
                .factory());
    executors.add(jobs);
    for (HostKind kind : HostKind.values()) {
      hostThreads.put(kind, newSerialExecutor(kind == HostKind.FAST ? "host" : "slow-host"));
    }
    hostThreads.get(HostKind.FAST).execute(hostTimes::attach);
    if (!engine.isScratch() && Runtime.getRuntime().availableProcessors() >= MIN_CORES_TO_PREFER) {
      hostThreads.get(HostKind.FAST).execute(ThreadPriority::raise);
    }
    for (CodecThread thread : CodecThread.values()) {
      codecThreads.put(
          thread, newSerialExecutor(thread == CodecThread.DECODER ? "decoder" : "encoder"));
    }
  }

  RecentEvents events() {
    return events;
  }

  /** Ends its threads, and returns whether each has ended in that time. */
  boolean stop(Duration patience) throws InterruptedException {
    executors.forEach(ExecutorService::shutdownNow);
    boolean hasEnded = true;
    for (ExecutorService executor : executors) {
      hasEnded &= executor.awaitTermination(patience.toMillis(), TimeUnit.MILLISECONDS);
    }
    return hasEnded;
  }

  @Override
  public void send(String address, byte[] peerMessage) {
    sender.accept(address, peerMessage);
  }

  @Override
  public void start(Job job) {
    run(job, jobs, engine::postAndWake); // Such as a manifest's append, or the note before a reply.
  }

  /**
   * A host's thread has a few jobs at a time, and as many more for each generation that has ended
   * meanwhile.
   */
  @Override
  public void host(HostKind kind, Job job) {
    run(job, hostThreads.get(kind));
  }

  @Override
  public void convert(CodecThread thread, Job job) {
    run(job, codecThreads.get(thread));
  }

  @Override
  public void replay(Job job) {
    run(job, replays);
  }

  /** Its thread starts with its first job. */
  private Executor newSerialExecutor(String name) {
    executors.add(Executors.newSingleThreadExecutor(task -> newRunnerThread(name, task)));
    return executors.getLast();
  }

  private Thread newRunnerThread(String name, Runnable task) {
    Thread thread = new RunnerThread(name, task);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((_, problem) -> engine.fail(problem));
    return thread;
  }

  private void run(Job job, Executor threads) {
    run(job, threads, engine::post);
  }

  private static void run(Job job, Executor threads, Consumer<Consumer<Worker>> inbox) {
    threads.execute(
        () -> {
          Runnable result = job.run();
          if (result != Job.NO_EVENT) {
            inbox.accept(_ -> result.run());
          }
        });
  }

  @Override
  public CrashMarkers markers() {
    return markers;
  }

  @Override
  public void after(long nanos, Runnable event) {
    engine.sockets().schedule(() -> engine.post(_ -> event.run()), nanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void rest(long nanos) {
    engine.restAfterFlush(nanos);
  }

  @Override
  public String environment() {
    return JdkEnvironment.OWN;
  }

  @Override
  public long heapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public boolean isHeapNearlyFull() {
    return heapPressure.isNearlyFull(System.nanoTime());
  }

  @Override
  public boolean isFullCollectionNear() {
    return oldGenerationRoom.isNearlyGone(System.nanoTime());
  }

  @Override
  public long monotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long idleNanos() {
    return engine.idleNanos();
  }

  @Override
  public ThreadTimes threadTimes() {
    return engine.threadTimes();
  }

  @Override
  public ThreadTimes hostThreadTimes() {
    Schedstat.Nanos nanos = hostTimes.read();
    return new ThreadTimes(nanos.running(), nanos.queued(), 0);
  }

  @Override
  public long pausedNanos() {
    return engine.pausedNanos();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long sleptMillis() {
    return sleepMeter.sleptMillis();
  }

  @Override
  public OptionalLong logMillis() {
    return logClock.get();
  }

  @Override
  public long secretRandom() {
    return random.nextLong();
  }

  @Override
  public EffectReceivers receivers() {
    return receivers;
  }

  @Override
  public void notice(LifecycleEvent notice, String detail) {
    String what = notice.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    // `baton dev` shows only warnings, and would otherwise wait without a word.
    boolean needsOperator =
        notice == LifecycleEvent.REPLAY_NEEDS_LARGER_WORKER
            || notice == LifecycleEvent.AWAITING_OPERATOR
            || notice == LifecycleEvent.REPLAY_DIFFERED
            || notice == LifecycleEvent.IDENTITY_IN_USE;
    Level level = engine.isScratch() ? Level.DEBUG : needsOperator ? Level.WARN : Level.INFO;
    LOG.atLevel(level).log("{}: {}", what, detail);
    events.add(what, detail);
  }

  @Override
  public void delayed(DelayKind delay, long millis, String detail) {
    long ownMillis = delay == DelayKind.NETWORK ? engine.awayMillis() : 0;
    engine.delays().note(delay, millis - ownMillis, detail);
  }

  @Override
  public void ran(List<RequestAnswer> answers) {
    spans.ran(answers);
  }

  @Override
  public void logged(RequestLog log) {
    if (!engine.isScratch()) {
      applicationLog.add(log);
    }
  }
}
