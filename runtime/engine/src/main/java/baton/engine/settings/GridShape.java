package baton.engine.settings;

/** The sizes of cluster at which workers stop speaking to each other directly. */
public final class GridShape {
  /** Up to these sizes, one more leg costs more than the packets that it saves. */
  public static final int MAX_WORKERS_WITHOUT_HUBS = 256;

  private static final int MAX_WORKERS_IN_ONE_ROW = 24;

  private GridShape() {}

  /** Whether there are so few workers that each speaks to every other. */
  public static boolean isOneRow(int workerCount) {
    return workerCount <= MAX_WORKERS_IN_ONE_ROW;
  }
}
