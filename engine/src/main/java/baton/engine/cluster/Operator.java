package baton.engine.cluster;

import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.History;
import baton.engine.cluster.port.Log;
import java.util.Optional;

/** What an operator can do through the log alone, while no worker may be able to answer. */
public final class Operator {
  private Operator() {}

  /**
   * Aborts a position in a batch that never settled. Blocks, and returns the reason if it refuses.
   * The log hears that a batch has settled only with the next manifest or snapshot, so this is for
   * a cluster that is stuck or stopped, not for one that is making progress.
   */
  public static Optional<String> condemn(Log log, long position) {
    if (History.read(log).isUnsettled(position)) {
      new ControlRecord.Condemn(position).appendTo(log);
      if (History.read(log).condemned().contains(position)) {
        return Optional.empty();
      }
    }
    return Optional.of("Position " + position + " is not in a batch that is waiting to settle.");
  }
}
