package baton.engine.grid;

import baton.engine.settings.GridShape;
import java.util.stream.IntStream;

/**
 * The routing for a round, in which every worker may have messages for every other. Direct packets
 * would number N², so workers are arranged in rows and columns and messages are forwarded. A round
 * has up to three stages, called legs. In each, a worker sends one packet to each of a few
 * destinations, called places, with all the messages that are routed that way.
 */
public abstract sealed class Grid permits MeshGrid, HubGrid {
  static final int NOBODY = -1;

  final int workerCount;
  final int columnCount;
  final int rowCount;

  /** The last row may be short. */
  Grid(int workerCount, int columnCount) {
    this.workerCount = workerCount;
    this.columnCount = columnCount;
    rowCount = Math.ceilDiv(workerCount, columnCount);
  }

  public static Grid of(int workerCount, int maxWorkersWithoutHubs) {
    int side = (int) Math.ceil(Math.sqrt(workerCount));
    if (workerCount > maxWorkersWithoutHubs) {
      return new HubGrid(workerCount, side);
    }
    return new MeshGrid(workerCount, GridShape.isOneRow(workerCount) ? workerCount : side);
  }

  public abstract int legCount();

  /** Whether that worker passes on far more traffic than most. */
  public abstract boolean isHub(int worker);

  abstract int placeCount(int leg);

  abstract int placeOf(int worker, int leg);

  /** Who takes a worker's traffic for that place, or {@link #NOBODY}. */
  abstract int next(int worker, int leg, int place);

  /** The first leg after which a worker that takes part has heard from every worker. */
  abstract int gatheringLeg();

  /** Only a single bundle may be larger. */
  abstract int maxPacketBytes();

  /** The first worker on the way, or the addressee if that is where it already is. */
  int towards(int worker, int addressee) {
    for (int leg = 0; leg < legCount() && worker != addressee; leg++) {
      int next = next(worker, leg, placeOf(addressee, leg));
      if (next != worker) {
        return next;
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
}
