package baton.engine.cluster.layout;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The two-level tree along which the leader's broadcasts go down and the members' reports come up.
 * The leader speaks to its own row and to the first worker of every other row, and those to the
 * rest of theirs. The rows are the grid's.
 */
public final class BroadcastTree {
  public static final int LEADER = 0;

  /** Up to this size, passing messages on costs more than the packets that it saves. */
  private static final int MAX_WORKERS_IN_ONE_ROW = 24;

  private final int workerCount;
  private final int width;
  private final int groupSize;

  public BroadcastTree(int workerCount) {
    this.workerCount = workerCount;
    groupSize = (int) Math.ceil(Math.sqrt(workerCount));
    width = workerCount <= MAX_WORKERS_IN_ONE_ROW ? workerCount : groupSize;
  }

  /** Not for the leader, which has none. */
  public int parentOf(int worker) {
    return worker % width == 0 ? LEADER : worker - worker % width;
  }

  public List<Integer> childrenOf(int worker) {
    return IntStream.range(1, workerCount)
        .filter(other -> parentOf(other) == worker)
        .boxed()
        .toList();
  }

  /** The others in its row and its column. */
  public List<Integer> neighboursOf(int worker) {
    return IntStream.range(0, workerCount)
        .filter(other -> other != worker)
        .filter(other -> other / width == worker / width || other % width == worker % width)
        .boxed()
        .toList();
  }

  /**
   * The addressee if it is in that worker's row or column, and otherwise a worker that shares a
   * line with both. The last row may be short, but one of the two corners always exists.
   */
  public int firstHop(int from, int to) {
    int corner = from - from % width + to % width;
    if (corner == from) {
      return to;
    }
    return corner < workerCount ? corner : to - to % width + from % width;
  }

  /** Like {@link #firstHop}, but it prefers the corner in the sender's column. */
  public int firstHopByColumn(int from, int to) {
    int corner = to - to % width + from % width;
    return corner == from || corner >= workerCount ? firstHop(from, to) : corner;
  }

  public boolean areInOneRow(int worker, int other) {
    return worker / width == other / width;
  }

  /** The worker half-way round its column, which is likely to be on another host. */
  public int oppositeOf(int worker) {
    int column = worker % width;
    int height = Math.ceilDiv(workerCount - column, width);
    return (worker / width + height / 2) % height * width + column;
  }

  /** The side of a square that holds all workers. */
  public int groupSize() {
    return groupSize;
  }

  /** Whether every worker speaks to the leader directly. */
  public boolean isFlat() {
    return width == workerCount;
  }
}
