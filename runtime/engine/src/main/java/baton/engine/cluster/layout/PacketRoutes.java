package baton.engine.cluster.layout;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The one route from each worker to each other. A small cluster's are direct. A larger one's go
 * along a row and then a column, so a worker has about 2√N neighbours. In a huge one most peer
 * messages would still be nearly empty, so all routes go through one <em>hub</em> in each row.
 *
 * <p>The leader's row is <em>spared</em>: its workers send along their columns first, and so pass
 * on nothing for the other rows. They are the leader and the hosts in use, which have the least
 * time.
 */
public final class PacketRoutes {
  private final BroadcastTree grid;
  private final int workerCount;
  private final boolean hasHubs;
  private final boolean sparesLeadersRow;

  /** All members must agree on the routes, and no row is spared before cluster version 18. */
  public PacketRoutes(int workerCount, int maxWorkersWithoutHubs, boolean sparesLeadersRow) {
    this.sparesLeadersRow = sparesLeadersRow;
    this.workerCount = workerCount;
    grid = new BroadcastTree(workerCount);
    hasHubs = workerCount > maxWorkersWithoutHubs;
  }

  /** The worker after {@code at} on every route through it to that other one. */
  public int next(int at, int to) {
    if (!hasHubs) {
      boolean isColumnFirst = sparesLeadersRow && grid.areInOneRow(at, BroadcastTree.LEADER);
      return isColumnFirst ? grid.firstHopByColumn(at, to) : grid.firstHop(at, to);
    } else if (at != hubOf(at)) {
      return hubOf(at);
    }
    return at == hubOf(to) ? to : hubOf(to);
  }

  /**
   * The workers whose hosts are enough for most loads, and best placed. In a grid they are the rest
   * of the leader's row. With hubs they are one of each row, so that each has a hub to itself.
   */
  public List<Integer> nearWorkers() {
    IntStream all = IntStream.range(0, workerCount);
    if (!sparesLeadersRow || grid.isFlat()) {
      return all.boxed().toList();
    } else if (hasHubs) {
      return all.filter(worker -> worker == hubOf(worker) + 1).boxed().toList();
    }
    return IntStream.range(BroadcastTree.LEADER + 1, grid.groupSize()).boxed().toList();
  }

  /** How many workers pass on the others' packets for any one. Zero if all routes are direct. */
  public int fanIn() {
    return grid.isFlat() ? 0 : grid.groupSize();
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
