package baton.engine.cluster.serving;

import baton.engine.cluster.port.Job;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Runs the events of some jobs in the order that one thread made those jobs. A platform may run
 * events in any order, and jobs on different threads end in any.
 */
final class EventOrder {
  /** Only the thread that makes the jobs uses it. */
  private long jobCount;

  // Only the worker's thread uses these.
  private final Long2ObjectOpenHashMap<Runnable> earlyEvents = new Long2ObjectOpenHashMap<>();
  private long nextNumber;

  /** The job that it returns must be run, or no later event will be. */
  Job inTurn(Job job) {
    long number = jobCount++;
    return () -> {
      Runnable event = job.run();
      return () -> {
        earlyEvents.put(number, event);
        while (earlyEvents.remove(nextNumber) instanceof Runnable next) {
          nextNumber++;
          next.run();
        }
      };
    };
  }
}
