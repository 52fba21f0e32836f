package baton.simulator.cluster;

import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.BatchPart;
import baton.engine.batch.RequestRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.replay.ReplayCoordinator;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Runs a simulation's whole log again with a {@link ReplayCoordinator}, on other owners and in
 * little memory. It must pass through the first snapshot of each generation, byte for byte, and
 * arrive at what the cluster's disks hold. Links are delayed at random, and the replay often starts
 * afresh from a snapshot that it has cut, as it would after a crash.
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
      Map<Long, Map<ByteBuffer, ByteBuffer>> firstStates,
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
      int from = 0;
      for (int to = 1; to <= batches.size(); to++) {
        long position = batches.get(to - 1).endPosition();
        if (to == batches.size() || firstStates.containsKey(position)) {
          run(replay, releases.get(stretch.release), batches.subList(from, to));
          from = to;
        }
        if (firstStates.get(position) instanceof Map<ByteBuffer, ByteBuffer> logged) {
          requireSame(logged, stored, position);
          eventLoop.count("recoveries_checked", 1);
        }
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

  private void run(SimulatedReplay replay, Program program, List<LoggedBatch> batches) {
    for (boolean hasEnded = false; !hasEnded; ) {
      Placement owners = Placement.even(1 + random.nextInt(4));
      long fullBytes = 64L << random.nextInt(10);
      long budgetBytes = 1_024L << 2 * random.nextInt(7);
      hasEnded =
          replay.run(program, batches, owners, budgetBytes, fullBytes, () -> !random.nextBoolean());
    }
  }

  /**
   * The pages of the indexes of timers and effects depend on the order in which versions came home.
   * Those are judged by the wakes and deliveries that follow.
   */
  private static void requireSame(
      Map<ByteBuffer, ByteBuffer> logged, Map<StateKey, byte[]> replayed, long position) {
    Map<StateKey, ByteBuffer> recovered = new HashMap<>();
    logged.forEach((key, value) -> recovered.put(StateKey.decode(key.array()), value));
    List<StateKey> different =
        Stream.concat(recovered.keySet().stream(), replayed.keySet().stream())
            .distinct()
            .filter(key -> !key.isIndex())
            .filter(key -> !Objects.equals(recovered.get(key), asInABase(key, replayed.get(key))))
            .toList();
    require(
        different.isEmpty(),
        "at " + position + " a recovery differs from a replay on " + different);
  }

  /** As {@link BaseAudit#stateFrom} gives it. */
  private static ByteBuffer asInABase(StateKey key, byte[] value) {
    return value == null
        ? null
        : ByteBuffer.wrap(
            RequestRecord.withoutInternalCall(new Change(key.encode(Partitioner.UNKEYED), value))
                .value());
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
