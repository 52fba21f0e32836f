package baton.benchmarks.actors;

import baton.abi.values.RunnerThread;
import baton.engine.scheduler.common.ActorContext;
import java.lang.management.ManagementFactory;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A thread with a mailbox. It runs the events that have come, and then lets its actor advance. The
 * window of open requests bounds the mailbox.
 */
final class ActorThread {

  private static final int EVENTS_IN_A_TURN = 256;

  private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private final CompletableFuture<Void> end;
  private LongSupplier advance = () -> ActorContext.NEVER;

  /** It stops once {@code end} is done, and completes that with any failure. */
  ActorThread(String name, CompletableFuture<Void> end) {
    this.end = end;
    thread = new RunnerThread(name, this::run);
    thread.setDaemon(true);
    var _ = end.whenComplete((_, _) -> LockSupport.unpark(thread));
  }

  /** Call it before {@link #start}. The function returns when to be called again at the latest. */
  void advanceBy(LongSupplier actor) {
    advance = actor;
  }

  void start() {
    thread.start();
  }

  void post(Runnable event) {
    mailbox.add(event);
    LockSupport.unpark(thread);
  }

  String name() {
    return thread.getName();
  }

  long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  private void run() {
    try {
      while (!end.isDone()) {
        for (int i = 0; i < EVENTS_IN_A_TURN && mailbox.poll() instanceof Runnable event; i++) {
          event.run();
        }
        long wakeAtNanos = advance.getAsLong();
        if (mailbox.isEmpty() && wakeAtNanos == ActorContext.NEVER) {
          LockSupport.park();
        } else if (mailbox.isEmpty()) {
          LockSupport.parkNanos(wakeAtNanos - System.nanoTime());
        }
      }
    } catch (RuntimeException | Error failure) {
      end.completeExceptionally(failure);
    }
  }
}
