package baton.engine.cluster.support;

/** Paces something that is done from a tick. The first turn comes at once. */
public final class Every {
  private final Environment environment;
  private long nextAt;

  public Every(Environment environment) {
    this.environment = environment;
  }

  /** If it is time, also books the next turn. */
  public boolean isDue(long periodMillis) {
    if (environment.now() < nextAt) {
      return false;
    }
    nextAt = environment.now() + periodMillis;
    return true;
  }
}
