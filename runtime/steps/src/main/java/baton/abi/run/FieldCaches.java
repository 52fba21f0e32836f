package baton.abi.run;

import baton.abi.FillsCache;
import baton.abi.journal.Leaves;
import baton.abi.journal.MarkWord;
import baton.abi.values.Barriers;
import baton.abi.values.BorrowNotes;
import baton.abi.values.CloneSources;
import baton.abi.values.Context;
import baton.abi.values.Values;

/**
 * Lets a method that caches its result in a field run on a frozen object. A borrowed object stores
 * the result, and so do its original and its other copies (see {@link BorrowNotes}).
 *
 * <p>An object that is frozen for good stores nothing. Its inputs never change, so the result is
 * computed again at each call. That result is frozen too, with the same name each time, so that the
 * application cannot tell from a write to it, or from {@code ==}, that it was not cached.
 */
public final class FieldCaches extends LegacyCaches {
  private static final String NOT_LAZY =
      "a change to a shared object, or in a read, by a getter that does more than store its value once";

  private FieldCaches() {}

  /**
   * Follows the computation of a value to cache, and returns whether to store it.
   *
   * @param value null if it is a primitive
   * @param number that of the method's {@link FillsCache}
   * @param inputs what {@link #inputs} gave as the method began
   */
  public static boolean admits(Object owner, Object value, int number, long inputs) {
    long mark = MarkWord.of(owner);
    if (!MarkWord.isFrozen(mark)) {
      return true;
    }
    Values values = Context.current().values;
    if (!values.borrows.isBorrowed(mark)) {
      requireNoInputsSince(inputs);
      var _ = freeze(owner, value, number);
      return false;
    }
    // The owner may always fill its original by an ordinary write, which ends the borrow.
    if (inputs() == inputs || !values.borrows.isOriginal(owner)) {
      requireNoInputsSince(inputs);
      values.borrows.notes.beginFill(owner, number, value);
    }
    return true;
  }

  /** Takes the place of {@link #admits} in a cloneable class. A primitive value comes boxed. */
  public static boolean admitsIfCloneable(Object owner, Object value, int number, long inputs) {
    if (Context.current() instanceof Execution
        && (CloneSources.notesTrial(owner, value, number)
            || !CloneSources.beforeFilling(owner, value, number, FieldCaches::inputs, inputs))) {
      return false;
    }
    return admits(owner, value, number, inputs);
  }

  /** Begins such a method, and returns {@link #inputs}. */
  public static long beginIfCloneable(Object owner, int number) {
    if (Context.current() instanceof Execution) {
      CloneSources.beforeComputing(owner, number, inputs());
    }
    return inputs();
  }

  /** Precedes each other end of such a method, if the cache is empty there. */
  public static void beforeLeavingEmpty(Object owner, int number, long inputs) {
    if (Context.current() instanceof Execution execution && execution.meter.pending() == null) {
      CloneSources.beforeLeavingEmpty(owner, number, FieldCaches::inputs, inputs);
    }
  }

  /**
   * Precedes the writes of a {@link baton.abi.Memoising} getter. Returns whether they are treated
   * as the filling of a cache, so that the getter must prove to be one by {@link #requireMemoised}.
   */
  public static boolean beforeMemoising(Object owner, Object value, int number, long inputs) {
    long mark = MarkWord.of(owner);
    if (!(Context.current() instanceof Execution execution)) {
      return false;
    }
    boolean isCache =
        execution.values.borrows.isBorrowed(mark)
            || (execution.isRead() && MarkWord.isInState(mark));
    if (isCache) {
      if (execution.memoised == owner) {
        throw Refusals.unsupported(NOT_LAZY);
      }
      var _ = admits(owner, value, number, inputs);
      execution.memoised = owner;
      beforeFilling();
    }
    return isCache;
  }

  /** Follows a second call of a getter that has just stored its value. */
  public static void requireMemoised(Object first, Object second, long inputs) {
    Execution.current().memoised = null;
    requireNoInputsSince(inputs);
    if (first != second) {
      throw Refusals.unsupported(NOT_LAZY);
    }
  }

  /** Precedes the write to a cache, which is no change that a read-only workflow must avoid. */
  public static void beforeFilling() {
    Barriers.journal().setFillingCache(true);
  }

  public static void afterFilling() {
    Barriers.journal().setFillingCache(false);
    if (Context.current() instanceof Context context) {
      context.values.borrows.notes.endFill();
    }
  }

  /** A number that changes whenever the running code uses an entity or the request. */
  public static long inputs() {
    return Context.current() instanceof Execution execution
        ? execution.possibleHops() << Integer.SIZE | execution.localInputs
        : 0;
  }

  /**
   * Aborts if the method has used an entity or the request since {@link #inputs} gave that number.
   * Computing its result again might then give another than the cache would have.
   */
  public static void requireNoInputsSince(long inputs) {
    if (inputs() != inputs) {
      throw Refusals.unsupported(
          "a shared object would cache something that depends on an entity or on the request");
    }
  }

  /** Precedes a read that would show whether a lazy value has been evaluated yet. */
  public static void beforeReadingLazyState(Object owner) {
    if (Context.current() instanceof Execution execution
        && execution.program != null
        && !execution.program.lazyConstants().mayShowState(owner)) {
      throw Refusals.unsupported("a lazy constant is asked for its state, and not for its value");
    }
    if (Context.current() instanceof Context context
        && context.values.borrows.notes.concernCopy(owner)) {
      throw Refusals.unsupported("the copy of a lazy value is asked for its state after its value");
    }
  }

  /**
   * Freezes a recomputed result, and returns it. The number identifies the field among the owner's
   * caches.
   */
  public static Object freeze(Object owner, Object value, int number) {
    if (!Leaves.isLeaf(value)) {
      Context.current().values.freezeNew(value, MarkWord.name(MarkWord.of(owner), number));
    }
    return value;
  }
}
