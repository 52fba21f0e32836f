package baton.simulator.scheduler;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.run.KeptWork;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.EventLoop;
import baton.simulator.cluster.SimulatedReplay;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Recovers a crashed generation as a cluster would, with the work that some of its hosts have kept.
 * It draws from a generator of its own, so it changes nothing else in a seed.
 */
final class RepairAudit {
  private final EventLoop counted;
  private final SplittableRandom random;
  private final List<KeptWork> survivors = new ArrayList<>();

  RepairAudit(EventLoop counted, long seed, List<KeptWork> works) {
    this.counted = counted;
    random = new SplittableRandom(seed);
    works.stream().filter(_ -> random.nextInt(3) > 0).forEach(survivors::add);
  }

  /** Returns the state after those batches, which follow the snapshot and include the voids. */
  Map<StateKey, byte[]> recover(
      Program program,
      Map<StateKey, byte[]> snapshot,
      long position,
      Collection<SchedulerSimulator.Logged> since) {
    List<LoggedBatch> batches = new ArrayList<>();
    long digest = 0;
    for (SchedulerSimulator.Logged logged : since) {
      digest += logged.digest();
      batches.add(asInTheLog(logged, digest));
    }
    Map<StateKey, byte[]> state = new HashMap<>(snapshot);
    EventLoop own = new EventLoop(0, null);
    SimulatedReplay replay =
        new SimulatedReplay(
            own, random, state, SchedulerHistory.FINGERPRINT_KEY, new CutPoint(position, 0, 0, 0));
    replay.offer(survivors);
    Placement owners = Placement.even(survivors.size() + 1 + random.nextInt(2));
    long budgetBytes = random.nextInt(8) == 0 ? 16 << 10 : 64 << 20;
    var _ = replay.run(program, batches, owners, budgetBytes, Long.MAX_VALUE, () -> false);
    long keptCount = own.counters.getOrDefault("positions_kept", 0L);
    counted.count("positions_kept", keptCount);
    counted.count("repairs_checked", Math.min(1, keptCount));
    return state;
  }

  /** Only a void has no parts here. Who ran any other batch is a hint, so a random one must do. */
  private LoggedBatch asInTheLog(SchedulerSimulator.Logged logged, long digest) {
    List<Payload> parts = new ArrayList<>();
    for (BatchPart part : logged.parts()) {
      parts.add(new Payload.InlinePayload(part.encodeBefore(Long.MAX_VALUE)));
    }
    int runner = parts.isEmpty() ? LoggedBatch.UNKNOWN_RUNNER : 1 + random.nextInt(4);
    return new LoggedBatch(logged.batch(), logged.endPosition(), parts, digest, 0, runner);
  }
}
