package baton.lognode;

/**
 * Decides when the active controller gives way to another, because a stream waits for a broker that
 * runs and cannot call this controller, as in a ring of one-way cuts. No record depends on it.
 */
final class ResignationPolicy {
  static final long FIRST_WAIT_MILLIS = 4_000;
  private static final long LONGEST_WAIT_MILLIS = 16 * FIRST_WAIT_MILLIS;

  private boolean wasBlocked;
  private long sinceMillis;
  private long waitMillis = FIRST_WAIT_MILLIS;

  /** Call it often, and with false while another controller is active. */
  boolean isDue(boolean isBlocked, long nowMillis) {
    if (isBlocked != wasBlocked) {
      wasBlocked = isBlocked;
      sinceMillis = nowMillis;
    }
    if (!isBlocked && nowMillis - sinceMillis >= 2 * LONGEST_WAIT_MILLIS) {
      waitMillis = FIRST_WAIT_MILLIS;
    }
    if (!isBlocked || nowMillis - sinceMillis < waitMillis) {
      return false;
    }
    // That broker may be unable to call any node, and the controllers would then take turns.
    waitMillis = Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS);
    sinceMillis = nowMillis;
    return true;
  }
}
