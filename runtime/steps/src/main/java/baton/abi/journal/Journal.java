package baton.abi.journal;

import baton.Abort;
import baton.Entity;
import baton.abi.Cell;
import baton.abi.meter.Meter;
import baton.steps.Undo;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The undo log: the old value of everything that was overwritten, in order. An entry is a target
 * and three values, kept in parallel arrays so that recording one allocates nothing.
 *
 * <p>Objects that were made in the current <em>epoch</em> need no entries, since undoing the write
 * that made them reachable disposes of them. A new epoch begins with each visit and each undo.
 *
 * <p>A loop may write one field a million times. So once a visit has made many entries, the next
 * object that it writes is saved whole, and needs no more. That bounds a visit's entries by the
 * memory that it changed.
 */
public final class Journal implements Undo {
  /** The number of entries in a visit above which objects are saved whole. */
  static final int MANY_ENTRIES = 64;

  /** Where a collection's count for {@link #shouldSaveWhole} stops, so that it cannot overflow. */
  public static final int MOST_COUNTED_ENTRIES = 1 << 30;

  private static final int INITIAL_CAPACITY = 1024;
  private static final int LARGEST_IDLE_CAPACITY = 1 << 20;
  private static final int THAW = -1;
  private static final int CREATION = -2;
  private static final long EPOCH_STEP = MarkWord.FLAGS + 1;

  /**
   * Counts the journals that were made, to start each at an epoch far from the others'. An object
   * that was made under one journal must never look new to another.
   */
  private static final AtomicLong JOURNALS = new AtomicLong();

  final ArrayWrites arrays = new ArrayWrites(this);
  final AddedValues additions = new AddedValues(this);
  final RemovedValues removals = new RemovedValues(this);
  UncertainMarks uncertainMarks = new UncertainMarks();
  long epoch;

  private final Meter meter;
  private Object[] targets = new Object[INITIAL_CAPACITY];
  private int[] slots = new int[INITIAL_CAPACITY];
  private long[] numbers = new long[INITIAL_CAPACITY];
  private Object[] references = new Object[INITIAL_CAPACITY];

  /**
   * The entries that change only the representation of a collection, such as the size of its table,
   * and not its contents. A read-only workflow may cause those.
   */
  private final BitSet invisible = new BitSet();

  private boolean isFillingCache;
  private boolean recordsEveryAssignment;
  private int size;
  private int epochStart;
  private int markAfterLastFill;
  private long clearCount;

  public Journal(Meter meter) {
    this(meter, (JOURNALS.incrementAndGet() % (1 << 20) + 1) << 42);
  }

  private Journal(Meter meter, long epoch) {
    this.meter = meter;
    this.epoch = epoch;
  }

  /** A journal for code that runs outside any visit. It records nothing about new objects. */
  public static Journal detached() {
    return new Journal(new Meter(), 0);
  }

  /** From now on, writes to any object that exists already need entries. */
  public void beginEpoch() {
    epoch += EPOCH_STEP;
    epochStart = size;
    isFillingCache = false;
    recordsEveryAssignment = false;
    arrays.beginEpoch();
  }

  /**
   * For the rest of this epoch, assigning a reference makes an entry even if it is the old one.
   * Whether two equal strings are one object depends on placement, so only then may an entry decide
   * an outcome.
   */
  public void recordEveryAssignment() {
    recordsEveryAssignment = true;
  }

  /** Whether replacing one reference by the other needs an entry. */
  public boolean isChange(Object old, Object next) {
    return old != next || recordsEveryAssignment;
  }

  /** The mark for an object that is made now. */
  public long epoch() {
    return epoch;
  }

  public AddedValues additions() {
    return additions;
  }

  public RemovedValues removals() {
    return removals;
  }

  public UncertainMarks uncertainMarks() {
    return uncertainMarks;
  }

  /** Makes those the running transaction's. */
  public void use(UncertainMarks marks) {
    uncertainMarks = marks;
  }

  public ArrayWrites arrays() {
    return arrays;
  }

  /**
   * How often {@link #clear} has been called. When this changes, every earlier transaction has
   * ended.
   */
  public long clearCount() {
    return clearCount;
  }

  /** Puts a new entity in its empty cell. */
  public <E extends Entity & Tracked> void create(Cell cell, E entity) {
    record(cell, CREATION, 0, null);
    cell.entity = entity;
    entity.batonMark(epoch | MarkWord.SAVED | MarkWord.IN_STATE);
  }

  /** Empties the cell. The position is that of the transaction's facts. */
  public void delete(Cell cell, long position) {
    Entity deleted = cell.entity;
    record((Restorable) (_, _, _) -> cell.undelete(deleted), 0, 0, null);
    cell.delete(position);
  }

  /**
   * Journals a freeze that is to outlast the visit. If the entry is undone, the object thaws and
   * gets the given mark.
   */
  public void keepFrozen(Object value, long thawedMark) {
    record(value, THAW, thawedMark, null);
  }

  /**
   * Makes every write to the object abort, and gives it the frozen mark that its copies share. It
   * journals nothing, so if the object is part of an entity's state, the caller must either thaw it
   * or call {@link #keepFrozen} before the visit ends.
   */
  public void freeze(Object value, long name) {
    arrays.forgetNewborn(value);
    arrays.forgetSaved(value);
    MarkWord.set(value, name);
  }

  /**
   * The write barrier of a collection that has this mark. Aborts if it is frozen. Otherwise returns
   * whether it was made before this epoch, in which case the change needs an entry.
   */
  public boolean isOld(long mark, Object collection) {
    if (MarkWord.isFrozen(mark)) {
      throw frozen(collection);
    }
    return (mark & ~MarkWord.IN_STATE) != epoch;
  }

  /**
   * Whether a collection should now copy all its elements once, instead of making an entry for each
   * change. That is so when its entries in this visit already outnumber its elements.
   */
  public boolean shouldSaveWhole(int elements, int entriesSinceSaved) {
    return Math.min(entriesSinceSaved, size - epochStart) > MANY_ENTRIES + elements;
  }

  /** The target is an array or a {@link Restorable}, and the slot is not negative. */
  public void record(Object target, int slot, long number, Object reference) {
    if (size == targets.length) {
      resize(Math.multiplyExact(size, 2));
    }
    targets[size] = target;
    slots[size] = slot;
    numbers[size] = number;
    references[size] = reference;
    size++;
  }

  /**
   * Records the old value of a field, for an object that is neither frozen nor of this epoch. In a
   * visit with many entries it saves all the object's fields instead.
   */
  public void recordField(Tracked object, long mark, int slot, long number, Object reference) {
    if (isFillingCache) {
      record(object, slot, number, reference);
      markInvisible(size - 1);
      markAfterLastFill = size;
    } else if (size - epochStart < MANY_ENTRIES) {
      record(object, slot, number, reference);
    } else {
      object.saveFields(this);
      object.batonMark(epoch | MarkWord.SAVED | (mark & MarkWord.IN_STATE));
    }
  }

  /** While this is set, a write to a field is {@linkplain #markInvisible invisible}. */
  public void setFillingCache(boolean isFilling) {
    isFillingCache = isFilling;
  }

  /** Says that the entries since that mark change nothing that an application can see. */
  public void markInvisible(int fromMark) {
    invisible.set(fromMark, size);
  }

  /** By identity, the objects, arrays and cells that have been written since that mark. */
  public Set<Object> targetsSince(int fromMark) {
    Set<Object> written = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int entry = fromMark; entry < size; entry++) {
      if (!invisible.get(entry)) {
        written.add(targets[entry] instanceof ObjectPart part ? part.batonWhole() : targets[entry]);
      }
    }
    return written;
  }

  /** Whether an entry since that mark is visible, or fills a cache. */
  public boolean hasWritesSince(int fromMark) {
    return invisible.nextClearBit(fromMark) < size || markAfterLastFill > fromMark;
  }

  public long numberAt(int entry) {
    return numbers[entry];
  }

  public Object referenceAt(int entry) {
    return references[entry];
  }

  boolean isBusy() {
    return size - epochStart > MANY_ENTRIES;
  }

  /** Aborts the transaction for a write to a frozen object, and returns what to throw. */
  public Abort frozen(Object target) {
    return frozenInstanceOf(target.getClass());
  }

  public Abort frozenInstanceOf(Class<?> type) {
    return meter.unsupported(
        "a change to a shared "
            + type.getSimpleName()
            + ": it is a constant, or has passed between entities while the sender still held it,"
            + " in this request or in one where the receiver stored it."
            + " Pass a copy, or change a copy");
  }

  @Override
  public int savepoint() {
    return size;
  }

  @Override
  public void revert(int fromMark, int toMark) {
    for (int entry = toMark - 1; entry >= fromMark; entry--) {
      Object target = targets[entry];
      int slot = slots[entry];
      if (slot == THAW) {
        MarkWord.thaw(target, numbers[entry]);
      } else if (slot == CREATION) {
        ((Cell) target).entity = null;
      } else if (target instanceof Restorable restorable) {
        restorable.batonRestore(slot, numbers[entry], references[entry]);
      } else {
        ArrayWrites.restore(target, slot, numbers[entry], references[entry]);
      }
    }
    beginEpoch();
  }

  @Override
  public void clear() {
    forget();
    markAfterLastFill = 0;
    clearCount++;
    invisible.clear();
    removals.clear();
    if (targets.length > LARGEST_IDLE_CAPACITY) {
      resize(LARGEST_IDLE_CAPACITY);
    }
    beginEpoch();
  }

  /** Drops the entries and nothing else, for a journal that only collects them. */
  public void forget() {
    for (int entry = 0; entry < size; entry++) {
      targets[entry] = null;
      references[entry] = null;
    }
    size = 0;
  }

  private void resize(int capacity) {
    targets = Arrays.copyOf(targets, capacity);
    slots = Arrays.copyOf(slots, capacity);
    numbers = Arrays.copyOf(numbers, capacity);
    references = Arrays.copyOf(references, capacity);
  }
}
