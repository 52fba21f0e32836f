package baton.engine.cluster.control;

import baton.steps.bytes.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * A past snapshot after which the log keeps every delta and all input, for the feed and for
 * backups. Each snapshot carries a few, so that a new leader knows how far it may trim.
 *
 * @param wallMillis by the cluster's clock, kept from going back, and no earlier than that snapshot
 */
public record Checkpoint(@Tag(1) long number, @Tag(2) long wallMillis, @Tag(3) List<Long> marks) {
  /** How many checkpoints there are in one retention period. */
  private static final int IN_A_PERIOD = 16;

  public static long intervalMillis(long keepMillis) {
    return keepMillis / IN_A_PERIOD;
  }

  /**
   * Puts this in the place of the oldest, if it lies between that and the next. So it can cost the
   * feed at most one interval, even if the log's time was wrong.
   */
  public List<Checkpoint> asOldestOf(List<Checkpoint> kept) {
    if (kept.size() < 2 || number <= kept.getFirst().number || number >= kept.get(1).number) {
      return kept;
    }
    List<Checkpoint> moved = new ArrayList<>(kept);
    moved.set(0, new Checkpoint(number, kept.getFirst().wallMillis, marks));
    return List.copyOf(moved);
  }

  /** The checkpoints for the snapshot that follows {@code latest}, the oldest first. */
  public static List<Checkpoint> after(Snapshot latest, long nowMillis, long keepMillis) {
    return after(latest, nowMillis, keepMillis, false);
  }

  /**
   * @param marksNow whether the last must be dated now. It is then moved along until it is a whole
   *     interval after the one before it.
   */
  public static List<Checkpoint> after(
      Snapshot latest, long nowMillis, long keepMillis, boolean marksNow) {
    if (keepMillis == 0) {
      return List.of();
    }
    List<Checkpoint> kept = new ArrayList<>(latest.checkpoints());
    long intervalMillis = intervalMillis(keepMillis);
    if (marksNow
        && kept.size() > 1
        && kept.getLast().wallMillis - kept.get(kept.size() - 2).wallMillis < intervalMillis) {
      kept.removeLast();
    }
    if (marksNow || kept.isEmpty() || nowMillis - kept.getLast().wallMillis >= intervalMillis) {
      kept.add(new Checkpoint(latest.number(), nowMillis, latest.streamOffsets()));
    }
    while (kept.size() > 1 && kept.get(1).wallMillis <= nowMillis - keepMillis) {
      kept.removeFirst();
    }
    return List.copyOf(kept);
  }
}
