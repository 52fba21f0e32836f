package baton.engine.grid;

import java.util.stream.IntStream;

/**
 * Lays the workers out in rows, and a large cluster in layers of rows. The last row or layer may be
 * short. Traffic takes one leg along each axis, to the place that its addressee has on that axis.
 */
public record Grid(int workerCount, int columnCount, int rowCount) {
  static final int NOBODY = -1;

  /** Up to these, a further hop costs more than the packets that it saves. */
  private static final int MOST_WORKERS_IN_ONE_ROW = 24;

  private static final int MOST_WORKERS_IN_ONE_LAYER = 256;

  public static Grid of(int workerCount) {
    if (workerCount > MOST_WORKERS_IN_ONE_LAYER) {
      int side = (int) Math.round(Math.cbrt(workerCount));
      return new Grid(workerCount, side, side);
    }
    boolean oneRow = workerCount <= MOST_WORKERS_IN_ONE_ROW;
    int columnCount = oneRow ? workerCount : (int) Math.ceil(Math.sqrt(workerCount));
    return new Grid(workerCount, columnCount, Math.ceilDiv(workerCount, columnCount));
  }

  public int legCount() {
    return workerCount <= columnCount ? 1 : workerCount <= columnCount * rowCount ? 2 : 3;
  }

  int placeCount(int leg) {
    return leg == 0 ? columnCount : leg == 1 ? rowCount : Math.ceilDiv(workerCount, stride(leg));
  }

  int placeOf(int worker, int leg) {
    return worker / stride(leg) % placeCount(leg);
  }

  /**
   * Who takes a worker's traffic for that place. The worker before a gap stands in for it, except
   * on the last leg, where there is {@link #NOBODY} to send to.
   */
  int next(int worker, int leg, int place) {
    int next = worker + (place - placeOf(worker, leg)) * stride(leg);
    if (next < workerCount) {
      return next;
    }
    return leg == legCount() - 1 ? NOBODY : next - stride(legCount() - 1);
  }

  /** The first worker on the way, or the addressee if that is where it already is. */
  int towards(int worker, int addressee) {
    for (int leg = 0; leg < legCount(); leg++) {
      if (placeOf(worker, leg) != placeOf(addressee, leg)) {
        return next(worker, leg, placeOf(addressee, leg));
      }
    }
    return addressee;
  }

  /** How many send to that worker on that leg, itself included. */
  int senderCount(int worker, int leg) {
    int place = placeOf(worker, leg);
    return (int)
        IntStream.range(0, workerCount).filter(from -> next(from, leg, place) == worker).count();
  }

  private int stride(int leg) {
    return leg == 0 ? 1 : leg == 1 ? columnCount : columnCount * rowCount;
  }
}
