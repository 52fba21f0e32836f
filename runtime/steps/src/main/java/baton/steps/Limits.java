package baton.steps;

import baton.steps.bytes.Tag;

/** What one transaction may use. Limits are counted, never timed, so every replay agrees. */
public record Limits(
    @Help("The most calls between entities in one transaction.")
        @Tag(1)
        @Range(min = 1, max = 10_000_000)
        int calls,
    @Help("The deepest nesting of calls in one transaction.") @Tag(2) @Range(min = 10, max = 2_000)
        int depth,
    @Help("The most loop turns in one transaction.") @Tag(3) @Range(min = 1_000, max = 1L << 40)
        long loopTurns,
    @Help("The most that one transaction may allocate.")
        @Tag(4)
        @Range(min = 1 << 16, max = 1L << 40)
        long allocatedBytes,
    @Help("The largest entity or value.") @Tag(5) @Range(min = 1 << 10, max = 60 << 20)
        int valueBytes) {
  public static final Limits DEFAULT = new Limits(100_000, 1_000, 100_000_000, 64 << 20, 16 << 20);

  public Limits withAllocatedBytes(long bytes) {
    return new Limits(calls, depth, loopTurns, bytes, valueBytes);
  }

  public Limits withLoopTurns(long turns) {
    return new Limits(calls, depth, turns, allocatedBytes, valueBytes);
  }
}
