package baton.server.rehearsal;

import baton.abi.values.RunnerThread;
import baton.server.net.PeerQuery;
import baton.server.timing.Schedstat;
import baton.server.worker.RunningWorker;
import baton.server.worker.StateSampler;
import baton.server.worker.Warmth;
import baton.steps.program.Program;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rehearses whenever the worker is quiet and has something new to run. */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

  /** Several times what a rehearsal takes, so that it never leaves the worker short of either. */
  private static final long MIN_FREE_HEAP_BYTES = 1_200 << 20;

  private static final long MIN_FREE_DISK_BYTES = 2L << 30;

  /** A full disk may pass, but a bug would come back. */
  private static final int MAX_FAILURES_IN_A_ROW = 3;

  private static final int ROUNDS_FOR_A_FAILOVER = 4;

  /** It ends once the compiler has worked for less than this share of some rounds in a row. */
  private static final double SETTLED_SHARE = 0.35;

  private static final int SETTLED_ROUND_COUNT = 3;

  /** A short script leaves the compiler idle long before each busy method has been hot enough. */
  private static final int MIN_CALL_COUNT = 250_000;

  private static final int MAX_SILENT_ROUNDS = 4;

  /**
   * What has been rehearsed. A new kind of stored object means that calls can now get further, as
   * after a new cluster has been loaded.
   */
  private record Subject(Program program, BitSet storedKinds) {}

  private final RunningWorker worker;
  private final RehearsalSettings settings;
  private final QuietWatch quiet;
  private final Schedstat engineTimes;
  private final CompilationMXBean jit = ManagementFactory.getCompilationMXBean();
  private Subject rehearsed;

  /** The time of the tries that purges have ended since a rehearsal last came to its end. */
  private Duration purgedTime = Duration.ZERO;

  private Rehearsal(RunningWorker worker, RehearsalSettings settings) {
    this.worker = worker;
    this.settings = settings;
    quiet = new QuietWatch(worker::status, System.nanoTime());
    engineTimes = worker.newEngineSchedstat();
  }

  /**
   * Deletes what an earlier process left in the folder, and then starts a thread, unless the time
   * is zero or the heap is too small.
   */
  public static void start(RunningWorker worker, RehearsalSettings settings) throws IOException {
    ScratchCluster.deleteTree(settings.folder());
    if (settings.longest().isPositive()
        && Runtime.getRuntime().maxMemory() >= MIN_FREE_HEAP_BYTES) {
      Thread thread = new RunnerThread("rehearsal", () -> new Rehearsal(worker, settings).run());
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void run() {
    try {
      for (int failureCount = 0; failureCount < MAX_FAILURES_IN_A_ROW; Thread.sleep(LOOK_PERIOD)) {
        try {
          failureCount = rehearseIfDue() ? 0 : failureCount;
        } catch (IOException | RuntimeException | AssertionError failure) {
          failureCount++;
          LOG.warn("A rehearsal failed, which affects no real call.", failure);
        }
        worker.report(isRehearsed(worker.backend().program()) ? Warmth.WARM : Warmth.UNREHEARSED);
      }
    } catch (InterruptedException ending) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isRehearsed(Program program) {
    return rehearsed != null && rehearsed.program == program;
  }

  /** Returns whether it has played one to its end. */
  private boolean rehearseIfDue() throws IOException, InterruptedException {
    Program program = worker.backend().program();
    if (!quiet.isQuiet(System.nanoTime())
        || program == null
        || program.isOutdated()
        || worker.backend().isDraining()) {
      return false;
    }
    Subject present = new Subject(program, program.storedKinds());
    ReentrantLock copies = worker.copiesLock();
    // With a time, tryLock does not pass a purge that waits.
    if (present.equals(rehearsed) || !hasRoom() || !copies.tryLock(0, TimeUnit.SECONDS)) {
      return false;
    }
    try {
      worker.report(Warmth.REHEARSING);
      long startNanos = System.nanoTime();
      BooleanSupplier isUndisturbed =
          () ->
              quiet.isQuietSince(startNanos, System.nanoTime())
                  && !worker.backend().isDraining()
                  && worker.backend().program() == program
                  && !copies.hasQueuedThreads();
      Pace pace = new Pace(isUndisturbed, () -> engineTimes.read().queued());
      boolean hasEnded = rehearse(program, pace);
      if (!hasEnded && copies.hasQueuedThreads()) {
        // Otherwise periodic purges could have it begin anew for ever.
        purgedTime = purgedTime.plusNanos(pace.activeNanos());
        hasEnded = purgedTime.compareTo(settings.longest()) >= 0;
      }
      if (hasEnded) {
        purgedTime = Duration.ZERO;
        rehearsed = present;
      }
      return present.equals(rehearsed);
    } finally {
      copies.unlock();
    }
  }

  private boolean hasRoom() {
    long liveBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getCollectionUsage)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    return Runtime.getRuntime().maxMemory() - liveBytes >= MIN_FREE_HEAP_BYTES
        && settings.folder().toAbsolutePath().getParent().toFile().getUsableSpace()
            >= MIN_FREE_DISK_BYTES;
  }

  /** Returns false if it was disturbed. */
  private boolean rehearse(Program program, Pace pace) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Optional<StateSampler.View> stores = worker.storedState().join();
    if (stores.isEmpty()) {
      return false;
    }
    LoadScript script = writeScript(program.forScratchState(), stores.get(), pace);
    LOG.debug("The script has {}", script.countsByWorkflow());
    if (script.calls().isEmpty()) {
      return pace.mayGoOn(); // It was disturbed, or no call fits a rehearsal's limits.
    }
    long callCount = 0;
    for (int number = 1, settledCount = 0; pace.mayGoOn(); number++) {
      Duration time = Duration.ofNanos(pace.activeNanos());
      if (settledCount == SETTLED_ROUND_COUNT
          || (callCount > 0 && time.compareTo(settings.longest()) >= 0)) {
        long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
        LOG.info(
            "warm: rehearsed {} calls in {} s, {} s of which were pauses",
            callCount,
            seconds,
            seconds - time.toSeconds());
        return true;
      } else if (callCount == 0 && number > MAX_SILENT_ROUNDS) {
        throw new IOException("The scratch cluster has answered no call.");
      }
      long roundNanos = pace.activeNanos();
      long compiledMillis = jit.getTotalCompilationTime();
      boolean hasFailover = number % ROUNDS_FOR_A_FAILOVER == 2;
      long answeredCount = new Round(settings, pace).play(program, script, hasFailover);
      callCount += answeredCount;
      double share =
          (jit.getTotalCompilationTime() - compiledMillis)
              * 1e6
              / (pace.activeNanos() - roundNanos);
      settledCount =
          share < SETTLED_SHARE && answeredCount > 0 && callCount >= MIN_CALL_COUNT
              ? settledCount + 1
              : 0;
      LOG.debug("Round {}: {} calls so far, {} compilers busy", number, callCount, (float) share);
    }
    return false;
  }

  private LoadScript writeScript(Program program, StateSampler.View stores, Pace pace) {
    long startNanos = System.nanoTime();
    PeerQuery.Answers<StateSampler.Keys> keys;
    do {
      keys = stores.keys();
    } while (!keys.silentWorkers().isEmpty()
        && System.nanoTime() - startNanos < StateSampler.LONGEST_SCAN.toNanos()
        && pace.mayGoOn());
    List<byte[]> recentCalls = worker.recentCalls();
    return new ScriptWriter(
            program,
            new ScratchState(program, stores::read),
            keys.items(),
            ScriptWriter.Effort.USUAL,
            new Random(),
            pace)
        .write(settings.samples(), recentCalls);
  }
}
