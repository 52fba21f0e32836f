package baton.engine.schedule.plan;

import java.util.Arrays;
import java.util.List;

/**
 * The serial order of a batch's transactions. They are numbered by {@link Rank}, and within a rank
 * round-robin over the workers, so that when a budget runs out every worker's clients are delayed
 * alike.
 *
 * <p>A transaction starts before the other workers' counts are known. Until then it goes by a
 * <em>tag</em>, which is made of its worker and its place in that worker's sub-batch.
 */
public final class BatchOrder {
  private static final List<Rank> RANKS = List.of(Rank.values());

  private final int workerCount;
  private final int[] subBatchStarts;
  private final int[] rankEnds = new int[RANKS.size()];
  private final int[] numbers;
  private final int[] tags;

  /**
   * @param counts by worker and then by rank
   * @param firstWorker whose requests come first within each rank
   */
  public BatchOrder(int[][] counts, int firstWorker) {
    workerCount = counts.length;
    subBatchStarts = new int[workerCount + 1];
    for (int worker = 0; worker < workerCount; worker++) {
      subBatchStarts[worker + 1] = subBatchStarts[worker];
      for (int count : counts[worker]) {
        subBatchStarts[worker + 1] += count;
      }
    }
    numbers = new int[subBatchStarts[workerCount]];
    tags = new int[numbers.length];
    int[] taken = new int[workerCount];
    int[] waiting = new int[workerCount];
    int next = 0;
    for (int rank = 0; rank < rankEnds.length; rank++) {
      Arrays.setAll(waiting, place -> (firstWorker + place) % workerCount);
      for (int turn = 0, waitingCount = workerCount; waitingCount > 0; turn++) {
        int stillWaiting = 0;
        for (int place = 0; place < waitingCount; place++) {
          int worker = waiting[place];
          if (turn < counts[worker][rank]) {
            numbers[subBatchStarts[worker] + taken[worker]] = next;
            tags[next++] = tagOf(worker, taken[worker]++, workerCount);
            waiting[stillWaiting++] = worker;
          }
        }
        waitingCount = stillWaiting;
      }
      rankEnds[rank] = next;
    }
  }

  public static int tagOf(int worker, int index, int workerCount) {
    return Math.addExact(Math.multiplyExact(index, workerCount), worker);
  }

  public int size() {
    return numbers.length;
  }

  public int workerCount() {
    return workerCount;
  }

  public int numberOf(int tag) {
    return numberOf(tag % workerCount, tag / workerCount);
  }

  public int numberOf(int worker, int index) {
    return numbers[subBatchStarts[worker] + index];
  }

  public int tagOf(int transaction) {
    return tags[transaction];
  }

  /** The worker that holds the request, and answers its client. */
  public int originOf(int transaction) {
    return tags[transaction] % workerCount;
  }

  /** Its place in its origin's sub-batch. */
  public int indexOf(int transaction) {
    return tags[transaction] / workerCount;
  }

  /** Whether the transaction has that rank or one before it. */
  public boolean isAtLeast(int transaction, Rank rank) {
    return transaction < rankEnds[rank.ordinal()];
  }

  /**
   * Whether it runs even if the batch's budgets are spent. Rehearsed requests do, since they have
   * limits of their own. So do the first transaction and the first after the reads, so that every
   * batch makes progress with both reads and writes.
   */
  public boolean isExemptFromBudgets(int transaction) {
    return transaction == 0
        || isAtLeast(transaction, Rank.REHEARSED)
        || (transaction == rankEnds[Rank.READ.ordinal()] && isRead(transaction - 1));
  }

  /** Whether it has the rank of reads. One that was rehearsed has not. */
  public boolean isRead(int transaction) {
    return isAtLeast(transaction, Rank.READ) && !isAtLeast(transaction, Rank.REHEARSED);
  }

  /** Whether it is a read that comes before everything that may write. */
  public boolean isLeadingRead(int transaction) {
    return isAtLeast(transaction, Rank.READ) && !isAtLeast(0, Rank.REHEARSED);
  }
}
