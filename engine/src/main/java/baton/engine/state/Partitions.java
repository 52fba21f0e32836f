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
   * ID, are always on one worker. Nor does anything from the first dot on, so that "b7" and "b7.0"
   * stay together for good.
   */
  public static int of(String key) {
    int dot = key.indexOf('.');
    String family = dot < 0 ? key : key.substring(0, dot);
    return HashCommon.murmurHash3(family.hashCode()) & (COUNT - 1);
  }
}
