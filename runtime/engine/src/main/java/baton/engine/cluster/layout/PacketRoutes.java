package baton.engine.cluster.layout;

import java.util.stream.IntStream;

/**
 * The one route from each worker to each other. A small cluster's are direct. A larger one's go
 * along a row and then a column, so a worker has about 2√N neighbours. In a huge one most peer
 * messages would still be nearly empty, so all routes go through one <em>hub</em> in each row.
 */
public final class PacketRoutes {
  private final BroadcastTree grid;
  private final int workerCount;
  private final boolean hasHubs;

  public PacketRoutes(int workerCount, int maxWorkersWithoutHubs) {
    this.workerCount = workerCount;
    grid = new BroadcastTree(workerCount);
    hasHubs = workerCount > maxWorkersWithoutHubs;
  }

  /** The worker after {@code at} on every route through it to that other one. */
  public int next(int at, int to) {
    if (!hasHubs) {
      return grid.firstHop(at, to);
    } else if (at != hubOf(at)) {
      return hubOf(at);
    }
    return at == hubOf(to) ? to : hubOf(to);
  }

  /** The neighbours to which a worker hands a packet for all others. */
  public int[] firstBranches(int from) {
    return branches(from, othersThan(from));
  }

  /**
   * The neighbours to which a worker passes such a packet on. So it reaches each worker once, and
   * by the route of its sender's other packets.
   *
   * @param isFirstHop whether the previous worker is its sender
   */
  public int[] laterBranches(int previous, int at, boolean isFirstHop) {
    if (!hasHubs && !isFirstHop) {
      return new int[0];
    }
    return branches(at, othersThan(previous).filter(to -> to != at && next(previous, to) == at));
  }

  private int[] branches(int at, IntStream addressees) {
    return addressees.map(to -> next(at, to)).distinct().toArray();
  }

  private IntStream othersThan(int worker) {
    return IntStream.range(0, workerCount).filter(other -> other != worker);
  }

  /** The second of its row, since the first passes on the leader's broadcasts, or is the leader. */
  private int hubOf(int worker) {
    return Math.min(worker - worker % grid.groupSize() + 1, workerCount - 1);
  }
}
