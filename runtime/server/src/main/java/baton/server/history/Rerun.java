package baton.server.history;

import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.replay.CallsInOrder;
import baton.engine.run.VisitFailure;
import baton.engine.state.StateKey;
import baton.steps.Facts;
import baton.steps.program.Program;
import java.util.Map;
import java.util.function.Predicate;

/** Runs the batches of one {@link Stretch} again, and checks each against its logged digest. */
final class Rerun {
  interface Observer {
    /** The entities whose stored forms before and after that call are wanted. */
    Predicate<StateKey> watchedIn(BatchPart.LoggedCall call);

    /** Told of each call once, in order, and before its batch has been checked. */
    void ran(Facts facts, BatchPart.LoggedCall call, CallsInOrder.Result result);
  }

  private final Stretch stretch;
  private final Map<StateKey, byte[]> state;
  private final Allowance allowance;
  private final CallsInOrder calls;
  private boolean wasHeavyDenied;
  private StateKey unnamed;

  private Rerun(
      Stretch stretch, Program program, Map<StateKey, byte[]> state, Allowance allowance) {
    this.stretch = stretch;
    this.state = state;
    this.allowance = allowance;
    calls = new CallsInOrder(program.forScratchState(), this::storedAtTheStart, this::allowsHeavy);
  }

  /** The state has those of the stretch's keys that exist at its start. */
  static void run(
      Stretch stretch,
      Program program,
      Map<StateKey, byte[]> state,
      Observer observer,
      Allowance allowance) {
    Rerun rerun = new Rerun(stretch, program, state, allowance);
    try (Allowance.Share memory = allowance.new Share()) {
      for (Stretch.Checked each : stretch.batches()) {
        rerun.run(DecodedBatch.of(each.logged(), program), observer, memory);
        boolean isWhole =
            each.logged().batch().firstPosition() >= stretch.start().position()
                && each.logged().endPosition() <= stretch.endPosition();
        if (!rerun.calls.endBatch(each.digest(), isWhole) || rerun.unnamed != null) {
          throw difference(each.logged());
        }
      }
    } catch (VisitFailure failure) {
      throw new HistoryRefused("A request cannot run again: " + failure.getMessage() + ".");
    }
  }

  private void run(DecodedBatch input, Observer observer, Allowance.Share memory) {
    input.parts().forEach(calls::prepareFor);
    for (BatchPart.LoggedCall call : input.calls()) {
      if (call.position() >= stretch.start().position()
          && call.position() < stretch.endPosition()) {
        allowance.pace();
        CallsInOrder.Result result =
            calls.run(input.logged().batch(), call, observer.watchedIn(call));
        if (wasHeavyDenied) {
          throw allowance.refusal();
        }
        memory.add(calls.takeAddedBytes());
        observer.ran(input.logged().batch().factsAt(call.position()), call, result);
      }
    }
  }

  /** It must not throw, since the application's code is on the stack. */
  private byte[] storedAtTheStart(StateKey key) {
    unnamed = stretch.keys().contains(key) ? unnamed : key;
    return state.get(key);
  }

  private boolean allowsHeavy() {
    wasHeavyDenied = !allowance.allowsHeavy();
    return !wasHeavyDenied;
  }

  private static HistoryRefused difference(LoggedBatch logged) {
    String environment = logged.batch().environment();
    return new HistoryRefused(
        "The requests at positions %d to %d now give other results than they first did. Use the JDK that ran them%s."
            .formatted(
                logged.batch().firstPosition(),
                logged.endPosition() - 1,
                environment.isEmpty() ? "" : ", which is " + environment));
  }
}
