package baton.engine.scheduler.common;

/**
 * The rule that makes every run equal the serial one. An object has the positions of its last write
 * and its last use, and they only rise. So a request that obeys them sees exactly the writes of
 * lower positions, and changes nothing that a higher one has seen.
 */
public final class Stamps {
  private Stamps() {}

  public static boolean allowRead(long written, long position) {
    return written < position;
  }

  /** A request's own read has raised the last use to its position, so that is allowed. */
  public static boolean allowWrite(long used, long position) {
    return used <= position;
  }
}
