package baton.abi.run;

import baton.RunStatus;
import baton.abi.journal.Journal;

/**
 * Aborts a request in which the condition of a run's wait does more than read that run. How often a
 * condition is tested is left open, and only a change to the run has it tested again, so anything
 * more would give results that the uncompiled classes do not.
 */
public final class Conditions {
  private final Execution execution;
  private boolean isTesting;
  private int journalMark;

  Conditions(Execution execution) {
    this.execution = execution;
  }

  /** From here on, a write to any object that exists already makes an entry in the journal. */
  public static void begin() {
    Conditions guard = Execution.current().conditions;
    Journal journal = guard.execution.journal;
    journal.beginEpoch();
    journal.recordEveryAssignment();
    guard.journalMark = journal.mark();
    guard.isTesting = true;
  }

  public static void end() {
    Conditions guard = Execution.current().conditions;
    Journal journal = guard.execution.journal;
    if (journal.mark() > guard.journalMark && !journal.targetsSince(guard.journalMark).isEmpty()) {
      guard.refuseIfTesting();
    }
    journal.beginEpoch();
    guard.isTesting = false;
  }

  public static void refuseInside() {
    Execution.current().conditions.refuseIfTesting();
  }

  /** A read changes nothing, so no condition need be tested after it. */
  public static boolean isInARead() {
    return Execution.current().readOnly.isOn();
  }

  /** A condition cannot leave its entity, so it never outlasts a visit. */
  void beginVisit() {
    isTesting = false;
  }

  void refuseIfTesting() {
    if (isTesting) {
      throw execution.meter.unsupported(RunStatus.PROBLEM_WITH_CONDITION);
    }
  }
}
