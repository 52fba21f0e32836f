package baton.benchmarks.study;

/**
 * What one batch took.
 *
 * @param criticalPathWork the calls and messages of the busiest worker, added up round by round
 */
record Cost(long rounds, long calls, long criticalPathWork) {
  String perTransaction(int batchSize, int batchCount) {
    double count = (double) batchSize * batchCount;
    return "%d / %.1f / %.1f"
        .formatted(
            Math.round((double) rounds / batchCount), calls / count, criticalPathWork / count);
  }
}
