package baton.engine.cluster.control;

import baton.engine.batch.Batch;
import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which run gave out each position. A log that is put back or restored goes on in a new generation,
 * so this tells two histories apart long after the records at which they part have been trimmed. A
 * leader logs it with its first batch, and again with each snapshot.
 *
 * @param epochs the latest few, oldest first. 0.2.0 kept none.
 * @param gaps the latest few, oldest first
 */
@Tag(7)
public record Timeline(@Tag(1) List<Epoch> epochs, @Tag(2) List<Gap> gaps) implements ControlEntry {
  public static final Timeline EMPTY = new Timeline(List.of(), List.of());
  public static final int MAX_EPOCHS = 256;

  /** For a restore whose clock is plainly wrong. */
  private static final long MIN_GAP = 1L << 40;

  /** In the year 2112. Positions stay below 2^53. */
  private static final long MAX_RESTORE_MICROS = 1L << 52;

  /**
   * The batches of one generation, or those that it settled by closing the gaps of the last.
   *
   * @param id random, and secret
   * @param inheritedCount how many batches the last generation had committed between those gaps
   */
  public record Epoch(
      @Tag(1) long firstPosition,
      @Tag(2) long firstTimeMillis,
      @Tag(3) long id,
      @Tag(value = 4, since = ClusterVersion.V0_4_0) int inheritedCount) {
    /** That of the generation whose first batch this is. */
    public static Epoch of(Batch first) {
      return new Epoch(
          first.firstPosition(), first.timeMillis(), first.seedHigh() ^ first.seedLow(), 0);
    }
  }

  /**
   * Positions that a restore has skipped, since the history that it gave up may have used them.
   *
   * @param logEnd where the restored log ended. That is before the gap if the last positions that
   *     were asked for had no transaction.
   */
  public record Gap(@Tag(1) long logEnd, @Tag(2) long firstPosition, @Tag(3) long endPosition) {}

  /** Adds the epoch that begins with this batch. */
  public Timeline with(Batch first) {
    return with(Epoch.of(first));
  }

  Timeline with(Epoch epoch) {
    return new Timeline(appended(epochs, epoch), gaps);
  }

  /**
   * That of a cluster which is restored up to the wanted end. Its new positions begin at the time
   * of the restore in microseconds, which no earlier run has reached, since a leader commits no
   * position before that time.
   *
   * @param knownEnd the backup's, which may be later
   */
  public Timeline restoredAt(long logEnd, long wantedEnd, long knownEnd, long epochMicros) {
    long endPosition = Math.max(logEnd, wantedEnd);
    long reached = nextPosition(knownEnd);
    long resumed =
        epochMicros > reached && epochMicros < MAX_RESTORE_MICROS ? epochMicros : reached + MIN_GAP;
    return new Timeline(
        epochs.stream().filter(epoch -> epoch.firstPosition < logEnd).toList(),
        appended(
            gaps.stream().filter(gap -> gap.firstPosition < endPosition).toList(),
            new Gap(logEnd, endPosition, resumed)));
  }

  /** Where a new batch begins if the log ends there. */
  public long nextPosition(long endPosition) {
    return gaps.isEmpty() ? endPosition : Math.max(endPosition, gaps.getLast().endPosition);
  }

  /** Whether a batch may begin at the second position after one that ended at the first. */
  public boolean skips(long endPosition, long firstPosition) {
    return gaps.stream()
        .anyMatch(gap -> gap.logEnd == endPosition && gap.endPosition == firstPosition);
  }

  /** Whether only a history that a restore has given up can have ended there. */
  public boolean isAbandonedEnd(long endPosition) {
    return gaps.stream()
        .anyMatch(gap -> gap.firstPosition < endPosition && endPosition < gap.endPosition);
  }

  /** The epoch of the last position before that one. Empty if 0.2.0 ran it, or it is forgotten. */
  public Optional<Epoch> epochBefore(long endPosition) {
    return epochs.reversed().stream()
        .filter(epoch -> epoch.firstPosition < endPosition)
        .findFirst();
  }

  /** Zero if there is none. */
  public long lastEpochId() {
    return epochs.isEmpty() ? 0 : epochs.getLast().id;
  }

  /**
   * Whether this history has that epoch, and did not leave it before it had settled that position
   * and committed so many batches above.
   */
  boolean hasFollowed(long epochId, long settledPosition, int unsettledCount) {
    int at = epochs.stream().map(Epoch::id).toList().indexOf(epochId);
    if (at < 0 && epochs.size() < MAX_EPOCHS) {
      return false;
    }
    // If it has been forgotten, the oldest that is left must have followed it.
    return epochs.stream()
        .skip(at + 1)
        .limit(1)
        .allMatch(
            next ->
                next.firstPosition == settledPosition
                    ? at < 0 || next.inheritedCount >= unsettledCount
                    : next.firstPosition > settledPosition);
  }

  public boolean hasForgotten(long endPosition) {
    return epochs.size() == MAX_EPOCHS && epochBefore(endPosition).isEmpty();
  }

  private static <T> List<T> appended(List<T> old, T added) {
    return Stream.concat(old.stream(), Stream.of(added))
        .skip(Math.max(0, old.size() + 1 - MAX_EPOCHS))
        .toList();
  }
}
