package baton.steps;

/** What one transaction may use. Limits are counted, never timed, so every replay agrees. */
public record Limits(
    @Range(min = 1, max = 10_000_000) int calls,
    @Range(min = 10, max = 2_000) int depth,
    @Range(min = 1_000, max = 1L << 40) long loopTurns,
    @Range(min = 1 << 16, max = 1L << 40) long allocatedBytes,
    @Range(min = 1 << 10, max = 60 << 20) int valueBytes) {
  public static final Limits DEFAULT = new Limits(100_000, 1_000, 100_000_000, 64 << 20, 16 << 20);

  public Limits withLoopTurns(long turns) {
    return new Limits(calls, depth, turns, allocatedBytes, valueBytes);
  }
}
