package baton.engine.cluster.pending;

import baton.engine.pending.TimeIndex;
import baton.engine.state.StateKey;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One pass, in small steps, over a worker's entities that have pending effects. The index does not
 * know their classes. So recent senders come first, or after a failover a live payment would wait
 * until another class's old backlog had been read.
 */
final class SenderSweep {
  private static final long[] AGES_MILLIS = {5_000, 60_000};

  private final TimeIndex senders;
  private final int[] owned;
  private final int firstPlace;

  /** Band i has the ranks from element i + 1 to just below element i. */
  private final long[] bounds;

  private int band;
  private int partitionsDone;
  private long rank;

  /**
   * @param random chooses the first partition. If that were fixed, a queue might always be full by
   *     the time the sweep reached another.
   */
  SenderSweep(TimeIndex senders, int[] owned, long nowMillis, long random) {
    this.senders = senders;
    this.owned = owned;
    firstPlace = Math.floorMod(random, owned.length);
    LongStream.Builder ranks = LongStream.builder().add(TimeIndex.END);
    for (long age : AGES_MILLIS) {
      if (nowMillis > age) {
        ranks.add(TimeIndex.lastRankAt(nowMillis - age));
      }
    }
    bounds = ranks.add(0).build().toArray();
  }

  boolean isDone() {
    return band == bounds.length - 1;
  }

  /** Visits about a page of the index. */
  void step(Consumer<StateKey> visitor) {
    int partition = owned[(firstPlace + partitionsDone) % owned.length];
    long from = Math.max(rank, bounds[band + 1]);
    rank = senders.scan(partition, from, bounds[band] - 1, (name, _) -> visitor.accept(name));
    if (rank >= bounds[band]) {
      rank = 0;
      if (++partitionsDone == owned.length) {
        partitionsDone = 0;
        band++;
      }
    }
  }
}
