package baton.server.history;

import baton.server.archive.OrderedWork;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * What one question may take of its process. A command has it all. A worker serves calls meanwhile,
 * so there a question gets a sliver of the heap and of one core, and runs no heavy request. Threads
 * may share one.
 */
public final class Allowance {
  private static final long HEAP_BYTES_FOR_A_THREAD = 128 << 20;
  private static final int WORKERS_HEAP_DIVISOR = 64;
  private static final int WORKERS_CORE_DIVISOR = 4;
  private static final Duration WORKERS_CPU_TIME = Duration.ofSeconds(10);

  private final long maxBytes;

  /** Zero on a worker, where the asking thread does all the work. */
  private final int threadCount;

  private final AtomicLong heldBytes = new AtomicLong();
  private final long startNanos = System.nanoTime();
  private final long startCpuNanos = cpuNanos();

  Allowance(long maxBytes, int threadCount) {
    this.maxBytes = maxBytes;
    this.threadCount = threadCount;
  }

  /** For a process that does nothing else. */
  public static Allowance ofACommand() {
    Runtime runtime = Runtime.getRuntime();
    return new Allowance(
        runtime.maxMemory() / 2,
        Math.clamp(
            runtime.maxMemory() / HEAP_BYTES_FOR_A_THREAD, 1, runtime.availableProcessors()));
  }

  /** For the calling thread of a worker. */
  public static Allowance ofAWorker() {
    return new Allowance(Runtime.getRuntime().maxMemory() / WORKERS_HEAP_DIVISOR, 0);
  }

  long maxBytes() {
    return maxBytes;
  }

  OrderedWork newWork(String name) {
    return new OrderedWork(name, threadCount);
  }

  boolean allowsHeavy() {
    return threadCount > 0;
  }

  /** Call it between small pieces of work. On a worker it may sleep, or refuse. */
  void pace() {
    if (threadCount == 0) {
      long usedNanos = cpuNanos() - startCpuNanos;
      if (usedNanos > WORKERS_CPU_TIME.toNanos()) {
        throw refusal();
      }
      LockSupport.parkNanos(WORKERS_CORE_DIVISOR * usedNanos - (System.nanoTime() - startNanos));
    }
  }

  HistoryRefused refusal() {
    return new HistoryRefused(
        threadCount == 0
            ? "That would take more than a worker can spare. Use `baton history`."
            : "That needs a larger heap. Set one with BATON_JAVA_OPTS=-Xmx...");
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Some of the memory, until it is closed. One thread at a time may use it. */
  final class Share implements AutoCloseable {
    private long bytes;

    /** Refuses the question if that is too much. A negative number gives some back. */
    void add(long more) {
      bytes += more;
      if (heldBytes.addAndGet(more) > maxBytes && more > 0) {
        throw refusal();
      }
    }

    @Override
    public void close() {
      add(-bytes);
    }
  }
}
