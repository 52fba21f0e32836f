package baton.engine.grid;

import java.util.stream.IntStream;

/** Lays the workers out in rows. The last row may be short. */
public record Grid(int workerCount, int columnCount) {
  /** Up to here, a second hop costs more than the packets that it saves. */
  private static final int MOST_WORKERS_IN_ONE_ROW = 24;

  public static Grid of(int workerCount) {
    boolean oneRow = workerCount <= MOST_WORKERS_IN_ONE_ROW;
    return new Grid(workerCount, oneRow ? workerCount : (int) Math.ceil(Math.sqrt(workerCount)));
  }

  public int rowOf(int worker) {
    return worker / columnCount;
  }

  public int columnOf(int worker) {
    return worker % columnCount;
  }

  /** Who passes a sender's traffic down a column: its row's member, or the one above a gap. */
  public int relay(int sender, int column) {
    int inOwnRow = rowOf(sender) * columnCount + column;
    return inOwnRow < workerCount ? inOwnRow : inOwnRow - columnCount;
  }

  /** The senders that this worker relays for, itself included. */
  public int[] relayedBy(int worker) {
    int column = columnOf(worker);
    return IntStream.range(0, workerCount).filter(from -> relay(from, column) == worker).toArray();
  }

  public int[] column(int column) {
    return IntStream.iterate(column, worker -> worker < workerCount, worker -> worker + columnCount)
        .toArray();
  }
}
