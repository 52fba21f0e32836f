package baton.engine.scheduler.origin;

import baton.abi.EntityType;
import baton.engine.run.RunAhead;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.KeyTypes;
import java.util.HashMap;
import java.util.Map;

/**
 * A heuristic: learns, for each workflow, the classes whose keys are not worth guessing. Behind a
 * busy object are others that go with it, such as the page that it fills. A scout that guesses
 * right names what the host has anyway, and one that guesses wrong has it fetched for nothing. So
 * it names neither, and goes on through a <em>placeholder</em>, which is one decoded sample that
 * trials get past.
 */
final class GuessPolicy {
  /** How one workflow's guesses have fared. */
  static final class History {
    /** By {@link KeyTypes#bitOf}, it rises with each useless guess. */
    private final int[] doubts = new int[Long.SIZE];

    private long doubtedClasses;
    private int turn;

    /** Returns the classes that the next request should not guess. */
    long nextSkipped() {
      return ++turn % SAMPLE_PERIOD == 0 ? 0 : doubtedClasses;
    }
  }

  private static final class Placeholder {
    private final ValueSlot slot;
    private int credit = 1;
    private int useCount;

    Placeholder(ValueSlot slot) {
      this.slot = slot;
    }
  }

  /** A miss at a host costs as much as this many useless guesses. */
  private static final int GUESSES_FOR_A_MISS = 8;

  /** One request in this many guesses all, so that a change in the traffic is noticed. */
  private static final int SAMPLE_PERIOD = 64;

  private static final int MAX_CREDIT = 16;

  /** Undo does not lower the bound on an entity's size, so a placeholder is decoded anew. */
  private static final int USES_OF_A_DECODING = 1 << 12;

  private final int maxDoubt;
  private final RunAhead<ValueSlot> runAhead;
  private final StepExecutor executor;
  private final Map<String, History> histories = new HashMap<>();
  private final Placeholder[] placeholders;

  GuessPolicy(int typeCount, int maxDoubt, RunAhead<ValueSlot> runAhead, StepExecutor executor) {
    this.maxDoubt = maxDoubt;
    this.runAhead = runAhead;
    this.executor = executor;
    placeholders = new Placeholder[typeCount];
  }

  History historyOf(String workflow) {
    return histories.computeIfAbsent(workflow, _ -> new History());
  }

  /** Both are sets of classes. */
  void note(History history, long guessed, long useful) {
    for (long left = guessed; left != 0; left &= left - 1) {
      long bit = Long.lowestOneBit(left);
      int index = Long.numberOfTrailingZeros(bit);
      int doubt =
          Math.clamp(
              history.doubts[index] + ((useful & bit) == 0 ? 1L : -GUESSES_FOR_A_MISS),
              0,
              maxDoubt);
      history.doubts[index] = doubt;
      history.doubtedClasses =
          doubt > maxDoubt / 2 ? history.doubtedClasses | bit : history.doubtedClasses & ~bit;
    }
  }

  /** Returns null if there is no sample of the class. */
  ValueSlot placeholderOf(EntityType type) {
    Placeholder known = placeholders[type.number()];
    if (known == null || known.credit <= 0) {
      byte[] sample = runAhead.nextSample(type);
      if (sample == null) {
        return null;
      }
      known = new Placeholder(new ValueSlot(type, RunAhead.UNKNOWN_KEY, sample));
      placeholders[type.number()] = known;
    }
    ValueSlot slot = known.slot;
    if (known.useCount++ % USES_OF_A_DECODING == 0) {
      slot.holdPlaceholder(
          executor.decodePlaceholder(type, slot.key, slot.storedOrNull(), slot.key));
    }
    known.credit = Math.min(MAX_CREDIT, known.credit + 1);
    return slot;
  }

  /** A trial has aborted in the placeholder. One in which most do is replaced. */
  void failedIn(EntityType type) {
    placeholders[type.number()].credit -= 3;
  }
}
