package baton.abi.values;

import baton.Abort;
import baton.Unsupported;
import baton.abi.FillsCache;
import baton.abi.codec.ObjectVisitor;
import baton.abi.codec.StoredClasses;
import baton.abi.journal.Aliases;
import baton.abi.journal.Journal;
import baton.abi.journal.Leaves;
import baton.abi.journal.MarkWord;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Deals with the caches in the clone of an object that is frozen for good. Such an object stores no
 * result, so nothing says whether Java's clone would have inherited one. The clone's cache is then
 * <em>unknown</em>: it is empty, or it holds what the source computes.
 *
 * <p>A cloneable class has a hidden field beside each cache. While the cache is unknown, that holds
 * a frozen snapshot of the source, and any assignment to the cache clears it. A read of an unknown
 * cache runs the method on both objects. If the results are alike, either is Java's answer, and
 * otherwise the request aborts. So it does if the method writes anything else, since Java may not
 * run it at all.
 */
public final class CloneSources {
  /** Ends the name of the hidden field, which begins with that of its cache. */
  public static final String SUFFIX = "-cloneSource";

  /** The compiler adds this to the topmost of the application's classes that need it. */
  public interface Copyable {
    /** A clone that none of the application's code has touched. */
    Object batonBareClone();
  }

  /** The one bit in which a snapshot's name differs from its source's. */
  private static final long SNAPSHOT_BIT = 1L << 39;

  /** What a snapshot would have cached. */
  record Trial(Object snapshot, int number, Object value) {}

  /**
   * A method that is running on an unknown cache. All that it writes is journalled after the mark.
   *
   * @param isInner whether the outer method has called it, so that Java may never make this read
   */
  record Watch(Object owner, int number, long inputs, int mark, boolean isInner, Watch outer) {}

  /** An object in a value. A hidden one is known only to its collection or its view. */
  private record Part(Object object, boolean isHidden) {}

  private record Slot(Field cache, Field source) {
    boolean isEmpty(Object cached) {
      return cache.getType().isPrimitive() ? ((Number) cached).doubleValue() == 0 : cached == null;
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
   * Begins a cache's method. If the cache is unknown, a new epoch makes each write to an existing
   * object show in the journal. An inner method shares the outer's epoch, or else the objects that
   * the outer is still building would count as existing.
   */
  public static void beforeComputing(Object owner, int number, long inputs) {
    if (sourceOf(owner, number) == null || isSnapshot(owner, number)) {
      return;
    }
    Values values = Context.current().values;
    Journal journal = Context.current().journal;
    Watch outer = values.watch;
    boolean isInner =
        outer != null
            && outer.inputs == inputs
            && !journal.hasWritesSince(outer.mark)
            && (MarkWord.of(owner) & ~MarkWord.FLAGS) != journal.epoch();
    if (!isInner) {
      journal.beginEpoch();
      journal.recordEveryAssignment();
    }
    values.watch = new Watch(owner, number, inputs, journal.savepoint(), isInner, outer);
  }

  /** Null if the method has written something, or has outlasted its visit. */
  private static Watch quietWatchOf(Object owner, int number) {
    Watch watch = watchOf(owner, number);
    return watch == null || Context.current().journal.hasWritesSince(watch.mark) ? null : watch;
  }

  private static Watch watchOf(Object owner, int number) {
    Watch watch = Context.current().values.watch;
    while (watch != null && (watch.owner != owner || watch.number != number)) {
      watch = watch.outer;
    }
    return watch;
  }

  private static void endWatch(Object owner, int number) {
    if (watchOf(owner, number) instanceof Watch watch) {
      Context.current().values.watch = watch.outer;
    }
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
    endWatch(owner, number);
  }

  /**
   * Precedes the filling of a cache, and aborts if Java's object might hold another value already.
   * Otherwise it freezes the value, since Java's may be shared with the source and its other
   * clones.
   *
   * @param inputs gives a number that changes whenever the code uses an entity or the request
   * @return false if the cache must stay unknown, because the method of another unknown cache reads
   *     it. Java fills it only if it runs that method.
   */
  public static boolean beforeFilling(
      Object owner, Object value, int number, LongSupplier inputs, long inputsAtStart) {
    Watch watch = quietWatchOf(owner, number);
    boolean stores = true;
    if (inherited(owner, number, inputs, inputsAtStart) instanceof Object inherited) {
      Context context = Context.current();
      if (watch == null
          || inputs.getAsLong() != inputsAtStart
          || context.values.reachesUntracked(owner)
          || !isSafelyAlike(value, inherited, context)) {
        throw refusal(owner);
      }
      long source = MarkWord.of(sourceOf(owner, number)) ^ SNAPSHOT_BIT;
      freeze(owner, value, MarkWord.name(source, number), context);
      stores = !watch.isInner;
    }
    endWatch(owner, number);
    // A clone that a method makes of its own object is made while the cache is surely empty.
    if (value != null
        && !MarkWord.isFrozen(MarkWord.of(value))
        && sourceOf(value, number) instanceof Object snapshot
        && MarkWord.of(snapshot) == (MarkWord.of(owner) ^ SNAPSHOT_BIT)) {
      write(SLOTS.get(value.getClass()).get(number).source, value, null);
    }
    return stores;
  }

  /** Whether two objects that are not copies of each other may be one object in Java. */
  public static boolean mayBeOne(Object first, Object second) {
    long mark = MarkWord.of(first);
    return MarkWord.isFrozen(mark)
        && first.getClass() == second.getClass()
        && Aliases.of(first, mark) == Aliases.of(second, MarkWord.of(second));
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
                        read(field, owner),
                        ObjectVisitor.PLAIN,
                        read(field, snapshot),
                        ObjectVisitor.PLAIN));
  }

  private static boolean isSafelyAlike(Object value, Object inherited, Context context) {
    List<Part> parts = new ArrayList<>();
    List<Object> inheritedParts = new ArrayList<>();
    return context.values.areAlike(
            value,
            (part, holder) -> parts.add(new Part(part, holder != null || endsInView(parts, part))),
            inherited,
            (part, _) -> inheritedParts.add(part))
        && IntStream.range(0, parts.size())
            .allMatch(i -> mayStandFor(parts.get(i), inheritedParts.get(i), context));
  }

  private static boolean endsInView(List<Part> parts, Object backing) {
    return !parts.isEmpty()
        && parts.getLast().object instanceof Backed view
        && view.batonBacking() == backing;
  }

  /**
   * An object that existed before the method ran must be the same in both results, since {@code ==}
   * can tell it from one that is alike. A borrowed part cannot be frozen here, so it might change
   * beneath the value later.
   */
  private static boolean mayStandFor(Part part, Object inherited, Context context) {
    long mark = MarkWord.of(part.object);
    if (MarkWord.isInState(mark) || context.values.borrows.isBorrowed(mark)) {
      return false;
    } else if (part.isHidden) {
      return true;
    } else if (MarkWord.isFrozen(MarkWord.of(inherited))) {
      return mayBeOne(part.object, inherited);
    }
    return !MarkWord.isFrozen(mark) || Aliases.of(part.object, mark) != mark;
  }

  /**
   * Each clone's value gets names of its own, and its source's as aliases. A repeated method takes
   * no number for that, since whether it is repeated depends on where the entities live.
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
    context.values.freezeNew(value, MarkWord.name(clone, name), name);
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
