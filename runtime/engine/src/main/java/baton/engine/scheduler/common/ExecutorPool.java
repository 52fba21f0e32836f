package baton.engine.scheduler.common;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.run.CrashMarker;
import baton.engine.run.StepExecutor;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * The executors on which travellers and chases run. An undo log remembers things about each
 * unfinished run, so it can be cleared only when it has none, and on a busy shard that moment never
 * comes. So new stays move on to another executor now and then, and the old one is cleared when its
 * last stay ends.
 */
public final class ExecutorPool {
  private static final int MAX_STAYS_BETWEEN_CLEARS = 256;

  /** An executor and the stays that use it. */
  public final class Lease {
    private final StepExecutor executor = newExecutor.get();
    private int openCount;
    private int countSinceClear;
    private long bytes;

    public StepExecutor executor() {
      return executor;
    }

    /** The undo log may keep all that a visit has decoded or made, even after its stay. */
    public void countLastVisit() {
      count(executor.takeDecodedBytes() + executor.usage().allocatedBytes());
    }

    public void count(long added) {
      bytes += added;
      totalBytes += added;
    }

    public void release() {
      require(openCount > 0, "a stay ends once");
      if (--openCount == 0) {
        executor.undo().clear();
        countSinceClear = 0;
        totalBytes -= bytes;
        bytes = 0;
        if (this != current) {
          spare.add(this);
        }
      }
    }
  }

  private final Supplier<StepExecutor> newExecutor;
  private final ArrayDeque<Lease> spare = new ArrayDeque<>();
  private final long maxBytes;
  private Lease current;
  private long totalBytes;

  public ExecutorPool(ActorContext context, int self, CrashMarker marker) {
    maxBytes = context.roomBytes() / 2;
    newExecutor =
        () -> {
          StepExecutor executor = new StepExecutor(context.program(), self);
          executor.noteVisitsIn(marker);
          return executor;
        };
  }

  /** While it is, travellers must stop here, and go on to hosts. */
  public boolean isFull() {
    return totalBytes > maxBytes;
  }

  /** For a stay whose memory must be free as soon as it ends. */
  public Lease acquireUnshared() {
    Lease lease = unused();
    lease.openCount++;
    return lease;
  }

  public Lease acquire() {
    if (current == null || current.countSinceClear == MAX_STAYS_BETWEEN_CLEARS) {
      current = unused();
    }
    current.openCount++;
    current.countSinceClear++;
    return current;
  }

  private Lease unused() {
    return spare.isEmpty() ? new Lease() : spare.remove();
  }
}
