package baton.benchmarks.study;

/**
 * What one batch took.
 *
 * @param criticalPathWork the calls and messages of the busiest worker, added up round by round
 */
record Cost(long rounds, long calls, long criticalPathWork) {
  String perTransaction(int count) {
    return "%d / %.1f / %.1f"
        .formatted(rounds, (double) calls / count, (double) criticalPathWork / count);
  }
}
