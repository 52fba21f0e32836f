package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;

import java.util.SplittableRandom;

/**
 * Slowness that lasts for a seed's whole time of faults, beneath them. It has its own source of
 * chance, so a seed's other draws do not depend on it.
 */
final class Ailments {
  private static final int SEEDS_FOR_EACH_AILING_ONE = 8;

  private final Cluster cluster;
  private final SplittableRandom random;

  Ailments(Cluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** A worker that is merely busy, as with a hot object, must keep its place. */
  void maybeOverwork(long micros) {
    if (random.nextBoolean()) {
      cluster.timeline.count("overworked_workers", 1);
      anyMachine().burden(SimulatedProcess::occupy, 0.9, micros);
    }
  }

  void maybeInflict(long micros) {
    if (random.nextInt(SEEDS_FOR_EACH_AILING_ONE) == 0) {
      inflict(micros);
      // A second one, soon after the first may have been dismissed.
      cluster.timeline.after(micros / 3, () -> inflict(micros / 2));
    }
  }

  private void inflict(long micros) {
    Machine victim = anyMachine();
    double share = random.nextDouble(0.5, 0.95);
    int kind = random.nextInt(4);
    cluster.timeline.trace("fault", "ailment " + kind + " at " + victim.name());
    switch (kind) {
      case 0 -> victim.burden(SimulatedProcess::freeze, share, micros);
      case 1 -> victim.burden(SimulatedProcess::holdUp, share, micros);
      case 2 -> {
        victim.drillNanos = 8 * Machine.USUAL_DRILL_NANOS;
        victim.burden(SimulatedProcess::occupy, share, micros);
      }
      default -> victim.diskLagMicros = random.nextLong(500 * MILLI, 12_000 * MILLI);
    }
    cluster.timeline.after(
        micros,
        () -> {
          victim.drillNanos = Machine.USUAL_DRILL_NANOS;
          victim.diskLagMicros = 0;
        });
  }

  private Machine anyMachine() {
    return cluster.machines.get(random.nextInt(cluster.machines.size()));
  }
}
