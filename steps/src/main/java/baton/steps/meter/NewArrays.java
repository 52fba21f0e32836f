package baton.steps.meter;

import baton.steps.run.Execution;
import java.util.function.IntFunction;

/** {@code toArray} fills what its generator returns with no barrier, so that must be new. */
public final class NewArrays {
  private NewArrays() {}

  public static Object only(Object generator) {
    if (generator == null) {
      return null;
    }
    return (IntFunction<Object>) length -> made((IntFunction<?>) generator, length);
  }

  private static Object made(IntFunction<?> generator, int length) {
    Execution execution = Execution.current();
    long movesBefore = execution.possibleHops();
    Object array = generator.apply(length);
    // A hop makes every array old, and whether a call is a hop depends on placement.
    boolean isNew =
        execution.possibleHops() == movesBefore && execution.journal.arrays().isNewborn(array);
    if (!isNew && array instanceof Object[] elements && elements.length > 0) {
      throw execution.meter.unsupported(
          "the generator given to toArray must only make a new array");
    }
    return array;
  }
}
