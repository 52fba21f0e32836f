package baton.engine.cluster.layout;

import baton.engine.settings.GridShape;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The two-level tree along which the leader's broadcasts go down and the members' reports come up.
 * The leader speaks to its own row and to the first worker of every other row, and those to the
 * rest of theirs. The rows are the grid's.
 */
public final class BroadcastTree {
  public static final int LEADER = 0;

  private final int workerCount;
  private final int width;
  private final int groupSize;

  public BroadcastTree(int workerCount) {
    this.workerCount = workerCount;
    groupSize = (int) Math.ceil(Math.sqrt(workerCount));
    width = GridShape.isOneRow(workerCount) ? workerCount : groupSize;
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

  /** The worker half-way round its column, which is likely to be on another host. */
  public int oppositeOf(int worker) {
    int column = worker % width;
    int height = Math.ceilDiv(workerCount - column, width);
    return (worker / width + height / 2) % height * width + column;
  }

  /**
   * The worker that appends its sub-batches to the log. Every append is a sync on three brokers, so
   * a batch gets about as many as the square root of the number of workers.
   */
  public int appenderOf(int worker) {
    return worker - worker % groupSize;
  }

  /** How many workers share an appender. */
  public int groupSize() {
    return groupSize;
  }

  /** The number of its appender among the appenders. */
  public int groupOf(int worker) {
    return worker / groupSize;
  }

  /** Whether every worker speaks to the leader directly. */
  public boolean isFlat() {
    return width == workerCount;
  }
}
