package baton.engine.schedule;

import baton.abi.EntityType;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.ObjectSlot;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A host's cache of borrowed objects, which it keeps from batch to batch. Objects that are often
 * used with a hot one then need not be sent and decoded again, and are here even when
 * reconnaissance failed to predict them.
 *
 * <p>The cache is write-through: every change goes back to the owner within its batch. The owner
 * remembers which worker has the copy (its keeper), and revokes it before the huddles of any batch
 * in which another worker needs the object.
 */
final class LoanCache {
  /**
   * Idle copies are dropped after this many batches, before the garbage collector promotes them to
   * its old generation, where they are costly to collect.
   */
  private static final int MAX_IDLE_BATCHES = 64;

  /** The search for idle copies is spread over this many batches. */
  private static final int BATCHES_IN_A_SWEEP = 32;

  private final long maxBytes;
  private final Consumer<ObjectSlot> firstUseInBatch;
  private final SchedulerCounters counters;
  private final SlotTable<ObjectSlot> copies = new SlotTable<>();
  private final List<ObjectSlot> usedInBatch = new ArrayList<>();

  /** Those that a replay of the last batch needs. Some may have been revoked since. */
  private final List<ObjectSlot> neededInLastBatch = new ArrayList<>();

  /** The total size of the copies that this batch has not used, and so cannot have resized. */
  private long idleBytes;

  /** It may wrap around, since only differences count. */
  private int batchNumber;

  private int sweptCount;

  LoanCache(long maxBytes, Consumer<ObjectSlot> firstUseInBatch, SchedulerCounters counters) {
    this.firstUseInBatch = firstUseInBatch;
    this.maxBytes = maxBytes;
    this.counters = counters;
  }

  void keep(ObjectSlot copy) {
    copies.add(copy).setLastBatch(batchNumber);
    usedInBatch.add(copy);
  }

  /** Returns null if there is none. The hash is the name's {@link SlotTable#hashOf}. */
  ObjectSlot find(EntityType type, String key, int hash) {
    ObjectSlot copy = copies.find(type, key, hash);
    if (copy != null && copy.lastBatch() != batchNumber) {
      counters.increment(SchedulerCounter.LOAN_CACHE_HITS);
      idleBytes -= copy.memoryBytes();
      firstUseInBatch.accept(copy);
      copy.setLastBatch(batchNumber);
      copy.allow(ObjectSlot.NEVER, 0);
      usedInBatch.add(copy);
    }
    return copy;
  }

  /**
   * Logs the keys of the copies that the last batch used, since this one will probably use the
   * same.
   */
  void logThoseOfLastBatch(Consumer<ObjectSlot> log) {
    for (ObjectSlot copy : neededInLastBatch) {
      copy.noteLogged();
      log.accept(copy);
    }
  }

  /** Called by the owner, which then no longer counts anybody as the keeper. */
  static void sendRevocation(RoundOutbox outbox, ObjectSlot slot) {
    outbox
        .to(slot.keeper(), MessageKind.REVOCATION)
        .writeUnsigned(slot.type.number())
        .writeString(slot.key);
    slot.setKeeper(ObjectSlot.NOBODY);
  }

  /** Drops a stale copy before the huddle runs. The copy may have been released already. */
  void receiveRevocation(ByteReader in, StepExecutor executor) {
    if (copies.remove(executor.readType(in), in.readString()) instanceof ObjectSlot copy) {
      idleBytes -= copy.memoryBytes();
    }
  }

  /**
   * After the huddle, gives up what has been idle for long, and then any idle copy that does not
   * fit.
   */
  void releaseIdle(RoundOutbox outbox) {
    int minLooks = Math.ceilDiv(copies.size(), BATCHES_IN_A_SWEEP);
    for (int looks = 0; copies.size() > 0 && (looks < minLooks || idleBytes > maxBytes); looks++) {
      sweptCount = sweptCount < copies.size() ? sweptCount : 0;
      ObjectSlot copy = copies.get(sweptCount);
      int idleBatches = batchNumber - copy.lastBatch();
      if (idleBatches >= MAX_IDLE_BATCHES || (idleBatches > 0 && idleBytes > maxBytes)) {
        copies.remove(copy.type, copy.key);
        idleBytes -= copy.memoryBytes();
        Lender.sendRelease(outbox, copy);
      } else {
        sweptCount++;
      }
    }
  }

  void endBatch() {
    for (ObjectSlot copy : neededInLastBatch) {
      if (copy.lastBatch() != batchNumber) {
        copy.endBatch();
      }
    }
    neededInLastBatch.clear();
    for (ObjectSlot copy : usedInBatch) {
      if (copy.isNeededInReplay()) {
        neededInLastBatch.add(copy);
      }
      copy.endBatch();
      idleBytes += copy.memoryBytes();
    }
    usedInBatch.clear();
    batchNumber++;
  }
}
