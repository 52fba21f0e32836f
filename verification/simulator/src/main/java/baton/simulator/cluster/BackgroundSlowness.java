package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;

import java.util.SplittableRandom;

/**
 * Makes a worker slow for the whole of a seed's period of faults, in addition to those faults. It
 * has its own random generator, so that it changes none of the seed's other choices.
 */
final class BackgroundSlowness {
  private static final int SEEDS_FOR_EACH_SLOW_ONE = 8;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;

  BackgroundSlowness(SimulatedCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** A worker that is merely busy, as with a hot object, must keep its place. */
  void maybeOverwork(long micros) {
    if (random.nextBoolean()) {
      cluster.eventLoop.count("overworked_workers", 1);
      anyMachine().burden(SimulatedProcess::occupy, 0.9, micros);
    }
  }

  void maybeInflict(long micros) {
    if (random.nextInt(SEEDS_FOR_EACH_SLOW_ONE) == 0) {
      inflict(micros);
      // A second one, soon after the first may have been dismissed.
      cluster.eventLoop.after(micros / 3, () -> inflict(micros / 2));
    } else if (random.nextInt(SEEDS_FOR_EACH_SLOW_ONE) == 0) {
      makeNoise(micros);
      cluster.eventLoop.after(micros / 2, () -> makeNoise(micros / 2));
    }
  }

  private void makeNoise(long micros) {
    SimulatedMachine victim = anyMachine();
    cluster.eventLoop.trace("fault", "noise at " + victim.name());
    victim.makeNoisy(micros, random);
  }

  private void inflict(long micros) {
    SimulatedMachine victim = anyMachine();
    double share = random.nextDouble(0.5, 0.95);
    int kind = random.nextInt(4);
    cluster.eventLoop.trace("fault", "slowness " + kind + " at " + victim.name());
    switch (kind) {
      case 0 -> victim.burden(SimulatedProcess::freeze, share, micros);
      case 1 -> victim.burden(SimulatedProcess::holdUp, share, micros);
      case 2 -> {
        victim.cpuProbeNanos = 8 * SimulatedMachine.USUAL_CPU_PROBE_NANOS;
        victim.burden(SimulatedProcess::occupy, share, micros);
      }
      default -> victim.diskLagMicros = random.nextLong(500 * MILLI, 12_000 * MILLI);
    }
    cluster.eventLoop.after(
        micros,
        () -> {
          victim.cpuProbeNanos = SimulatedMachine.USUAL_CPU_PROBE_NANOS;
          victim.diskLagMicros = 0;
        });
  }

  private SimulatedMachine anyMachine() {
    return cluster.machines.get(random.nextInt(cluster.machines.size()));
  }
}
