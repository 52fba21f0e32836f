package baton.engine.grid;

/**
 * The routing for a small or medium cluster. Traffic goes along its sender's row to its addressee's
 * column, and then along that column. With a single row, it goes directly.
 */
final class MeshGrid extends Grid {
  MeshGrid(int workerCount, int columnCount) {
    super(workerCount, columnCount);
  }

  @Override
  public int legCount() {
    return rowCount == 1 ? 1 : 2;
  }

  @Override
  public boolean isHub(int worker) {
    return false;
  }

  @Override
  int placeCount(int leg) {
    return leg == 0 ? columnCount : rowCount;
  }

  @Override
  int placeOf(int worker, int leg) {
    return leg == 0 ? worker % columnCount : worker / columnCount;
  }

  /** The worker above a gap in the last row stands in for it as a relay. */
  @Override
  int next(int worker, int leg, int place) {
    int next = worker + (place - placeOf(worker, leg)) * (leg == 0 ? 1 : columnCount);
    if (next < workerCount) {
      return next;
    }
    return leg == 0 ? next - columnCount : NOBODY;
  }

  @Override
  int gatheringLeg() {
    return legCount() - 1;
  }

  @Override
  int maxPacketBytes() {
    return Integer.MAX_VALUE;
  }
}
