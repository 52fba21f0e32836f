package baton.engine.async.origin;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/** A heuristic: which of its busy objects a request goes to. That object is its <em>anchor</em>. */
final class HostChoice {
  /**
   * Origins hear slightly different counts. Objects within this factor of the hottest count as
   * equal, and a hash decides among them, or else two hosts would pull them back and forth.
   */
  private static final int EQUAL_HEAT_FACTOR = 4;

  private HostChoice() {}

  /** Returns null if any host will do. */
  static ScoutedKey anchorOf(List<ScoutedKey> keys) {
    int hottest = 0;
    for (ScoutedKey key : keys) {
      hottest = attracts(key) ? Math.max(hottest, key.hint.busy.heat()) : hottest;
    }
    ScoutedKey anchor = null;
    for (ScoutedKey key : keys) {
      if (attracts(key)
          && key.hint.busy.heat() >= hottest / EQUAL_HEAT_FACTOR
          && (anchor == null || rankOf(key) < rankOf(anchor))) {
        anchor = key;
      }
    }
    return anchor;
  }

  /** The readers of a seldom written object use copies, so that they spread over all hosts. */
  private static boolean attracts(ScoutedKey key) {
    return key.hint != null && (key.writes || !key.hint.busy.isShared());
  }

  private static int rankOf(ScoutedKey key) {
    return HashCommon.murmurHash3(key.key.hashCode() + key.type.number());
  }
}
