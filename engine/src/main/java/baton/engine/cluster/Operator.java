package baton.engine.cluster;

import baton.engine.cluster.port.Log;
import java.util.Optional;

/** What an operator can do through the log alone, while no worker may be able to answer. */
public final class Operator {
  private Operator() {}

  /** Aborts a position in a batch that never settled. Blocks. Returns the reason if it refuses. */
  public static Optional<String> condemn(Log log, long position) {
    return Optional.of("not yet");
  }
}
