package baton.workloads;

/**
 * How much of a workload to make.
 *
 * @param seed decides every key, ID and argument; runs with different seeds can share a cluster
 * @param scale 1 is the profile's full population
 * @param warmUpRequests how many of the first requests use stock of their own
 * @param requests how many requests there may be, the warm-up included; stock is added to last
 * @param hotPercent the share of contended requests, or {@link #USUAL} for the profile's own
 * @param bulk how many entities one loading or audit request visits. Each is a hop
 */
public record WorkloadSize(
    long seed, double scale, long warmUpRequests, long requests, int hotPercent, int bulk) {
  public static final int USUAL = -1;
  public static final int USUAL_BULK = 20;

  public static WorkloadSize of(long seed, double scale, long requests) {
    return new WorkloadSize(seed, scale, 0, requests, USUAL, USUAL_BULK);
  }

  public int hotPercentOr(int usual) {
    return hotPercent == USUAL ? usual : hotPercent;
  }

  public int scaled(long full, int min) {
    return (int) Math.max(min, Math.round(full * scale));
  }

  /** Four characters that begin every key. */
  public String tag() {
    int threeDigits = 36 * 36 * 36;
    return Integer.toString(threeDigits + new WorkloadRandom(seed, -1).below(35 * threeDigits), 36);
  }

  /** Looks random, and is different for every index. */
  public String requestId(long index) {
    return Long.toUnsignedString(WorkloadRandom.mix(WorkloadRandom.mix(seed) + index), 32);
  }

  public WorkloadRandom random(long index) {
    return new WorkloadRandom(seed, index);
  }
}
