package baton.server.worker;

import baton.abi.values.RunnerThread;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.Worker;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.admission.Headroom;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ThreadTimes;
import baton.engine.cluster.settings.Settings;
import baton.server.net.Sockets;
import baton.server.timing.DelayReporter;
import baton.server.timing.PauseMeter;
import baton.server.timing.ThreadTimeMeter;
import baton.server.timing.Watchdog;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * The thread that runs a {@link Worker}. It reads and writes the sockets to other workers itself,
 * so a hop costs one wake-up where a network thread would make it three.
 *
 * <p>The inbox is bounded at its sources: peer messages are read only after those before them have
 * been handled, jobs are few, and {@link WorkerBackend} counts what clients put in.
 */
final class EngineThread {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Settings.TICK_MILLIS);
  private static final int MAX_EVENTS_BETWEEN_FLUSHES = 1_024;

  private final Queue<Consumer<Worker>> inbox = new MpscUnboundedAtomicArrayQueue<>(1_024);
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final ManualIoEventLoop sockets =
      new ManualIoEventLoop(null, Sockets.ioHandler()) {
        @Override
        protected boolean canBlock() {
          return inbox.isEmpty();
        }
      };

  private final Watchdog watchdog;
  private final PauseMeter pauses;
  private final DelayReporter delays;
  private final ThreadTimeMeter timeMeter = new ThreadTimeMeter();
  private final boolean isScratch;
  private Thread thread;
  private long restNanos;
  private volatile WorkerStatus status;
  private volatile Headroom headroom = Headroom.AMPLE;

  /** When the worker last served, or null if it has not since it joined. */
  private volatile Long servedNanos;

  /** A scratch worker's thread closes its sockets when it ends. Others end with the process. */
  EngineThread(Settings settings, boolean isScratch) {
    this.isScratch = isScratch;
    delays = new DelayReporter(settings.process().delayMillis());
    pauses = new PauseMeter(delays);
    watchdog = new Watchdog(delays, settings.process().delayMillis());
  }

  void start(Supplier<Worker> worker) {
    thread = new RunnerThread("engine", () -> runAndClose(worker));
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((_, problem) -> fail(problem));
    sockets.setOwningThread(thread);
    thread.start();
    watchdog.watch(thread);
    pauses.start(thread::isAlive);
  }

  boolean isScratch() {
    return isScratch;
  }

  /** Returns whether the thread has ended in that time. */
  boolean stop(Duration patience) throws InterruptedException {
    end.complete(null);
    return thread.join(patience);
  }

  /** Any thread may post. The event never runs inside another. */
  void post(Consumer<Worker> event) {
    inbox.add(event);
    if (!sockets.inEventLoop()) {
      sockets.wakeup();
    }
  }

  /** Likewise, and ends the thread's rest. It is for rare events that many replies wait for. */
  void postAndWake(Consumer<Worker> event) {
    post(event);
    LockSupport.unpark(thread);
  }

  /** Only on the engine thread. */
  void restAfterFlush(long nanos) {
    restNanos = nanos;
  }

  DelayReporter delays() {
    return delays;
  }

  /** Only on the engine thread: how long the peer message at hand may have waited for it. */
  long awayMillis() {
    return watchdog.awayMillis();
  }

  EventLoop sockets() {
    return sockets;
  }

  /** Only on the engine thread. */
  long idleNanos() {
    return timeMeter.idleNanos();
  }

  /** Only on the engine thread. */
  ThreadTimes threadTimes() {
    return timeMeter.threadTimes();
  }

  long pausedNanos() {
    return pauses.pausedNanos();
  }

  /** At most a tick old, and null before the first. */
  WorkerStatus status() {
    return status;
  }

  /** As of the last tick or submission. */
  Headroom headroom() {
    return headroom;
  }

  /** Only on the engine thread. */
  void renewHeadroom(Worker worker) {
    headroom = worker.headroom();
  }

  /** The time of the latest batch that this worker knows of, or zero. */
  long logTimeMillis() {
    return status() instanceof WorkerStatus now
        ? now.gauges().getOrDefault(WorkerStatus.LOG_TIME, 0L)
        : 0;
  }

  /** Makes a batch that changes nothing, and gives a position in it. Empty if it found no place. */
  CompletableFuture<OptionalLong> takePosition() {
    List<Submission> lookup = List.of(new Submission.Lookup("unused-" + UUID.randomUUID()));
    CompletableFuture<SubmissionReply[]> replies = new CompletableFuture<>();
    post(running -> running.submit(0, lookup, replies::complete));
    return replies.thenApply(
        all -> all[0] == null ? OptionalLong.empty() : OptionalLong.of(all[0].position()));
  }

  /** Whether the worker is a member, and has served within that time. */
  boolean hasServedWithin(Duration time) {
    return servedNanos instanceof Long nanos && System.nanoTime() - nanos < time.toNanos();
  }

  List<ClusterMember> members() {
    return status() instanceof WorkerStatus now ? now.members() : List.of();
  }

  /** Completes when the worker has left, or with the reason why it cannot go on. */
  CompletableFuture<Void> end() {
    return end;
  }

  void fail(Throwable problem) {
    end.completeExceptionally(problem);
  }

  private void runAndClose(Supplier<Worker> worker) {
    try {
      run(worker.get());
    } finally {
      if (isScratch) {
        sockets.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!sockets.isTerminated()) {
          sockets.runNow();
        }
      }
    }
  }

  private void run(Worker worker) {
    timeMeter.started();
    long tickDueNanos = System.nanoTime();
    while (!end.isDone()) {
      pollSockets(tickDueNanos);
      // Read before the events run, so that a tick never passes over peer messages that came before
      // it.
      long polledNanos = System.nanoTime();
      watchdog.leftSockets();
      drainInbox(worker);
      if (polledNanos - tickDueNanos >= 0) {
        tick(worker);
        tickDueNanos = polledNanos + TICK_NANOS;
      }
      restNanos = 0;
      worker.flush();
      watchdog.backAtSockets();
      if (restNanos > 0) {
        rest(restNanos);
      }
    }
  }

  private void rest(long nanos) {
    long fromNanos = System.nanoTime();
    LockSupport.parkNanos(nanos);
    timeMeter.waited(nanos, System.nanoTime() - fromNanos);
  }

  private void pollSockets(long deadlineNanos) {
    long nowNanos = System.nanoTime();
    long waitNanos = deadlineNanos - nowNanos;
    if (waitNanos <= 0) {
      sockets.runNow();
    } else {
      sockets.run(waitNanos);
      timeMeter.waited(waitNanos, System.nanoTime() - nowNanos);
    }
  }

  /**
   * Takes all that was there, or peer messages would pile up on a worker that passes on a flood.
   */
  private void drainInbox(Worker worker) {
    int maxEvents = Math.max(inbox.size(), MAX_EVENTS_BETWEEN_FLUSHES);
    for (int done = 1;
        done <= maxEvents && inbox.poll() instanceof Consumer<Worker> event;
        done++) {
      event.accept(worker);
      if (done % MAX_EVENTS_BETWEEN_FLUSHES == 0) {
        worker.flush();
      }
    }
  }

  private void tick(Worker worker) {
    worker.tick();
    status = worker.status();
    renewHeadroom(worker);
    if (status.phase() != WorkerStatus.Phase.RECOVERING) {
      servedNanos = status.ready() ? Long.valueOf(System.nanoTime()) : null;
    }
  }
}
