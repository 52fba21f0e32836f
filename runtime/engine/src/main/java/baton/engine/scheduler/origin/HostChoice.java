package baton.engine.scheduler.origin;

import baton.engine.scheduler.wire.ActorMessage;
import java.util.List;

/**
 * A heuristic: which of its busy objects a request goes to. That object is its <em>anchor</em>. It
 * is the first that it reaches, since the later ones are often guesses, or belong to that one.
 */
final class HostChoice {
  private HostChoice() {}

  /** Returns null if any host will do. Of equals it takes the first, which is the least a guess. */
  static ScoutedKey anchorOf(List<ScoutedKey> keys) {
    ScoutedKey anchor = null;
    for (ScoutedKey key : keys) {
      if (attracts(key) && (anchor == null || pullOf(key.hint.busy) > pullOf(anchor.hint.busy))) {
        anchor = key;
      }
    }
    return anchor;
  }

  /** Whether there is an anchor, and no earlier key would have led to a host as well. */
  static boolean isNeededToChoose(ScoutedKey anchor, List<ScoutedKey> keys) {
    for (int i = 0; anchor != null && keys.get(i) != anchor; i++) {
      if (attracts(keys.get(i)) && keys.get(i).hint.busy.isLasting()) {
        return false;
      }
    }
    return anchor != null;
  }

  /**
   * Whether the object is probably on that host by the request's turn, so that the host need not
   * look for it before.
   */
  static boolean isExpectedAt(int host, ScoutedKey key, boolean isGathered) {
    ActorMessage.Busy busy = key.hint.busy;
    return busy.isHeld()
        ? busy.host() == host && (busy.isLasting() || isGathered)
        : isGathered && !busy.isShared();
  }

  /** Whether there is an anchor, and it will stay on the host that has it. */
  static boolean hasHost(ScoutedKey anchor) {
    return anchor != null && anchor.hint.busy.isLasting() && anchor.hint.busy.isHeld();
  }

  /** The readers of a seldom written object use copies, so that they spread over all hosts. */
  private static boolean attracts(ScoutedKey key) {
    return key.hint != null && (key.writes || !key.hint.busy.isShared());
  }

  /** A hot or large object goes before one that is only out, and then one that a host has. */
  private static int pullOf(ActorMessage.Busy busy) {
    return (busy.isLasting() ? 2 : 0) + (busy.isHeld() ? 1 : 0);
  }
}
