package baton.abi.charges;

import baton.abi.values.Context;
import java.util.function.IntFunction;

/**
 * Wraps the generator that is given to {@code toArray}, to check that it returns a new array. The
 * JDK fills that array without any write barrier, so the change to an existing one could not be
 * undone.
 */
public final class ArrayGenerators {
  private ArrayGenerators() {}

  public static Object only(Object generator) {
    if (generator == null) {
      return null;
    }
    return (IntFunction<Object>) length -> made((IntFunction<?>) generator, length);
  }

  private static Object made(IntFunction<?> generator, int length) {
    Context context = Context.current();
    long movesBefore = context.possibleHops();
    Object array = generator.apply(length);
    // After a hop no array counts as new. Whether a call is a hop depends on where the entities
    // live, so a generator that calls any entity is refused.
    boolean isNew =
        context.possibleHops() == movesBefore && context.journal.arrays().isNewborn(array);
    if (!isNew && array instanceof Object[] elements && elements.length > 0) {
      throw context.meter.unsupported("the generator given to toArray must only make a new array");
    }
    return array;
  }
}
