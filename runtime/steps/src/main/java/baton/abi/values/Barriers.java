package baton.abi.values;

import baton.Abort;
import baton.abi.codec.CompiledEntity;
import baton.abi.journal.AddedValues;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.RemovedValues;
import baton.abi.journal.Tracked;

/**
 * The read and write barriers. The compiler puts a call to one of these before each write to a
 * field or an array. It records the old value in the {@link Journal} so that the write can be
 * undone, aborts if the object is frozen, and notes what has been added to or removed from an
 * entity's state.
 */
public final class Barriers {
  /**
   * Serves code that runs outside any visit. Every object counts as new to it, so it records
   * nothing.
   */
  private static final Journal DETACHED = Journal.detached();

  private Barriers() {}

  /** The journal of the runner that is at work on this thread. */
  public static Journal journal() {
    Context context = Context.current();
    return context == null ? DETACHED : context.journal;
  }

  /**
   * Like {@link Journal#isOld}, but first lets the owner of a borrowed collection end the borrow
   * (see {@link Borrows#revoke}), which changes its mark. That is safe only if every read of the
   * collection calls {@link #beforeReading}, since that is what stops a borrower from using an
   * outdated copy.
   */
  public static boolean isOldOnceRevoked(Journal journal, Tracked collection, long mark) {
    return journal.isOld(revoke(collection, mark), collection);
  }

  public static long newMark() {
    return journal().epoch();
  }

  /**
   * Called after an array is made or an object is cloned. It marks the result as new, so that
   * writes to it in this visit need no journal entries.
   */
  public static void born(Object made) {
    if (made instanceof Tracked tracked) {
      tracked.batonMark(newMark());
    } else {
      journal().arrays().born(made);
    }
  }

  /**
   * Called before a read of a collection with this mark. Aborts if it is a borrowed copy whose
   * owner has since changed the original, because plain Java would see that change and the copy
   * lacks it.
   */
  public static void beforeReading(long mark) {
    if (MarkWord.isFrozen(mark) && Context.current() instanceof Context context) {
      context.values.borrows.requireCurrent(mark);
    }
  }

  /**
   * Does what {@link #beforeReading} does for an application's object. It is called before a read
   * of a field that is assigned after construction, or of all the fields at once.
   */
  public static void beforeReadingField(Object object) {
    if (object instanceof Tracked tracked) {
      beforeReading(tracked.batonMark());
    }
  }

  /** A clone keeps what the object has cached, so a copy must have all that its original has. */
  public static void beforeCloning(Object object) {
    if (object instanceof Tracked tracked
        && MarkWord.isFrozen(tracked.batonMark())
        && Context.current() instanceof Context context) {
      context.values.borrows.requireCurrent(tracked.batonMark());
      var _ = context.values.borrows.notes.applyToCopy(object);
    }
  }

  /** Lets the owner of a borrowed entry end that borrow. Returns the entry's mark afterwards. */
  public static long revokeEntry(Tracked entry) {
    return Context.runsLegacyJar() ? entry.batonMark() : revoke(entry, entry.batonMark());
  }

  /**
   * Like {@link #beforeNumber}, but the owner of a borrowed object may change it, which outdates
   * its copies. The compiler uses this only for a field whose every read calls {@link
   * #beforeReadingField}.
   */
  public static void beforeGuardedNumber(Tracked object, long mark, int slot, long old, long next) {
    beforeReading(mark);
    beforeNumber(object, old != next ? revoke(object, mark) : mark, slot, old, next);
  }

  public static void beforeGuardedReference(
      Tracked object, long mark, int slot, Object old, Object next) {
    beforeReference(object, revoke(object, mark), slot, old, next);
  }

  private static long revoke(Tracked object, long mark) {
    if (MarkWord.isFrozen(mark) && Context.current() instanceof Context context) {
      context.values.borrows.revoke(mark);
      return object.batonMark();
    }
    return mark;
  }

  /** Precedes a write to a primitive field, whose values are given as bits. */
  public static void beforeNumber(Tracked object, long mark, int slot, long old, long next) {
    Journal journal = journal();
    if (old != next && (mark & ~MarkWord.FLAGS) != journal.epoch()) {
      if (MarkWord.isFrozen(mark)) {
        throw journal.frozen(object);
      }
      journal.recordField(object, mark, slot, old, null);
    }
  }

  /**
   * Called before a write to a reference field. {@code old == next} is used only to skip a journal
   * entry, and never to decide on an abort or a size: two equal strings may be one object after a
   * local call and two after a remote one, and the outcome must not depend on that.
   */
  public static void beforeReference(Tracked object, long mark, int slot, Object old, Object next) {
    Journal journal = journal();
    if (mark == journal.epoch()) {
      return;
    }
    if (MarkWord.isFrozen(mark)) {
      throw journal.frozen(object);
    }
    if (journal.isChange(old, next) && (mark & ~MarkWord.FLAGS) != journal.epoch()) {
      journal.recordField(object, mark, slot, 0, old);
    }
    if (MarkWord.isInState(mark)) {
      journal.removals().add(old);
      journal.additions().add(object, next);
    } else if (object instanceof CompiledEntity unborn) {
      // A constructor may set fields before the entity exists. It is measured once it does.
      unborn.batonSizeBound = CompiledEntity.UNKNOWN_SIZE;
      journal.additions().addUncertain(next);
    }
  }

  /**
   * Stores into an array of references. An array does not know whether it is part of an entity's
   * state, so the value always counts as one that may have been added to it.
   */
  public static void store(Object[] array, int index, Object value) {
    Object old = array[index];
    Journal journal = journal();
    journal
        .arrays()
        .beforeElement(array, array.length, index, journal.isChange(old, value), 0, old);
    array[index] = value;
    journal.removals().add(old);
    journal.additions().addUncertain(value);
  }

  public static void store(int[] array, int index, int value) {
    before(array, array.length, index, array[index], value);
    array[index] = value;
  }

  public static void store(long[] array, int index, long value) {
    before(array, array.length, index, array[index], value);
    array[index] = value;
  }

  public static void store(char[] array, int index, int value) {
    before(array, array.length, index, array[index], (char) value);
    array[index] = (char) value;
  }

  public static void store(short[] array, int index, int value) {
    before(array, array.length, index, array[index], (short) value);
    array[index] = (short) value;
  }

  public static void store(float[] array, int index, float value) {
    int old = Float.floatToRawIntBits(array[index]);
    before(array, array.length, index, old, Float.floatToRawIntBits(value));
    array[index] = value;
  }

  public static void store(double[] array, int index, double value) {
    long old = Double.doubleToRawLongBits(array[index]);
    before(array, array.length, index, old, Double.doubleToRawLongBits(value));
    array[index] = value;
  }

  /**
   * The JVM has one instruction, {@code bastore}, for arrays of bytes and of booleans, so this
   * serves both.
   */
  public static void storeByte(Object array, int index, int value) {
    if (array instanceof boolean[] flags) {
      before(flags, flags.length, index, flags[index] ? 1 : 0, value & 1);
      flags[index] = (value & 1) != 0;
    } else {
      byte[] bytes = (byte[]) array;
      before(bytes, bytes.length, index, bytes[index], (byte) value);
      bytes[index] = (byte) value;
    }
  }

  /** Precedes a JDK call that may write from one index up to another. */
  public static void beforeWriting(Object array, int from, int to) {
    if (array != null && array.getClass().isArray()) {
      journal().arrays().beforeRange(array, from, to);
    }
  }

  /**
   * Called before a change to a JDK object of a class that entities cannot store. It needs no
   * journal entry, but a static may hold such an object, and statics must not change.
   */
  public static void requireNotFrozen(Object object) {
    if (object != null && MarkWord.isFrozen(MarkWord.of(object))) {
      throw journal().frozen(object);
    }
  }

  /** Precedes a JDK call that stores new references in that range. */
  public static void beforeReplacing(Object array, int from, int to) {
    beforeWriting(array, from, to);
    if (array instanceof Object[] references) {
      RemovedValues removals = journal().removals();
      for (int i = Math.max(from, 0); i < Math.min(to, references.length); i++) {
        removals.add(references[i]);
      }
    }
  }

  /** Follows a JDK call that stored new references in that range. */
  public static void afterWriting(Object array, int from, int to) {
    if (array instanceof Object[] references) {
      AddedValues additions = journal().additions();
      for (int i = Math.max(from, 0); i < Math.min(to, references.length); i++) {
        additions.addUncertain(references[i]);
      }
    }
  }

  /**
   * Precedes the barriers that follow a JDK call that has thrown. They must not run if the visit is
   * over, since the journal may be another transaction's by then.
   */
  public static void rethrowIfFinal(Throwable thrown) throws Throwable {
    if (thrown instanceof Abort
        || thrown instanceof StackOverflowError
        || thrown instanceof OutOfMemoryError) {
      throw thrown;
    }
  }

  private static void before(Object array, int length, int index, long old, long next) {
    journal().arrays().beforeElement(array, length, index, old != next, old, null);
  }
}
