package baton.simulator.cluster;

import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.replay.ReplayCoordinator;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Runs a simulation's whole log again with a {@link ReplayCoordinator}, on other owners and in
 * little memory. It must arrive at what the cluster's disks hold. Links are delayed at random, and
 * the replay often starts afresh from a snapshot that it has cut, as it would after a crash.
 */
final class ReplayAudit {
  /** Batches that one release ran, with their parts inline. */
  record Stretch(int release, List<LoggedBatch> batches) {}

  private final SplittableRandom random;
  private final EventLoop eventLoop;
  private final long fingerprintKey;
  private final boolean hasOldForm;

  ReplayAudit(long seed, EventLoop eventLoop, long fingerprintKey) {
    random = new SplittableRandom(seed);
    hasOldForm = seed % 4 == 3;
    this.eventLoop = eventLoop;
    this.fingerprintKey = fingerprintKey;
  }

  void check(
      List<Stretch> history,
      List<Program> releases,
      SimulatedCluster cluster,
      Map<StateKey, byte[]> disks) {
    Map<StateKey, byte[]> stored = new HashMap<>();
    EventLoop own = new EventLoop(0, null); // Its counts must not pass for those of the cluster.
    SimulatedReplay replay =
        new SimulatedReplay(own, random, stored, fingerprintKey, new CutPoint(0, 0, 0, 0));
    for (Stretch stretch : history) {
      List<LoggedBatch> batches =
          hasOldForm
              ? stretch.batches.stream().map(ReplayAudit::inOldForm).toList()
              : stretch.batches;
      for (boolean hasEnded = false; !hasEnded; ) {
        Placement owners = Placement.even(1 + random.nextInt(4));
        long fullBytes = 64L << random.nextInt(10);
        long budgetBytes = 1_024L << 2 * random.nextInt(7);
        hasEnded =
            replay.run(
                releases.get(stretch.release),
                batches,
                owners,
                budgetBytes,
                fullBytes,
                () -> !random.nextBoolean());
      }
    }
    own.counters.forEach((name, total) -> eventLoop.count("audited_" + name, total));
    require(stored.keySet().equals(disks.keySet()), "a serial replay leaves other keys");
    stored.forEach(
        (key, value) ->
            require(
                DiskAudit.isCopy(cluster, key, value, disks.get(key)),
                "a serial replay differs on " + key));
  }

  /**
   * Returns the batch as several workers of 0.2 would have logged it. It names no runner, and its
   * calls are spread over parts. Each free position has a call that another part strikes.
   */
  private static LoggedBatch inOldForm(LoggedBatch logged) {
    List<BatchPart> read =
        logged.parts().stream()
            .map(part -> BatchPart.decode(((Payload.InlinePayload) part).bytes()))
            .toList();
    List<BatchPart.LoggedCall> calls = BatchPart.effectiveCalls(read);
    List<BatchPart> parts = Stream.generate(BatchPart::empty).limit(3).toList();
    read.forEach(part -> parts.getLast().keys().addAll(part.keys()));
    read.forEach(part -> parts.getLast().undigested().addAll(part.undigested()));
    long position = logged.batch().firstPosition();
    for (BatchPart.LoggedCall call : calls) {
      for (; position < call.position(); position++) {
        parts
            .get((int) (position % 3))
            .calls()
            .add(new BatchPart.LoggedCall(0, position, call.call(), null));
        parts.get((int) ((position + 1) % 3)).strikes().add(new BatchPart.StruckCall(0, position));
      }
      parts.get((int) (position++ % 3)).calls().add(call);
    }
    return new LoggedBatch(
        logged.batch(),
        logged.endPosition(),
        parts.stream()
            .<Payload>map(part -> new Payload.InlinePayload(part.encodeBefore(Long.MAX_VALUE)))
            .toList(),
        logged.digest(),
        logged.memoryBytes(),
        LoggedBatch.UNKNOWN_RUNNER);
  }
}
