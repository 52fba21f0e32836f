package baton.engine.schedule.objects;

import baton.engine.run.SpareThreads;
import baton.engine.run.StepExecutor;
import baton.steps.program.Program;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Serialises changed entities on several threads. The whole batch waits while the host of the
 * largest huddle encodes what it has changed. Entities share no mutable state, so that is safe to
 * do in parallel.
 */
public final class ParallelEncoder {
  /**
   * The size of one task, by {@link ObjectSlot#memoryBytes}. A much smaller one would take less
   * time than waking a thread.
   */
  private static final int TASK_BYTES = 32 << 10;

  private static final int MIN_TASKS = 4;

  private final SpareThreads threads;
  private final List<StepExecutor> executors = new ArrayList<>();

  public ParallelEncoder(Program program, StepExecutor own, SpareThreads threads) {
    this.threads = threads;
    executors.add(own);
    for (int i = 0; i < threads.spareThreadCount(); i++) {
      executors.add(new StepExecutor(program, 0));
    }
  }

  /**
   * Leaves each with its stored form, unless they are too few to be worth it. None may come twice.
   */
  public void encodeAll(List<ObjectSlot> slots) {
    if (executors.size() == 1) {
      return;
    }
    IntArrayList starts = IntArrayList.of(0);
    for (int i = 0, bytes = 0; i < slots.size(); i++) {
      bytes += slots.get(i).storedOrNull() == null ? slots.get(i).memoryBytes() : 0;
      if (bytes >= TASK_BYTES || i + 1 == slots.size()) {
        starts.add(i + 1);
        bytes = 0;
      }
    }
    if (starts.size() > MIN_TASKS) {
      threads.runAll(
          starts.size() - 1,
          (task, thread) ->
              slots
                  .subList(starts.getInt(task), starts.getInt(task + 1))
                  .forEach(executors.get(thread)::encode));
    }
  }
}
