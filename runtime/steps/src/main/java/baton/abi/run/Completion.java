package baton.abi.run;

import baton.Abort;
import baton.NotFound;
import baton.abi.values.Borrows;
import baton.abi.values.PermanentFreezes;
import baton.steps.Outcome;
import baton.steps.RequestLog;
import baton.steps.UnreadableState;

/**
 * The last part of a transaction, after its workflow has ended. It may need more hops. It checks
 * that the entities among the arguments exist, if the workflow never called them ({@link
 * UnverifiedArguments}), and freezes for good or thaws the borrowed objects whose copies were
 * stored ({@link PermanentFreezes}). On the way it fills the caches that copies have filled.
 */
record Completion(Execution execution, Messages messages) {
  /** Returns the transaction's outcome, or the message that takes this one to the next worker. */
  Outcome close(Outcome ending) {
    UnverifiedArguments unverified = execution.unverified;
    while (!unverified.isEmpty()) {
      try {
        if (!execution.arriveAt(unverified.firstType(), unverified.firstKey())) {
          return new Outcome.Call(
              unverified.firstType(), unverified.firstKey(), messages.ending(ending));
        }
      } catch (UnreadableState existsAllTheSame) {
        unverified.remove(0);
      }
    }
    if (unverified.failure() instanceof NotFound missing) {
      // A plain run would have failed before the workflow logged anything.
      return OutcomeFrame.aborted(execution, missing);
    }
    if (ending instanceof Outcome.Committed && whatIsUnfinished() instanceof String problem) {
      return withLog(OutcomeFrame.aborted(execution, execution.meter.unsupported(problem)));
    }
    return withLog(ending instanceof Outcome.Committed ? freezeForGood(ending) : ending);
  }

  /** What would give a later request a wrong answer if this one committed, or null. */
  private String whatIsUnfinished() {
    if (execution.transaction.locks.holdsAReadLock()) {
      return "a read lock is still held at the end"; // A later tryLock would have to fail.
    } else if (execution.transaction.openCacheGaps > 0) {
      return "an exception was caught that came after a change, and before the clearing of a field"
          + " that caches something of it. Clear that field first, or in a finally block";
    }
    return null;
  }

  private Outcome withLog(Outcome outcome) {
    TransactionHeader transaction = execution.transaction;
    if (transaction.log.isEmpty()) {
      return outcome;
    }
    RequestLog log = new RequestLog(transaction.requestId, transaction.log.lines());
    return switch (outcome) {
      case Outcome.Committed committed -> new Outcome.Committed(committed.resultJson(), log);
      case Outcome.Aborted aborted -> new Outcome.Aborted(aborted.errorJson(), log);
      default -> outcome;
    };
  }

  private Outcome freezeForGood(Outcome committed) {
    PermanentFreezes freezes = execution.values.borrows.freezes;
    try {
      if (!freezes.settleHere(execution::reenter)) {
        return new Outcome.Stranded();
      }
    } catch (Abort abort) {
      return OutcomeFrame.aborted(execution, abort);
    }
    if (execution.meter.pending() instanceof Abort abort) {
      return OutcomeFrame.aborted(execution, abort);
    } else if (freezes.foundOutdatedCopy()) {
      return OutcomeFrame.aborted(
          execution,
          execution.meter.unsupported(
              "a change to a shared collection or object: it has passed between entities while the"
                  + " sender still held it, and the receiver has stored it."
                  + " Pass a copy, or change a copy"));
    }
    int worker = freezes.nextWorker();
    return worker == Borrows.NOBODY
        ? committed
        : new Outcome.Return(worker, messages.ending(committed));
  }
}
