package baton.simulator.cluster;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.state.StateKey;
import baton.steps.Facts;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** An application in a few releases, the calls to make on it, and what they must give. */
public interface SimulatedWorkload {
  /** Each may replace any other, and each gives some call another result. */
  List<Program> releases();

  /** In roughly the order to send them, each with an ID of its own. */
  List<Submission.Call> calls();

  /** A body that fits the effect. Different numbers should give different ones. */
  default String answerTo(PendingEffect effect, int number) {
    return "";
  }

  /** Calls of read-only workflows, to send among the others. */
  default List<Submission.Call> reads() {
    return List.of();
  }

  /** Starts from no entities. */
  Reference newReference();

  /** The serial run. */
  interface Reference {
    /** Runs the call at that index, and returns the test for its status and body. */
    Predicate<SubmissionReply> run(int callIndex, int release, Facts facts);

    /** Runs a wake or an answer, and returns whether it did anything, if only abort. */
    default boolean run(String requestId, InternalCall call, Facts facts) {
      throw new AssertionError("this application has no timers and no effects");
    }

    /** Whether a wake that has just done nothing may yet have committed, as that of a run may. */
    default boolean mayCommitIdly(InternalCall call) {
      return false;
    }

    /** Whether a transaction that has committed sent that effect, with that body. */
    default boolean hasSent(StateKey sender, PendingEffect effect) {
      return false;
    }

    /** Whether it has no timer and no pending effect. */
    default boolean awaitsNothing() {
      return true;
    }

    /** Whether the read at that index gives this reply now. */
    default boolean isRightRead(int readIndex, Facts facts, SubmissionReply reply) {
      throw new AssertionError("this application has no reads");
    }

    /** Throws unless these are exactly its entities. */
    void checkState(Map<StateKey, byte[]> stored);
  }
}
