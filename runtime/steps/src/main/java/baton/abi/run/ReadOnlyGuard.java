package baton.abi.run;

import baton.Entity;
import baton.World;
import baton.abi.journal.MarkWord;
import baton.steps.calls.Endpoint;
import java.util.Set;

/**
 * Aborts a read-only workflow that changes an entity, or asks for what only a logged request has.
 *
 * <p>This is to give the developer a clear error. Correctness does not depend on it, since hosts
 * undo whatever a read has journalled in any case.
 */
final class ReadOnlyGuard {
  private final Execution execution;
  private boolean isOn;
  private int checkedMark;

  ReadOnlyGuard(Execution execution) {
    this.execution = execution;
  }

  void beginVisit() {
    isOn = false;
    checkedMark = execution.journal.savepoint();
  }

  /** A call with no ID was taken as a read, though a deploy may have changed its workflow since. */
  void watch(Endpoint endpoint) {
    isOn = endpoint.isReadOnly() || "".equals(execution.transaction.requestId);
  }

  boolean isOn() {
    return isOn;
  }

  void refuseIfReading() {
    if (isOn) {
      throw execution.meter.unsupported(World.PROBLEM_WITH_READ);
    }
  }

  /** Call it whenever control leaves an entity or the workflow. */
  void leave(Entity current) {
    if (isOn && execution.journal.savepoint() > checkedMark) {
      int fromMark = checkedMark;
      checkedMark = execution.journal.savepoint();
      if (current != null && hasChanged(current, execution.journal.targetsSince(fromMark))) {
        refuseIfReading();
      }
    }
  }

  /**
   * Whether any of the journal's targets is part of the entity's state. The journal also has the
   * writes to temporary objects from an earlier visit, and those must be allowed: with no hop in
   * between, they would have been new, and not journalled.
   */
  private boolean hasChanged(Entity current, Set<Object> targets) {
    if (targets.contains(execution.cell) || !current.equals(execution.cell.entity)) {
      return true; // It was created or deleted.
    }
    // A temporary object may have the mark too, so only a search can tell.
    return targets.contains(current)
        || (targets.stream().anyMatch(ReadOnlyGuard::mayBeInState)
            && execution.values.partsOf(current).stream().anyMatch(targets::contains));
  }

  private static boolean mayBeInState(Object target) {
    long mark = MarkWord.of(target);
    return target.getClass().isArray() || MarkWord.isInState(mark) || MarkWord.isFrozen(mark);
  }
}
