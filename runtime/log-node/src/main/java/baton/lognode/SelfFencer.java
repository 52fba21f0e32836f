package baton.lognode;

import baton.server.kafka.status.LogNodeHealth;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Kafka fence this broker, so that it neither leads nor is waited for, whenever the {@link
 * SlowDiskPolicy} says so. It also keeps the {@link LogNodeHealth} that the other nodes ask for.
 */
final class SelfFencer {
  private static final Logger LOG = LoggerFactory.getLogger(SelfFencer.class);

  /** A leader with a slow disk drops healthy followers from the in-sync set for a moment. */
  private static final int LATELY_TICKS = 4_000 / SlowDiskPolicy.TICK_MILLIS;

  private final DiskProbe disk;
  private final LongSupplier pausedNanos;
  private final Starvation starvation = new Starvation();
  private final Supplier<List<LogNodeHealth>> peers;
  private final SlowDiskPolicy policy = new SlowDiskPolicy();
  private boolean wasAside;
  private int ticksOutOfSync = LATELY_TICKS;
  private volatile boolean fit;
  private volatile int starvedMillis;

  SelfFencer(DiskProbe disk, LongSupplier pausedNanos, Supplier<List<LogNodeHealth>> peers) {
    this.disk = disk;
    this.pausedNanos = pausedNanos;
    this.peers = peers;
  }

  LogNodeHealth health() {
    return new LogNodeHealth(fit, Math.max(disk.syncMillis(), starvedMillis));
  }

  /** Call it every {@link SlowDiskPolicy#TICK_MILLIS}. */
  void tick(RunningKafka kafka) {
    int syncMillis = disk.syncMillis();
    starvedMillis = starvation.tick(pausedNanos.getAsLong());
    boolean aside = policy.tick(Math.max(syncMillis, starvedMillis), peers);
    if (aside != wasAside) {
      kafka.askToBeFenced(aside);
      LOG.warn(
          "This disk takes {} ms for a write, and the process loses {} ms a second; the node {}",
          syncMillis,
          starvedMillis,
          aside ? "stands aside while the others can do without it" : "takes part again");
      wasAside = aside;
    }
    if (aside) {
      kafka.resignIfControllerLeads();
    }
    ticksOutOfSync = kafka.isInSyncEverywhere() ? 0 : Math.min(ticksOutOfSync + 1, LATELY_TICKS);
    fit = !aside && ticksOutOfSync < LATELY_TICKS;
  }
}
