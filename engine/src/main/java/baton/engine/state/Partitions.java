package baton.engine.state;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Spreads keys over a fixed number of partitions. Stored data depends on it, so it never changes.
 */
public final class Partitions {
  public static final int COUNT = 4096;

  private Partitions() {}

  /**
   * The class plays no part, so entities that share a key, and the record of a request with that
   * ID, are always on one worker.
   */
  public static int of(String key) {
    return HashCommon.murmurHash3(key.hashCode()) & (COUNT - 1);
  }
}
