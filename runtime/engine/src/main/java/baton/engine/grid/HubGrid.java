package baton.engine.grid;

/**
 * The routing for a large cluster. Traffic goes to one worker in its sender's row (the hub), across
 * to the hub of its addressee's row, and from there to the addressee. So a round takes about three
 * packets for each worker, however many workers there are.
 */
final class HubGrid extends Grid {
  private static final int IN = 0;
  private static final int ACROSS = 1;
  private static final int OUT = 2;

  /** Packets are kept small, since a hub may hold a partly received one from each neighbour. */
  private static final int MAX_PACKET_BYTES = 128 << 10;

  HubGrid(int workerCount, int columnCount) {
    super(workerCount, columnCount);
  }

  @Override
  public int legCount() {
    return OUT + 1;
  }

  @Override
  public boolean isHub(int worker) {
    return worker == hubOf(worker / columnCount);
  }

  @Override
  int placeCount(int leg) {
    return leg == IN ? 1 : leg == ACROSS ? rowCount : columnCount;
  }

  @Override
  int placeOf(int worker, int leg) {
    return leg == IN ? 0 : leg == ACROSS ? worker / columnCount : worker % columnCount;
  }

  @Override
  int next(int worker, int leg, int place) {
    if (leg == IN) {
      return hubOf(worker / columnCount);
    }
    int next = leg == ACROSS ? hubOf(place) : worker - worker % columnCount + place;
    return isHub(worker) && next < workerCount ? next : NOBODY;
  }

  @Override
  int gatheringLeg() {
    return ACROSS;
  }

  @Override
  int maxPacketBytes() {
    return MAX_PACKET_BYTES;
  }

  /** The second worker, since the first appends the row's sub-batches to the log. */
  private int hubOf(int row) {
    return Math.min(row * columnCount + 1, workerCount - 1);
  }
}
