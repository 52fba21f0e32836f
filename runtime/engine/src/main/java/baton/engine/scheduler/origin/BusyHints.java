package baton.engine.scheduler.origin;

import baton.abi.EntityType;
import baton.engine.run.SlotPrefetcher;
import baton.engine.run.SlotTable;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.wire.ActorMessage;
import java.util.ArrayDeque;

/**
 * A heuristic: remembers for a while which objects are busy, where they are, and a stale copy of
 * each. Otherwise every request for a hot object would ask its owner. A wrong hint costs two legs.
 */
final class BusyHints {
  private static final int MAX_COUNT = 1 << 15;

  /** Its value is the stale copy, if there is one. Trials undo what they write to it. */
  static final class Hint extends ValueSlot {
    final ActorMessage.Busy busy;
    final long expiresNanos;

    /** Counted since the owner was last told. */
    int uses;

    int writes;
    boolean isBeingRenewed;

    /** Whether a trial has ended in the object, so that it should be sent even if it is large. */
    boolean needsStale;

    /** What it adds to the table's bytes. */
    private int countedBytes;

    Hint(ActorMessage.Busy busy, long expiresNanos) {
      super(busy.type(), busy.key());
      this.busy = busy;
      this.expiresNanos = expiresNanos;
      if (busy.stale() != null) {
        load(busy.stale());
      }
    }

    private void takeValueOf(Hint earlier) {
      Value value = earlier.replace(earlier.storedOrNull());
      earlier.unload();
      load(value.stored());
      restore(value);
    }
  }

  private final long lifeNanos;
  private final long maxBytes;
  private final SlotTable<Hint> hints = new SlotTable<>();

  private final SlotPrefetcher<Hint> prefetcher = new SlotPrefetcher<>(hints);

  /** Also those that have been replaced, the oldest first. */
  private final ArrayDeque<Hint> byAge = new ArrayDeque<>();

  private long bytes;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  BusyHints(int lifeMillis, long maxBytes) {
    this.maxBytes = maxBytes;
    lifeNanos = 1_000_000L * lifeMillis;
  }

  /** Returns null if there is none. It may have expired. */
  Hint find(EntityType type, String key) {
    return hints.find(type, key);
  }

  /** Notes a name for {@link #prefetchExpected}. */
  void expect(ValueSlot name) {
    prefetcher.add(SlotTable.hashOf(name.type, name.key));
  }

  void prefetchExpected() {
    long sum = 0;
    for (Hint hint : prefetcher.run()) {
      sum += hint.uses + hint.busy.host();
    }
    prefetched = sum;
  }

  /** An object that is wanted again so soon is most likely still busy, and where it was. */
  boolean hasJustExpired(Hint hint, long nowNanos) {
    return hint.expiresNanos <= nowNanos && nowNanos - hint.expiresNanos < lifeNanos;
  }

  /** Returns a hint for that answer, which is remembered only if the answer is lasting. */
  Hint note(ActorMessage.Busy busy, long nowNanos) {
    Hint hint = new Hint(busy, nowNanos + lifeNanos);
    Hint earlier = find(busy.type(), busy.key());
    if (!hint.hasValue() && earlier != null && earlier.hasValue()) {
      hint.takeValueOf(earlier);
    }
    forget(busy.type(), busy.key());
    if (busy.isLasting()) {
      byAge.add(hints.add(hint));
      recount(hint);
      while (!byAge.isEmpty()
          && (byAge.size() > MAX_COUNT
              || bytes > maxBytes
              || byAge.getFirst().expiresNanos + lifeNanos < nowNanos)) {
        Hint oldest = byAge.remove();

        if (hints.find(oldest.type, oldest.key) == oldest) {
          forget(oldest.type, oldest.key);
        }
      }
    }
    return hint;
  }

  void forget(EntityType type, String key) {
    if (hints.remove(type, key) instanceof Hint hint) {
      bytes -= hint.countedBytes;
      hint.unload();
    }
  }

  /** Call it once a trial has decoded the hint. One that does not fit loses its value. */
  void recount(Hint hint) {
    bytes -= find(hint.type, hint.key) == hint ? hint.countedBytes : 0;
    if (find(hint.type, hint.key) != hint || bytes + hint.memoryBytes() > 2 * maxBytes) {
      hint.unload();
    }
    hint.countedBytes = hint.hasValue() ? hint.memoryBytes() : 0;
    bytes += hint.countedBytes;
  }
}
