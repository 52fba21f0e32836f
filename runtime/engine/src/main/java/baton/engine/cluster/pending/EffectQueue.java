package baton.engine.cluster.pending;

import baton.EffectIds;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * One worker's queue for one class of effect. It holds a bounded number of bytes. The effects that
 * do not fit stay in the store, and are only counted.
 */
final class EffectQueue {
  static final long MAX_BYTES = 32 << 20;

  private static final int OVERHEAD_BYTES = 600;

  /** An effect that a queue holds. */
  static final class Delivery {
    final StateKey sender;
    final PendingEffect effect;
    int failures;
    String lastError;
    boolean isReleased;
    private long retryAt;

    Delivery(StateKey sender, PendingEffect effect) {
      this.sender = sender;
      this.effect = effect;
    }

    private long sizeBytes() {
      return OVERHEAD_BYTES + (long) effect.sizeChars() + sender.key().length();
    }
  }

  /** Effects that are not held. */
  private static final class Overflow {
    long count;
    long oldestMillis = Long.MAX_VALUE;

    void add(PendingEffect effect) {
      count++;
      oldestMillis = Math.min(oldestMillis, EffectIds.timeMillisOf(effect.id()));
    }
  }

  private final ArrayDeque<Delivery> fresh = new ArrayDeque<>();
  private final ArrayDeque<Delivery> dueRetries = new ArrayDeque<>();
  private final PriorityQueue<Delivery> laterRetries =
      new PriorityQueue<>(Comparator.comparingLong(delivery -> delivery.retryAt));
  private final TreeMap<Long, Integer> countsBySendMillis = new TreeMap<>();
  private int heldCount;
  private long heldBytes;
  private int failingCount;
  private long failingBytes;
  private boolean isTurnOfRetries;
  private String lastError = "";
  private int lastStatus;
  private Overflow overflow = new Overflow();

  /** The sweep in progress counts afresh, which corrects the estimate when it ends. */
  private Overflow recount = new Overflow();

  boolean isFull() {
    return heldBytes >= MAX_BYTES;
  }

  boolean hasOverflow() {
    return overflow.count > 0;
  }

  boolean wantsRefill() {
    return hasOverflow() && heldBytes < MAX_BYTES * 3 / 4;
  }

  /** Whether effects that keep failing leave too little room for those in the store. */
  boolean isClogged() {
    return hasOverflow() && failingBytes > MAX_BYTES / 2;
  }

  void hold(Delivery delivery, boolean isNew) {
    fresh.add(delivery);
    count(delivery, 1);
    if (!isNew && hasOverflow()) {
      overflow.count--;
    }
  }

  /** Counts an effect that has just been sent or released, and is not held. */
  void overflowed(PendingEffect effect) {
    overflow.add(effect);
    recount.add(effect);
  }

  void sweepBegan() {
    recount = new Overflow();
  }

  void sweepPassed(PendingEffect effect) {
    recount.add(effect);
  }

  void sweepEnded() {
    overflow = recount;
    recount = new Overflow();
  }

  /** If it is still queued, {@link #dropReleased} must follow. */
  void release(Delivery delivery) {
    delivery.isReleased = true;
    count(delivery, -1);
  }

  void dropReleased() {
    fresh.removeIf(delivery -> delivery.isReleased);
    dueRetries.removeIf(delivery -> delivery.isReleased);
    laterRetries.removeIf(delivery -> delivery.isReleased);
  }

  void failed(Delivery delivery, String error, int status, long retryAt) {
    if (delivery.failures++ == 0) {
      failingCount++;
      failingBytes += delivery.sizeBytes();
    }
    delivery.lastError = error;
    delivery.retryAt = retryAt;
    laterRetries.add(delivery);
    lastError = error;
    lastStatus = status;
  }

  void tick(long now) {
    while (!laterRetries.isEmpty() && laterRetries.peek().retryAt <= now) {
      dueRetries.add(laterRetries.remove());
    }
  }

  int readyCount() {
    return fresh.size() + dueRetries.size();
  }

  /** Fresh ones and retries take turns. Null if nothing is ready. */
  Delivery next() {
    isTurnOfRetries = !isTurnOfRetries;
    return !dueRetries.isEmpty() && (isTurnOfRetries || fresh.isEmpty())
        ? dueRetries.remove()
        : fresh.poll();
  }

  /** Empty unless some are failing. */
  String lastError() {
    return failingCount == 0 ? "" : lastError;
  }

  EffectBacklog backlog(String name, long nowMillis) {
    Overflow unheld = recount.count > overflow.count ? recount : overflow;
    long oldestMillis =
        Math.min(
            heldCount == 0 ? nowMillis : countsBySendMillis.firstKey(),
            unheld.count == 0 ? nowMillis : unheld.oldestMillis);
    return new EffectBacklog(
        name,
        heldCount + unheld.count,
        failingCount,
        Math.max(0, nowMillis - oldestMillis),
        lastError(),
        failingCount == 0 ? 0 : lastStatus);
  }

  private void count(Delivery delivery, int sign) {
    heldCount += sign;
    heldBytes += sign * delivery.sizeBytes();
    if (delivery.failures > 0) {
      failingCount += sign;
      failingBytes += sign * delivery.sizeBytes();
    }
    countsBySendMillis.merge(
        EffectIds.timeMillisOf(delivery.effect.id()),
        sign,
        (count, change) -> count + change == 0 ? null : count + change);
  }
}
