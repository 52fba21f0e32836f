package baton.engine.scheduler.host;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import java.util.List;

/**
 * A heuristic: finds the keys that a busy object will hand out next, whatever they look like. It
 * runs a few struck requests again and again, each as far as its first missing object, and each on
 * the writes of those before. It asks for what they lack, and then undoes it all.
 */
final class LookAhead implements StepExecutor.Scope<HostedSlot> {
  /** These bound how long it holds the host's thread, to some milliseconds. */
  private static final int MAX_RUNS = 1 << 14;

  private static final int MAX_BUDGETS = 8;

  /** The queue may be for many counters, and these requests for only one of them. */
  private static final int MAX_KEYS = 256;

  /** It gives up after this many runs without a new key. */
  private static final int MAX_FRUITLESS_RUNS = 512;

  // Looks that find nothing may take about a hundredth of the thread, which it can save up for a
  // while.
  private static final int FRUITLESS_RUNS_IN_A_MILLI = 4;
  private static final int MAX_SAVED_MILLIS = 1_000;

  private static final int NONE = -1;

  private final ActorContext context;
  private final Limits budget;
  private final StepExecutor executor;
  private final Residents residents;
  private final Fetcher fetcher;
  private final SchedulerCounters counters;
  private long timeMillis;
  private long pausedUntilMillis;
  private Parcel parcel;

  /** A run ends at an object of this class even if that is here, so that it spends nothing else. */
  private int lastType;

  private int fruitlessCount;
  private int keyCount;

  LookAhead(
      ActorContext context,
      StepExecutor executor,
      Residents residents,
      Fetcher fetcher,
      SchedulerCounters counters) {
    this.context = context;
    this.executor = executor;
    this.residents = residents;
    this.fetcher = fetcher;
    this.counters = counters;
    budget = context.budget();
  }

  void setTime(long logMillis) {
    timeMillis = logMillis;
  }

  /** It goes as far as the queue may reach, and further the busier the object has been. */
  void explore(List<Parcel> struck, HostedSlot counter, HostedSlot lacked) {
    Residence anchor = counter.residence;
    lastType = lacked.type.number() == counter.type.number() ? NONE : lacked.type.number();
    if (timeMillis < pausedUntilMillis) {
      return;
    }

    long runCount = Math.min(MAX_RUNS, 2 * (anchor.anchoredCount + anchor.recentUses()));
    long turnsLeft = MAX_BUDGETS * budget.loopTurns();
    long bytesLeft = context.roomBytes() / 2;
    keyCount = 0;
    int run = 0;
    int endedCount = 0; // Once runs come to their ends, it has reached what is here.

    for (fruitlessCount = 0;
        run < runCount
            && endedCount < struck.size()
            && fruitlessCount < MAX_FRUITLESS_RUNS
            && keyCount < MAX_KEYS
            && turnsLeft > 0
            && bytesLeft >= 0;
        run++) {
      parcel = struck.get(run % struck.size());
      fruitlessCount++;
      if (parcel.state != Parcel.State.GONE
          && parcel.join.submission() instanceof Submission.Call call) {
        counters.increment(SchedulerCounter.RUNS_AHEAD);
        Outcome outcome =
            executor.runOnce(this, context.provisionalFacts(run, timeMillis, budget), call);
        endedCount +=
            outcome instanceof Outcome.Committed || outcome instanceof Outcome.Aborted ? 1 : 0;
        turnsLeft -= executor.usage().turns();
        bytesLeft -= executor.usage().allocatedBytes() + executor.takeDecodedBytes();
      }
    }
    executor.undo().revert(0, executor.undo().savepoint());
    executor.undo().clear();
    parcel = null;
    anchor.fruitlessLooks = fruitlessCount == run ? anchor.fruitlessLooks + 1 : 0;
    if (fruitlessCount == run) {
      pausedUntilMillis =
          Math.max(pausedUntilMillis, timeMillis - MAX_SAVED_MILLIS)
              + run / FRUITLESS_RUNS_IN_A_MILLI;
    }
  }

  @Override
  public HostedSlot enter(EntityType type, String key, boolean creates) {
    HostedSlot slot = parcel.luggage.find(type, key);
    slot = slot != null ? slot : residents.find(type, key);
    if (slot == null && fetcher.guess(type, key)) {
      fruitlessCount = 0;
      keyCount++;
    }
    return type.number() == lastType ? null : slot;
  }

  @Override
  public void wrote(HostedSlot slot, int fromSavepoint, int toSavepoint) {}

  @Override
  public boolean isUnderBudget() {
    return true;
  }

  @Override
  public long position(Facts facts) {
    return 0;
  }
}
