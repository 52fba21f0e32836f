package baton.client;

import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The ID of one call. Unless it was given, it is made when it is first sent or asked for, and never
 * changes after that. It is a UUIDv7, whose date lets a cluster forget its reply in the end.
 */
final class RequestId {
  /** The horizon may move while a call is under way. */
  private static final long HORIZON_MARGIN_MILLIS = 600_000;

  /**
   * How far ahead of this machine's clock IDs are dated. All clients share it, since an ID may be
   * asked for before its call is given to one. A late date only keeps a reply for longer.
   */
  private static final AtomicLong LEAD_MILLIS = new AtomicLong();

  private String text;

  /** It outlasts a delivery, since a call that was left in doubt is sent again. */
  volatile boolean mayHaveRun;

  /** Null for one that is still to be made. */
  RequestId(String text) {
    this.text = text;
  }

  /** A cluster whose clock was once fast has a horizon in the future. */
  static void noteHorizon(long horizonMillis) {
    long aheadMillis = horizonMillis - System.currentTimeMillis();
    if (aheadMillis > 0) {
      LEAD_MILLIS.accumulateAndGet(aheadMillis + HORIZON_MARGIN_MILLIS, Math::max);
    }
  }

  synchronized boolean isFixed() {
    return text != null;
  }

  synchronized String text() {
    if (text == null) {
      UUID random = UUID.randomUUID();
      long millis = System.currentTimeMillis() + LEAD_MILLIS.get();
      long high = millis << 16 | 0x7000 | (random.getMostSignificantBits() & 0xFFF);
      text = new UUID(high, random.getLeastSignificantBits()).toString();
    }
    return text;
  }
}
