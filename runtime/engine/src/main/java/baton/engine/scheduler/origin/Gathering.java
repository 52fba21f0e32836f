package baton.engine.scheduler.origin;

/**
 * A heuristic: notices that hosts keep sending one workflow's requests on to the same host. A
 * request whose objects have no host yet then goes straight there. Otherwise each new object would
 * first go to the host beside its owner, and have to be recalled. Its gain is in journal page 246.
 */
final class Gathering {
  static final int NOWHERE = -1;

  /** It gathers if this share of the requests that began elsewhere ends on that host. */
  private static final int MOVED_PERCENT = 40;

  /** Fewer in a window may be chance. */
  private static final int MIN_MOVES = 4;

  /**
   * Gathering hides whether it is still needed, so all origins begin anew after so many windows.
   */
  private static final int WINDOWS_IN_A_TERM = 128;

  private final int windowMillis;
  private final int minStreak;
  private int host = NOWHERE;

  /** The host that most moves led to, and for how many windows enough of them have. */
  private int favourite = NOWHERE;

  private int streak;
  private long streakWindow;

  // In this window: the host that most moves lead to (Boyer and Moore's vote), and the requests
  // that began elsewhere.
  private long window;
  private int candidate = NOWHERE;
  private int lead;
  private int moveCount;
  private int strayCount;
  private int backlogCount;

  Gathering(int windowMillis, int minStreak) {
    this.windowMillis = windowMillis;
    this.minStreak = minStreak;
  }

  /** Returns {@link #NOWHERE} unless it gathers. */
  int host() {
    return host;
  }

  /** A request has run on that host. The times are the log's, which all origins share. */
  void ran(int lastHost, boolean hasMoved, long sentMillis, long timeMillis) {
    if (timeMillis / windowMillis != window) {
      endWindow(timeMillis / windowMillis);
    }
    if (streak > 0
        && sentMillis / windowMillis
            < streakWindow) { // One move of a hot group sends on a whole queue.
      backlogCount++;
      return;
    } else if (hasMoved) {
      candidate = lead == 0 ? lastHost : candidate;
      lead += lastHost == candidate ? 1 : -1;
    }
    moveCount += hasMoved && lastHost == favourite ? 1 : 0;
    strayCount += hasMoved || lastHost != favourite ? 1 : 0;
  }

  private void endWindow(long next) {
    if (moveCount >= MIN_MOVES && 100L * moveCount >= (long) MOVED_PERCENT * strayCount) {
      streakWindow = streak++ == 0 ? next : streakWindow;
    } else if (strayCount >= backlogCount) {
      streak = 0;
    }
    if (next / WINDOWS_IN_A_TERM != window / WINDOWS_IN_A_TERM) {
      streak = host == NOWHERE ? 0 : Math.max(0, minStreak - 1);
      host = NOWHERE;
    } else if (streak >= minStreak) {
      host = favourite;
    }
    favourite = streak == 0 ? candidate : favourite;
    window = next;
    lead = Math.min(lead, MIN_MOVES);
    moveCount = 0;
    strayCount = 0;
    backlogCount = 0;
  }
}
