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
  /**
   * How many checkpoints there are in one retention period. The log keeps up to one interval
   * between them more than was asked.
   */
  private static final int IN_A_PERIOD = 16;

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
    long intervalMillis = keepMillis / IN_A_PERIOD;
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
