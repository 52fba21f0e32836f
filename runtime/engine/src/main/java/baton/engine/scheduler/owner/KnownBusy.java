package baton.engine.scheduler.owner;

import baton.abi.EntityType;
import baton.engine.scheduler.wire.ActorMessage;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A heuristic: the objects that their owners have lately called busy, so that travellers stop
 * before them. It keeps only hashes. A wrong answer costs a hop, or a run on a host.
 */
public final class KnownBusy {
  private static final int SLOT_COUNT = 1 << 15;

  private final int lifeMillis;

  /** Each has a hash in the high 32 bits, and in the low ones the time when that expires. */
  private long[] slots = {0};

  private int nowMillis;

  public KnownBusy(int lifeMillis) {
    this.lifeMillis = lifeMillis;
  }

  public void advance(long nowNanos) {
    nowMillis = (int) (nowNanos / 1_000_000);
  }

  public void note(ActorMessage.Busy busy) {
    int hash = hashOf(busy.type(), busy.key());
    if (busy.isLasting()) {
      slots = slots.length < SLOT_COUNT ? new long[SLOT_COUNT] : slots;
      slots[indexOf(hash)] =
          (long) hash << Integer.SIZE | Integer.toUnsignedLong(nowMillis + lifeMillis);
    } else if (contains(busy.type(), busy.key())) {
      slots[indexOf(hash)] = 0;
    }
  }

  public boolean contains(EntityType type, String key) {
    int hash = hashOf(type, key);
    long slot = slots[indexOf(hash)];
    int leftMillis = (int) slot - nowMillis;
    return (int) (slot >> Integer.SIZE) == hash && leftMillis > 0 && leftMillis <= lifeMillis;
  }

  private int indexOf(int hash) {
    return hash & (slots.length - 1);
  }

  private static int hashOf(EntityType type, String key) {
    return (int) HashCommon.mix((long) type.number() << Integer.SIZE ^ key.hashCode());
  }
}
