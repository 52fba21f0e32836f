package baton.server.worker;

import baton.engine.cluster.settings.AdmissionSettings;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.settings.Settings;

/** The default limits on a worker's queues, caches and budgets, in proportion to its heap. */
public final class MemoryBounds {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long SMALL_HEAP_BYTES = 256 << 20;

  private MemoryBounds() {}

  public static Settings settings() {
    AdmissionSettings usual = AdmissionSettings.DEFAULT;
    return Settings.DEFAULT
        .with("maxHeldBytes", Math.min(usual.maxHeldBytes(), HEAP_BYTES / 16))
        .with(
            "maxUnconfirmedBytes",
            Math.min(MembershipSettings.DEFAULT.maxUnconfirmedBytes(), HEAP_BYTES / 32))
        .with("maxUncutBytes", HEAP_BYTES / 24)
        .with(
            "maxHeldSubmissions", Math.clamp(HEAP_BYTES >> 13, 10_000, usual.maxHeldSubmissions()))
        // The smallest budget bounds every lane of a replay, so a small heap gives it a larger
        // share.
        .with("budgetBytes", Math.max(HEAP_BYTES / 16, Math.min(HEAP_BYTES / 8, 16 << 20)))
        // Decoded, a full cache takes up to eight times this: a third of the heap, or a quarter of
        // a small one.
        .with("cacheBytes", HEAP_BYTES / (HEAP_BYTES < SMALL_HEAP_BYTES ? 32 : 24));
  }

  /** The memory that the disk may keep for itself. */
  public static long diskBytes() {
    return HEAP_BYTES / 4;
  }
}
