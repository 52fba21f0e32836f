package baton.engine.replay;

import baton.engine.run.SpareThreads;
import baton.engine.run.StepExecutor;
import baton.steps.program.Program;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Spreads a lane's decoding and encoding over its worker's spare threads. Those cost more than the
 * calls do, and the hottest lane sets the pace of the whole replay.
 */
final class LaneHelpers {
  /** Work is gathered until it has this many items, so that waking the threads costs little. */
  static final int ITEMS_AT_ONCE = 4_096;

  private static final int ITEMS_IN_A_TASK = 64;

  private final SpareThreads threads;
  private final List<StepExecutor> executors;

  LaneHelpers(Program program, SpareThreads threads) {
    this.threads = threads;
    executors =
        Stream.generate(() -> new StepExecutor(program, 0))
            .limit(threads.spareThreadCount() + 1L)
            .toList();
  }

  /** Gives each index below the count to some thread, with that thread's executor. */
  void forEach(int count, ObjIntConsumer<StepExecutor> work) {
    threads.runAll(
        Math.ceilDiv(count, ITEMS_IN_A_TASK),
        (task, thread) -> {
          for (int i = task * ITEMS_IN_A_TASK;
              i < Math.min(count, (task + 1) * ITEMS_IN_A_TASK);
              i++) {
            work.accept(executors.get(thread), i);
          }
        });
  }
}
