package baton.abi.values;

import baton.Abort;
import baton.Unsupported;
import baton.abi.FillsCache;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.StoredClasses;
import baton.abi.journal.Leaves;
import baton.abi.journal.MarkWord;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Deals with the caches in the clone of an object that is frozen for good. Such an object stores no
 * result, so nothing says whether Java's clone would have inherited one. The clone's cache is then
 * <em>unknown</em>: it is empty, or it holds what the source computes.
 *
 * <p>A cloneable class has a hidden field beside each cache. While the cache is unknown, that holds
 * a frozen snapshot of the source, and any assignment to the cache clears it. A read of an unknown
 * cache runs the method on both objects. If the results are alike, either is Java's answer, and
 * otherwise the request aborts.
 */
public final class CloneSources {
  /** Ends the name of the hidden field, which begins with that of its cache. */
  public static final String SUFFIX = "-cloneSource";

  /** The compiler adds this to the topmost of the application's classes that need it. */
  public interface Copyable {
    /** A clone that none of the application's code has touched. */
    Object batonBareClone();
  }

  /**
   * The bits in which the names of a cached value differ among a source and its clones. In Java
   * those values may be one object or several, so comparing them by identity aborts.
   */
  private static final long VARIANT_BITS = 0xF_FFFFL << 40;

  /** The one bit in which a snapshot's name differs from its source's. */
  private static final long SNAPSHOT_BIT = 1L << 39;

  /** What a snapshot would have cached. */
  record Trial(Object snapshot, int number, Object value) {}

  private record Slot(Field cache, Field source) {
    boolean isEmpty(Object cached) {
      return cache.getType() == int.class ? cached.equals(0) : cached == null;
    }
  }

  /** By the number of each cache's {@link FillsCache}. */
  private static final ClassValue<Map<Integer, Slot>> SLOTS =
      new ClassValue<>() {
        @Override
        protected Map<Integer, Slot> computeValue(Class<?> type) {
          Map<Integer, Slot> slots = new LinkedHashMap<>();
          if (type.getSuperclass() != null) {
            slots.putAll(get(type.getSuperclass()));
          }
          Field[] fields = StoredClasses.isOwn(type) ? type.getDeclaredFields() : new Field[0];
          for (Field source : fields) {
            if (source.getAnnotation(FillsCache.class) instanceof FillsCache number) {
              Arrays.stream(fields)
                  .filter(cache -> source.getName().equals(cache.getName() + SUFFIX))
                  .forEach(cache -> slots.put(number.value(), new Slot(cache, source)));
            }
          }
          return slots;
        }
      };

  private CloneSources() {}

  /**
   * Follows the JDK's part of a {@code clone}, and returns the clone. A cache that was unknown in
   * the source keeps its first snapshot, since any other result would have aborted there.
   */
  public static Object afterCloning(Object source, Object clone) {
    long mark = MarkWord.of(source);
    if (MarkWord.isFrozen(mark)
        && Context.current() instanceof Context context
        && !context.values.borrows.isBorrowed(mark)) {
      Object snapshot = null;
      for (Slot slot : SLOTS.get(source.getClass()).values()) {
        if (slot.isEmpty(read(slot.cache, clone)) && read(slot.source, clone) == null) {
          snapshot = snapshot == null ? snapshotOf(source, context.values) : snapshot;
          write(slot.source, clone, snapshot);
        }
      }
    }
    return clone;
  }

  /**
   * A reference to a constant would tie a stored clone to it at each deploy, and one to an earlier
   * clone would keep a chain of them alive. So a snapshot is a copy, and its own source.
   */
  private static Object snapshotOf(Object source, Values values) {
    Object snapshot = ((Copyable) source).batonBareClone();
    long name = MarkWord.of(source) ^ SNAPSHOT_BIT;
    for (Slot slot : SLOTS.get(source.getClass()).values()) {
      write(slot.source, snapshot, slot.isEmpty(read(slot.cache, snapshot)) ? snapshot : null);
    }
    if (StoredClasses.standInBeneath(source.getClass()) != null) {
      Barriers.born(snapshot);
      values.freezeNew(snapshot, name); // A collection's clone has new hidden parts.
    }
    MarkWord.set(snapshot, name);
    return snapshot;
  }

  /**
   * Returns whether the owner is a snapshot, and if so notes what it would cache. That is only
   * compared, and need not be frozen.
   */
  public static boolean notesTrial(Object owner, Object value, int number) {
    boolean isSnapshot = isSnapshot(owner, number);
    if (isSnapshot) {
      Context.current().values.lastTrial = new Trial(owner, number, value);
    }
    return isSnapshot;
  }

  private static boolean isSnapshot(Object owner, int number) {
    return sourceOf(owner, number) instanceof Object source
        && MarkWord.of(source) == MarkWord.of(owner);
  }

  /**
   * Precedes the end of a method that has returned or thrown without filling its cache. Aborts if
   * Java's might have found a value there instead.
   */
  public static void beforeLeavingEmpty(
      Object owner, int number, LongSupplier inputs, long inputsAtStart) {
    if (!isSnapshot(owner, number) && inherited(owner, number, inputs, inputsAtStart) != null) {
      throw refusal(owner);
    }
  }

  /**
   * Precedes the filling of a cache, and aborts if Java's object might hold another value already.
   * Otherwise it freezes the value, since Java's may be shared with the source and its other
   * clones.
   *
   * @param inputs gives a number that changes whenever the code uses an entity or the request
   */
  public static void beforeFilling(
      Object owner, Object value, int number, LongSupplier inputs, long inputsAtStart) {
    if (inherited(owner, number, inputs, inputsAtStart) instanceof Object inherited) {
      Context context = Context.current();
      if (inputs.getAsLong() != inputsAtStart || !isSafelyAlike(value, inherited, context)) {
        throw refusal(owner);
      }
      long source = MarkWord.of(sourceOf(owner, number)) ^ SNAPSHOT_BIT;
      freeze(owner, value, MarkWord.name(source, number), context);
    }
    // A clone that a method makes of its own object is made while the cache is surely empty.
    if (value != null
        && !MarkWord.isFrozen(MarkWord.of(value))
        && sourceOf(value, number) instanceof Object snapshot
        && MarkWord.of(snapshot) == (MarkWord.of(owner) ^ SNAPSHOT_BIT)) {
      write(SLOTS.get(value.getClass()).get(number).source, value, null);
    }
  }

  /** Whether two objects that are not copies of each other may be one object in Java. */
  public static boolean mayBeOne(Object first, Object second) {
    long mark = MarkWord.of(first);
    return MarkWord.isFrozen(mark)
        && first.getClass() == second.getClass()
        && ((mark ^ MarkWord.of(second)) & ~VARIANT_BITS) == 0;
  }

  /** What the owner may have inherited from its source, or null if its cache is surely empty. */
  private static Object inherited(
      Object owner, int number, LongSupplier inputs, long inputsAtStart) {
    Object snapshot = sourceOf(owner, number);
    if (snapshot == null || (inputs.getAsLong() != inputsAtStart && isUnchanged(owner, snapshot))) {
      return null;
    }
    Context context = Context.current();
    runTrial(snapshot, number, inputs, context);
    Trial trial = context.values.lastTrial;
    context.values.lastTrial = null;
    return trial != null
            && trial.snapshot == snapshot
            && trial.number == number
            && trial.value != null
            && !SLOTS.get(owner.getClass()).get(number).isEmpty(trial.value)
            && context.values.obstacleToSending(new Object[] {trial.value}) == null
        ? trial.value
        : null;
  }

  /**
   * A method that fails here has failed on the source each time, and so cached nothing. Whatever it
   * has done to an entity cannot be taken back, so a trial that uses one aborts the request.
   */
  private static void runTrial(Object snapshot, int number, LongSupplier inputs, Context context) {
    int depth = context.depth;
    long inputsBefore = inputs.getAsLong();
    if (context.meter.pending() != null) {
      throw context.meter.pending();
    }
    try {
      CacheFillers.of(snapshot, number).invoke(snapshot);
    } catch (VirtualMachineError fatal) {
      throw fatal;
    } catch (Throwable _) {
      context.depth = depth;
    }
    if (context.meter.pending() instanceof Unsupported refusal) {
      context.meter.withdraw(refusal);
    }
    if (context.meter.pending() != null || inputs.getAsLong() != inputsBefore) {
      throw refusal(snapshot);
    }
  }

  /** The abort that is pending already, if there is one. */
  private static Abort refusal(Object owner) {
    return Context.current()
        .meter
        .unsupported(
            "a read of a cache in a clone of a shared "
                + owner.getClass().getSimpleName()
                + ", which may still hold its source's value. Clear the cache in clone()");
  }

  /** The same method would then use inputs on the source too, where that aborts. */
  private static boolean isUnchanged(Object owner, Object snapshot) {
    Values values = Context.current().values;
    return StoredClasses.standInBeneath(owner.getClass()) == null
        && StoredClasses.fieldsOf(owner.getClass()).values().stream()
            .filter(field -> !field.isSynthetic())
            .allMatch(
                field ->
                    values.areAlike(
                        read(field, owner), read(field, snapshot), ObjectVisitor.PLAIN));
  }

  /** A borrowed part cannot be frozen here, so it might change beneath the value later. */
  private static boolean isSafelyAlike(Object value, Object inherited, Context context) {
    boolean[] mayChange = {false};
    ObjectVisitor search =
        (part, _) -> {
          long mark = MarkWord.of(part);
          mayChange[0] |= MarkWord.isInState(mark) || context.values.borrows.isBorrowed(mark);
          return true;
        };
    return context.values.areAlike(value, inherited, search) && !mayChange[0];
  }

  /**
   * Each clone's value gets names of its own. A repeated method takes no number for that, since
   * whether it is repeated depends on where the entities live.
   */
  private static void freeze(Object owner, Object value, long name, Context context) {
    if (Leaves.isLeaf(value)) {
      return;
    }
    Borrows borrows = context.values.borrows;
    long clone = MarkWord.of(owner);
    if (!MarkWord.isFrozen(clone)) {
      clone = borrows.nameOf(borrows.notes.isRefilling() ? -1 : borrows.reserve(1));
    }
    context.values.freezeNew(value, name, MarkWord.name(clone, name) & VARIANT_BITS);
  }

  private static Object sourceOf(Object owner, int number) {
    return SLOTS.get(owner.getClass()).get(number) instanceof Slot slot
        ? read(slot.source, owner)
        : null;
  }

  private static Object read(Field field, Object owner) {
    return StoredClasses.read(field, owner);
  }

  /** It needs no barrier, since the object is new. */
  private static void write(Field field, Object owner, Object value) {
    try {
      field.setAccessible(true);
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
