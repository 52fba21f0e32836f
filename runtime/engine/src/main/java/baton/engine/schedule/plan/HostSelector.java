package baton.engine.schedule.plan;

import java.util.function.IntPredicate;

/**
 * Chooses the hosts of the largest huddles, which decide how long a batch takes. A huddle that
 * moves loses its host's cached loans, so it stays with the worker that has most of its objects
 * unless another is clearly faster or has much more memory.
 */
final class HostSelector {
  private static final int QUICKER_PERCENT = 25;
  private static final int ROOMIER_TIMES = 4;

  /** Several times the usual need, since batches shrink to fit whatever host they have. */
  private static final int AMPLE_BYTES_FOR_A_TRANSACTION = 4 << 10;

  // By worker, and zero where it is not known.
  private final long[] nanosPerRequest;
  private final long[] budgetBytes;

  HostSelector(int workerCount) {
    nanosPerRequest = new long[workerCount];
    budgetBytes = new long[workerCount];
  }

  void add(int worker, long nanos, long bytes) {
    nanosPerRequest[worker] = nanos;
    budgetBytes[worker] = bytes;
  }

  /** Takes the worker that has most of the huddle's objects, and its number of transactions. */
  int choose(int preferred, long load, IntPredicate isFree) {
    long ampleBytes = load * AMPLE_BYTES_FOR_A_TRANSACTION;
    int roomiest = preferred;
    int quickest = preferred;
    for (int worker = 0; worker < budgetBytes.length; worker++) {
      if (!isFree.test(worker)) {
        continue;
      }
      roomiest = budgetBytes[worker] > budgetBytes[roomiest] ? worker : roomiest;
      boolean hasRoom = budgetBytes[worker] >= Math.min(ampleBytes, budgetBytes[preferred] / 2);
      if (hasRoom
          && nanosPerRequest[worker] > 0
          && nanosPerRequest[worker] < nanosPerRequest[quickest]) {
        quickest = worker;
      }
    }
    if (budgetBytes[preferred] < ampleBytes
        && budgetBytes[roomiest] > ROOMIER_TIMES * budgetBytes[preferred]) {
      return roomiest;
    }
    boolean isClearlyQuicker =
        (100 + QUICKER_PERCENT) * nanosPerRequest[quickest] < 100 * nanosPerRequest[preferred];
    return isClearlyQuicker ? quickest : preferred;
  }
}
