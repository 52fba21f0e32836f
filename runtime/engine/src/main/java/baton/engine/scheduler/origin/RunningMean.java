package baton.engine.scheduler.origin;

/** The mean of about the last so many samples. It is zero before the first. */
final class RunningMean {
  private final int maxCount;
  private int count;
  private double value;

  RunningMean(int maxCount) {
    this.maxCount = maxCount;
  }

  void add(double sample) {
    count = Math.min(maxCount, count + 1);
    value += (sample - value) / count;
    value = value < 1 ? 0 : value; // Or it would decay to the subnormal numbers, which are slow.
  }

  double value() {
    return value;
  }
}
