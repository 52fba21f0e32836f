package baton.steps;

/** What one transaction may use. Limits are counted, never timed, so every replay agrees. */
public record Limits(int calls, int depth, long loopTurns, long allocatedBytes, int valueBytes) {
  public static final Limits DEFAULT = new Limits(100_000, 1_000, 100_000_000, 64 << 20, 16 << 20);
}
