package baton.simulator.cluster;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlReader;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.util.List;
import java.util.Optional;

/** Checks that an outline of the control stream tells what a read of all of it does. */
final class OutlineAudit {
  private OutlineAudit() {}

  static void check(Log log) {
    ControlLogState whole;
    try {
      whole = ControlLogState.read(log);
    } catch (LogUnavailable _) {
      return; // A test has spoilt the stream.
    }
    List<Object> outlined = factsOf(new ControlReader(log, () -> false).outline(Optional.empty()));
    if (!outlined.equals(factsOf(whole))) {
      throw new AssertionError("the outline has " + outlined + ", and not " + factsOf(whole));
    }
  }

  private static List<Object> factsOf(ControlLogState logState) {
    return List.of(
        logState.generation(),
        logState.lastCommitted(),
        logState.nextOffset(),
        logState.hasUnansweredLeaderProbe(),
        logState.leader(),
        logState.version(),
        logState.roster(),
        logState.code(),
        logState.agreedSettings(),
        logState.snapshot(),
        logState.snapshot().map(_ -> logState.settledPosition()),
        logState.timeline(),
        logState.openSpools().all());
  }
}
