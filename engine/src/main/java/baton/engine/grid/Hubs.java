package baton.engine.grid;

/**
 * Traffic goes to the first worker of its sender's row, across to the first of its addressee's, and
 * out from there. So a round has about three packets for each worker, however many there are.
 */
final class Hubs extends Grid {
  private static final int IN = 0;
  private static final int ACROSS = 1;
  private static final int OUT = 2;

  Hubs(int workerCount, int columnCount) {
    super(workerCount, columnCount);
  }

  @Override
  public int legCount() {
    return OUT + 1;
  }

  @Override
  public boolean isHub(int worker) {
    return worker % columnCount == 0;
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
      return worker - worker % columnCount;
    }
    int next = leg == ACROSS ? place * columnCount : worker + place;
    return isHub(worker) && next < workerCount ? next : NOBODY;
  }

  @Override
  int gatheringLeg() {
    return ACROSS;
  }
}
