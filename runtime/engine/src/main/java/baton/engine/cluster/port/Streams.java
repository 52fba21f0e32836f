package baton.engine.cluster.port;

/** What each stream of the log holds. There are few, since each syncs its appends separately. */
public final class Streams {
  /** Claims, rosters, manifests with the small batches in them, and snapshot records. */
  public static final int CONTROL = 0;

  /** Compiled applications. */
  public static final int CODE = 1;

  /** The lists of the parts that make up each delta and base. */
  public static final int CATALOG = 2;

  private static final int FIRST_INPUT = 3;

  /**
   * Notes of workers whose disks hold what the log lacks, and joiners' proofs. 0.2.0 used it for
   * input.
   */
  public static final int OBJECTIONS = 8;

  private static final int FIRST_STATE = 9;

  /**
   * From cluster version 17, bases and their layers, so that deltas can be trimmed without them.
   */
  public static final int BASES = 11;

  public static final int COUNT = 12;

  private Streams() {}

  /** One of the streams for batches' input. */
  public static int input(int choice) {
    return FIRST_INPUT + Math.floorMod(choice, OBJECTIONS - FIRST_INPUT);
  }

  /** One of the streams for parts of deltas, in a cluster of that version. */
  public static int delta(int choice, int version) {
    int end = version < ClusterVersion.V0_4_0 ? COUNT : BASES;
    return FIRST_STATE + Math.floorMod(choice, end - FIRST_STATE);
  }

  /** One of the streams that had the parts of both deltas and bases before cluster version 17. */
  public static int state(int choice) {
    return FIRST_STATE + Math.floorMod(choice, COUNT - FIRST_STATE);
  }

  /** Whether the stream may be read by a replay, and so can be trimmed after a snapshot. */
  public static boolean isReplayed(int stream) {
    return stream == CONTROL || (stream >= FIRST_INPUT && stream < FIRST_STATE);
  }

  /** Whether the stream is read by a restore, and so can be trimmed after a base. */
  public static boolean isRestored(int stream) {
    return stream == CATALOG || stream >= FIRST_STATE;
  }
}
