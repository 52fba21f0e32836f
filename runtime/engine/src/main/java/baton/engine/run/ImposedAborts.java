package baton.engine.run;

import baton.LimitExceeded;
import baton.steps.Facts;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.calls.Errors;

/**
 * The aborts that come from what a worker can spare, and not from the logged limits. A replay might
 * not meet them, so the log keeps each beside its call.
 */
public final class ImposedAborts {
  /** Searching this much state takes at least as long as a loop turn. */
  private static final int WALKED_BYTES_FOR_A_TURN = 8;

  private ImposedAborts() {}

  /**
   * Searches of state count towards no logged limit, since whether one is needed depends on the
   * placement. So they are bounded here, beyond what decoding may take.
   */
  public static long maxWalkedBytes(Facts facts, long roomBytes) {
    long turns = Math.min(facts.limits().loopTurns(), Long.MAX_VALUE / 16);
    return 2 * roomBytes + WALKED_BYTES_FOR_A_TURN * turns;
  }

  /** There is room for whatever a request may allocate, on a worker of any size. */
  public static long maxGrownBytes(Facts facts, long roomBytes) {
    return 2 * Math.max(roomBytes, Math.min(facts.limits().allocatedBytes(), Long.MAX_VALUE / 4));
  }

  public static Outcome.Aborted oversized(long roomBytes) {
    long megabytes = roomBytes >> 20;
    return abort(
        ("the request uses more entities than a worker can hold at once, which is %d MB as"
                + " stored or %d MB in memory; split it, or give the workers more memory")
            .formatted(megabytes, megabytes * Runner.HEAP_BYTES_FOR_A_STORED_BYTE));
  }

  public static Outcome.Aborted filledHeap() {
    return abort(
        "the request keeps more in memory than a worker can hold, such as copies of large values"
            + " that passed between entities; keep fewer, or give the workers more memory");
  }

  public static Outcome.Aborted searchedTooMuch(long maxBytes) {
    return abort(
        ("the request needs over %d MB of its entities' state to be searched, as each array that"
                + " leaves a large entity may; pass fewer arrays, or split the request")
            .formatted(maxBytes >> 20));
  }

  public static Outcome.Aborted unstorable(ValueSlot entity) {
    return abort(
        "the request would leave %s in a state that cannot be stored. This is a bug in Baton; please report it with the worker's log"
            .formatted(entity));
  }

  private static Outcome.Aborted abort(String message) {
    return new Outcome.Aborted(Errors.json(LimitExceeded.class.getName(), message));
  }
}
