package baton.steps.release;

/**
 * The release whose compiler made a jar. A change to what a call does applies only to jars of the
 * release that makes it, and later ones. Logged calls must replay as they first ran, and workers of
 * two releases must give one result during an upgrade.
 */
public enum CompilerRelease {
  V0_2,
  V0_3_0,
  V0_3_1,
  V0_4_0,
  V0_4_1;

  /** What this build compiles, and what code that was not compiled behaves as. */
  public static final CompilerRelease NEWEST = V0_4_1;

  public boolean isAtLeast(CompilerRelease release) {
    return compareTo(release) >= 0;
  }
}
