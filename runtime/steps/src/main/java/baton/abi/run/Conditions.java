package baton.abi.run;

import baton.Abort;
import baton.RunStatus;
import baton.abi.journal.Journal;
import java.util.Set;

/**
 * Aborts a request in which the condition of a run's wait does more than read that run. How often a
 * condition is tested is left open, and only a change to the run has it tested again, so anything
 * more would give results that the uncompiled classes do not.
 */
public final class Conditions {
  private final Execution execution;
  private boolean isTesting;
  private int journalMark;

  /**
   * By the last condition. An array cannot say if it is new, so these may be the condition's own.
   */
  private Set<Object> writtenArrays = Set.of();

  Conditions(Execution execution) {
    this.execution = execution;
  }

  /** From here on, a write to any object that exists already makes an entry in the journal. */
  public static void begin() {
    Conditions guard = Execution.current().conditions;
    Journal journal = guard.execution.journal;
    journal.beginEpoch();
    journal.recordEveryAssignment();
    guard.journalMark = journal.savepoint();
    guard.isTesting = true;
  }

  public static void end() {
    Conditions guard = Execution.current().conditions;
    Journal journal = guard.execution.journal;
    guard.writtenArrays =
        journal.savepoint() > guard.journalMark
            ? journal.targetsSince(guard.journalMark)
            : Set.of();
    if (guard.writtenArrays.stream().anyMatch(written -> !written.getClass().isArray())) {
      throw guard.refusal();
    }
    requireNoStoredArrayWritten();
    journal.beginEpoch();
    guard.isTesting = false;
  }

  /**
   * Is called again once the wait's variables are part of the state, since one may be the array.
   */
  public static void requireNoStoredArrayWritten() {
    Execution execution = Execution.current();
    Set<Object> written = execution.conditions.writtenArrays;
    if (!written.isEmpty()
        && execution.values.partsOf(execution.owner()).stream().anyMatch(written::contains)) {
      throw execution.conditions.refusal();
    }
  }

  /** The last condition's wait is over, or its variables have been checked. */
  public static void forget() {
    Execution.current().conditions.writtenArrays = Set.of();
  }

  public static void refuseInside() {
    Execution.current().refuseIfRemaking("waitingAt()");
    Execution.current().conditions.refuseIfTesting();
  }

  /** A read changes nothing, so no condition need be tested after it. */
  public static boolean isInARead() {
    return Execution.current().readOnly.isOn();
  }

  /** A condition cannot leave its entity, so it never outlasts a visit. */
  void beginVisit() {
    writtenArrays = Set.of();
    isTesting = false;
  }

  void refuseIfTesting() {
    if (isTesting) {
      throw refusal();
    }
  }

  private Abort refusal() {
    return execution.meter.unsupported(RunStatus.PROBLEM_WITH_CONDITION);
  }
}
