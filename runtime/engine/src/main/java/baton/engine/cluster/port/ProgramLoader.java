package baton.engine.cluster.port;

import baton.review.StoredState;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.steps.program.Program;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Turns the bytes of a compiled application into something that runs. Only jobs call it. */
public interface ProgramLoader {
  /** Throws, with a message for the operator, if this process cannot run that code. */
  Program load(byte[] code);

  /** Whether it is such that {@link #review} refuses it, though it may go on running. */
  boolean isOfEarlierCompiler(byte[] code);

  /**
   * Whether objects may still await that code's migrations, which the next code could not run
   * alike.
   */
  default boolean isMigrating(byte[] deployedCode, BitSet storedKinds) {
    return false;
  }

  /** The waits whose runs were cancelled by the deploy that logged that code. */
  Set<String> waitsDroppedFor(byte[] deployedCode);

  /**
   * How many versions the review that gave this code has taken into account, counting back from the
   * one that it replaces. Only those before them need {@link #obstaclesTo}.
   */
  int versionsCoveredBy(byte[] nextCode);

  /**
   * Gives for any earlier code the reasons why the next code could not read what that stored, if
   * any. This and the function throw as {@link #load} does.
   *
   * @param nextCode as {@link #review} gave it
   * @param storedKinds all that {@link Program#storedKinds} has ever said in this cluster
   */
  Function<byte[], List<String>> obstaclesTo(byte[] nextCode, BitSet storedKinds);

  /**
   * What would come of replacing the code that runs now, given the kinds that have been stored.
   * Throws as {@link #load} does.
   */
  Review review(
      byte[] presentCode,
      byte[] nextCode,
      BitSet storedKinds,
      StoredState state,
      AcceptedLosses consent);

  /**
   * Finds the stored forms that work under the present program, and not under the next, which is
   * the one that a review gave. The check throws if only the next cannot decode the state.
   */
  Program.StateCheck newKeyCheck(Program present, Program next);
}
