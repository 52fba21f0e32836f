package baton.engine.schedule;

import baton.engine.schedule.objects.Slot;
import baton.engine.state.StateKey;
import baton.steps.EntityType;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The borrowed objects that a host keeps for later batches. A busy object's neighbours are then at
 * hand even when reconnaissance names the wrong ones, and need not be sent and decoded again.
 *
 * <p>Every change still goes back to the owner in its batch. The owner knows who keeps each copy,
 * and revokes it before the huddles of any batch in which somebody else touches that object.
 */
final class KeptCopies {
  /** A copy that is held for long is moved to the old generation, where garbage is dear. */
  private static final int MOST_IDLE_BATCHES = 64;

  private static final class Kept {
    final Slot copy;
    int memoryBytes;
    long lastBatch;

    Kept(Slot copy) {
      this.copy = copy;
    }
  }

  private final long mostBytes;
  private final Map<StateKey, Kept> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
  private final List<Slot> usedInBatch = new ArrayList<>();
  private long bytes;
  private long batchNumber;

  KeptCopies(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  void keep(Slot copy) {
    Kept kept = new Kept(copy);
    if (leastRecentFirst.put(copy.name(), kept) != null) {
      throw new IllegalStateException(copy + " was lent to the worker that kept it");
    }
    use(kept);
  }

  /** Returns null if there is none. Call it at most once in a batch for a copy that it returns. */
  Slot take(EntityType type, String key) {
    Kept kept =
        leastRecentFirst.isEmpty() ? null : leastRecentFirst.get(new StateKey(type.name(), key));
    if (kept == null) {
      return null;
    }
    use(kept);
    return kept.copy;
  }

  /** Called by the owner, which then no longer counts anybody as the keeper. */
  static void sendRevocation(Mail mail, Slot slot) {
    mail.to(slot.keeper(), MessageKind.REVOCATION)
        .writeString(slot.type.name())
        .writeString(slot.key);
    slot.setKeeper(Slot.NOBODY);
  }

  /** A release may have crossed it. */
  void receiveRevocation(ByteReader in) {
    if (leastRecentFirst.remove(new StateKey(in.readString(), in.readString()))
        instanceof Kept kept) {
      bytes -= kept.memoryBytes;
    }
  }

  /** After the huddle, gives up what has been idle for long or does not fit. */
  void releaseIdle(Mail mail) {
    for (Iterator<Kept> all = leastRecentFirst.values().iterator(); all.hasNext(); ) {
      Kept kept = all.next();
      long idleBatches = batchNumber - kept.lastBatch;
      if (idleBatches == 0 || (bytes <= mostBytes && idleBatches < MOST_IDLE_BATCHES)) {
        return;
      }
      all.remove();
      bytes -= kept.memoryBytes;
      Lender.sendRelease(mail, kept.copy);
    }
  }

  void endBatch() {
    usedInBatch.forEach(Slot::endBatch);
    usedInBatch.clear();
    batchNumber++;
  }

  private void use(Kept kept) {
    bytes += kept.copy.memoryBytes() - kept.memoryBytes;
    kept.memoryBytes = kept.copy.memoryBytes();
    kept.lastBatch = batchNumber;
    usedInBatch.add(kept.copy);
  }
}
