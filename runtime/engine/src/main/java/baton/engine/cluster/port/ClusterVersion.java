package baton.engine.cluster.port;

/**
 * The versions of what workers store and send. The log holds the cluster's version. No worker
 * writes what needs a later one, and no worker that lacks it is a member. So a worker that carries
 * a record forward understands all of it that matters. Only an operator raises it, and only between
 * generations, so a format without tags follows the version of its generation's roster.
 */
public final class ClusterVersion {
  /** The format of 0.2.0 and 0.2.1, whose fields have no numbers. It is read, but not written. */
  public static final int POSITIONAL = 14;

  /** The first version with numbered fields. */
  public static final int FIRST = 15;

  /** The version that 0.3.1 adds. */
  public static final int V0_3_1 = 16;

  /** The version that 0.4.0 adds. */
  public static final int V0_4_0 = 17;

  /** The version that 0.4.1 adds. */
  public static final int V0_4_1 = 18;

  /** The newest version that this build supports. */
  public static final int NEWEST = 18;

  private ClusterVersion() {}

  /** Throws {@link FatalException} unless this build can read a log of that version. */
  public static void requireReadable(int version) {
    if (version > NEWEST) {
      throw new FatalException(
          ("The log has cluster version %d, but this Baton supports only versions up to %d;"
                  + " upgrade it. A cluster cannot go back once its version has risen. The log is unchanged.")
              .formatted(version, NEWEST));
    } else if (version < POSITIONAL) {
      throw new FatalException(
          "The log has format " + version + ", which this version of Baton cannot read.");
    }
  }
}
