package baton.engine.schedule;

import baton.engine.schedule.plan.Rank;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * What one worker tells all the others at the start of a batch.
 *
 * @param counts of its requests, by rank
 * @param overdueWait for how many batches it has wanted to reserve objects, or zero
 * @param needsClockHeld whether its overdue requests ask for the time, which must then stand still
 * @param releases whether this sub-batch ends its reservations
 * @param nextPosition the lowest at which the next batch may begin, or zero
 * @param budgetMegabytes its {@code budgetBytes}, rounded down
 */
record SubBatchHeader(
    int[] counts,
    int overdueWait,
    boolean needsClockHeld,
    boolean releases,
    long nextPosition,
    long budgetMegabytes) {
  private static final int RANK_COUNT = Rank.values().length;

  void writeTo(ByteWriter out, int worker) {
    out.writeUnsigned(worker);
    Arrays.stream(counts).forEach(out::writeUnsigned);
    out.writeUnsigned(overdueWait);
    out.writeBoolean(needsClockHeld).writeBoolean(releases);
    out.writeUnsigned(nextPosition).writeUnsigned(budgetMegabytes);
  }

  /** Every worker's, by its number. */
  static List<SubBatchHeader> readAll(ByteReader in, int workerCount) {
    SubBatchHeader[] headers = new SubBatchHeader[workerCount];
    while (in.hasMore()) {
      int worker = in.readBelow(workerCount);
      int[] counts = new int[RANK_COUNT];
      for (int rank = 0; rank < counts.length; rank++) {
        counts[rank] = (int) in.readUnsigned();
      }
      headers[worker] =
          new SubBatchHeader(
              counts,
              (int) in.readUnsigned(),
              in.readBoolean(),
              in.readBoolean(),
              in.readUnsigned(),
              in.readUnsigned());
    }
    return List.of(headers);
  }
}
