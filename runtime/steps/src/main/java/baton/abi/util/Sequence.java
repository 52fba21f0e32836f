package baton.abi.util;

import baton.abi.charges.JdkLoops;
import baton.abi.codec.Sizes;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.digest.Container;
import baton.abi.journal.AddedValues;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.values.Barriers;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.NoSuchElementException;
import java.util.Spliterator;

/**
 * A journalled circular gap buffer, so an edit is quick at either end. An iterator takes the spare
 * room along, so that its edits are quick too. Other edits leave that room between the ends: moving
 * it means clearing it, and costs every later search a branch that cannot be predicted.
 *
 * <p>Where the gap is differs between workers, so an edit is charged by its distance from the
 * nearer end. Any series of edits moves at most twice what it is charged for.
 *
 * <p>Each change records its inverse, along with the count of changes, so that an iterator parked
 * by an earlier transaction survives a rewind.
 */
public class Sequence<E> extends TrackedList<E> implements Container {
  private static final Object[] NO_SLOTS = {};

  /** Copying these is quicker than storing each null, which passes a barrier of the collector. */
  private static final Object[] NULLS = new Object[1024];

  /** Slots below this are the fields of an application's subclass. */
  private static final int PUT = 1 << 20;

  private static final int INSERT = PUT + 1;
  private static final int DELETE = PUT + 2;
  private static final int SPLICE = PUT + 3;
  private static final int WHOLE = PUT + 4;

  private record Splice(Object[] removed, int addedCount) {}

  private Object[] slots = NO_SLOTS;
  private int head;

  /** The index of the first element after the spare room. */
  private int gap;

  private int count;
  private int changes;
  private long savedEpoch;
  private int entriesSinceSaved;

  Sequence() {}

  final void initialise(Object[] elements) {
    slots = Arrays.copyOf(elements, elements.length, Object[].class);
    head = 0;
    count = elements.length;
    gap = count;
  }

  /** What {@code clone} gives: the same class and fields, and elements of its own. */
  final Object copy() {
    try {
      Sequence<?> copy = (Sequence<?>) super.clone();
      copy.mark = Barriers.newMark();
      copy.initialise(snapshot());
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  int count() {
    Barriers.beforeReading(mark);
    return count;
  }

  @Override
  @SuppressWarnings("unchecked")
  E at(int index) {
    Barriers.beforeReading(mark);
    return (E) slots[slotOf(index)];
  }

  @Override
  int changes() {
    Barriers.beforeReading(mark);
    return changes;
  }

  @Override
  Object[] snapshot() {
    Barriers.beforeReading(mark);
    Object[] elements = new Object[count];
    copyOut(head, elements, 0, gap);
    copyOut(head + gap + spare(), elements, gap, count - gap);
    return elements;
  }

  @Override
  void put(int index, E element) {
    requireWithin(index, index + 1);
    Journal journal = Barriers.journal();
    if (needsEntry(journal, 1) && journal.isChange(at(index), element)) {
      record(journal, PUT, index, at(index));
    }
    removing(journal, index, index + 1);
    slots[slotOf(index)] = element;
    added(journal, element);
  }

  @Override
  void insert(int index, E element) {
    JdkLoops.moved(Math.min(index, count - index));
    insert(index, element, false);
  }

  @Override
  void insertNearLastEdit(int index, E element) {
    insert(index, element, true);
  }

  private void insert(int index, E element, boolean movesGap) {
    requireWithin(index, index);
    Journal journal = Barriers.journal();
    if (needsEntry(journal, 1)) {
      record(journal, INSERT, index, null);
    }
    if (movesGap) {
      open(index, 1);
    } else {
      openByShifting(index);
    }
    slots[slotOf(index)] = element;
    changes++;
    added(journal, element);
  }

  @Override
  void delete(int index) {
    JdkLoops.moved(Math.min(index, count - index));
    delete(index, false);
  }

  @Override
  void deleteNearLastEdit(int index) {
    delete(index, true);
  }

  private void delete(int index, boolean movesGap) {
    requireWithin(index, index + 1);
    Journal journal = Barriers.journal();
    if (needsEntry(journal, 1)) {
      record(journal, DELETE, index, at(index));
    }
    removing(journal, index, index + 1);
    if (movesGap) {
      close(index, 1);
    } else {
      closeByShifting(index);
    }
    changes++;
  }

  @Override
  void splice(int from, int to, Object[] elements) {
    requireWithin(from, to);
    Journal journal = Barriers.journal();
    if (from == to && elements.length == 0 && MarkWord.isFrozen(mark)) {
      return;
    }
    JdkLoops.moved(Math.min(from, count - to));
    if (needsEntry(journal, 1 + to - from)) {
      Object[] removed = new Object[to - from];
      Arrays.setAll(removed, i -> slots[slotOf(from + i)]);
      record(journal, SPLICE, from, new Splice(removed, elements.length));
    }
    removing(journal, from, to);
    replace(from, to - from, elements);
    changes++;
    for (Object element : elements) {
      added(journal, element);
    }
  }

  /**
   * Callers have checked their indices, but a comparator or an {@code equals} may have changed the
   * sequence since. A write beyond the end would wrap round to a slot that has no journal entry.
   */
  private void requireWithin(int from, int to) {
    if (from < 0 || to > count) {
      throw new ConcurrentModificationException();
    }
  }

  void noteAdded(AddedValues additions, Object element) {
    additions.add(this, element);
  }

  private void removing(Journal journal, int from, int to) {
    for (int index = from; index < to && MarkWord.isInState(mark); index++) {
      journal.removals().add(slots[slotOf(index)]);
      journal.removals().noteTaken(slots[slotOf(index)], this);
    }
  }

  private void added(Journal journal, Object element) {
    if (MarkWord.isInState(mark)) {
      noteAdded(journal.additions(), element);
    }
  }

  private boolean needsEntry(Journal journal, int weight) {
    if (!Barriers.isOldOnceRevoked(journal, this, mark) || savedEpoch == journal.epoch()) {
      return false;
    }
    entriesSinceSaved = Math.min(entriesSinceSaved + weight, Journal.MOST_COUNTED_ENTRIES);
    if (!journal.shouldSaveWhole(count, entriesSinceSaved)) {
      return true;
    }
    record(journal, WHOLE, 0, snapshot());
    savedEpoch = journal.epoch();
    entriesSinceSaved = 0;
    return false;
  }

  private void record(Journal journal, int operation, int index, Object reference) {
    journal.record(this, operation, (long) changes << Integer.SIZE | index, reference);
  }

  @Override
  public void batonRestore(int operation, long number, Object reference) {
    int index = (int) number;
    changes = (int) (number >> Integer.SIZE);
    switch (operation) {
      case PUT -> slots[slotOf(index)] = reference;
      case INSERT -> close(index, 1);
      case DELETE -> replace(index, 0, new Object[] {reference});
      case SPLICE -> replace(index, ((Splice) reference).addedCount, ((Splice) reference).removed);
      case WHOLE -> initialise((Object[]) reference);
      default -> super.batonRestore(operation, number, reference);
    }
  }

  @Override
  public final Container batonElements() {
    Class<?> type = getClass();
    boolean isOnlyElements =
        type == ArrayList.class
            || type == LinkedList.class
            || type == Vector.class
            || type == Stack.class;
    return isOnlyElements ? this : null;
  }

  @Override
  public final void batonList(Contents contents) {
    for (int i = 0; i < count; i++) {
      contents.element(i, slots[slotOf(i)]);
    }
  }

  private void replace(int index, int removedCount, Object[] elements) {
    close(index, removedCount);
    open(index, elements.length);
    for (int i = 0; i < elements.length; i++) {
      slots[slotOf(index + i)] = elements[i];
    }
  }

  private int spare() {
    return slots.length - count;
  }

  private int slotOf(int index) {
    return wrap(head + index + (index < gap ? 0 : spare()));
  }

  private int wrap(int slot) {
    return slot < slots.length ? slot : slot - slots.length;
  }

  /** Makes that many empty elements. */
  private void open(int index, int width) {
    moveGap(index);
    if (spare() < width) {
      Object[] larger = new Object[Math.max(count + width + count / 2 + 2, 8)];
      copyOut(head, larger, 0, gap);
      copyOut(head + gap + spare(), larger, larger.length - (count - gap), count - gap);
      slots = larger;
      head = 0;
    }
    gap += width;
    count += width;
  }

  private void close(int index, int width) {
    moveGap(gap > index ? index + width : index);
    for (int i = index; i < index + width; i++) {
      slots[slotOf(i)] = null;
    }
    gap = index;
    count -= width;
  }

  /** Moves the shorter side by one place, and leaves the spare room after the last element. */
  private void openByShifting(int index) {
    open(count, 1);
    int after = count - 1 - index;
    if (index < after) {
      head = wrap(head + slots.length - 1);
      copyDown(head, index, 1);
    } else {
      copyUp(head + index, after, 1);
    }
  }

  private void closeByShifting(int index) {
    moveGap(count);
    int after = count - 1 - index;
    if (index < after) {
      copyUp(head, index, 1);
      slots[head] = null;
      head = wrap(head + 1);
    } else {
      copyDown(head + index, after, 1);
      slots[wrap(head + count - 1)] = null;
    }
    gap = --count;
  }

  /** Goes past the ends if that way is shorter. */
  private void moveGap(int to) {
    if (to == gap) {
      return;
    } else if (2L * Math.abs(to - gap) > count) {
      boolean goesUp = to < gap;
      slideGap(goesUp ? count : 0);
      head = wrap(head + (goesUp ? count : spare()));
      gap = goesUp ? 0 : count;
    }
    slideGap(to);
  }

  private void slideGap(int to) {
    int spare = spare();
    int vacated = Math.min(spare, Math.abs(to - gap));
    int firstVacated = head + to + (to < gap ? 0 : spare - vacated);
    if (spare > 0 && to < gap) {
      copyUp(head + to, gap - to, spare);
    } else if (spare > 0) {
      copyDown(head + gap, to - gap, spare);
    }
    gap = to;
    for (int cleared = 0; cleared < vacated; ) {
      int start = wrap(firstVacated + cleared);
      int length = Math.min(Math.min(vacated - cleared, slots.length - start), NULLS.length);
      System.arraycopy(NULLS, 0, slots, start, length);
      cleared += length;
    }
  }

  /** Copies that many slots from {@code source} on to the slots {@code distance} higher. */
  private void copyUp(int source, int length, int distance) {
    for (int left = length; left > 0; ) {
      int sourceEnd = wrap(source + left - 1) + 1;
      int targetEnd = wrap(source + left - 1 + distance) + 1;
      int run = Math.min(left, Math.min(sourceEnd, targetEnd));
      System.arraycopy(slots, sourceEnd - run, slots, targetEnd - run, run);
      left -= run;
    }
  }

  /** Fills that many slots from {@code target} on from the slots {@code distance} higher. */
  private void copyDown(int target, int length, int distance) {
    for (int done = 0; done < length; ) {
      int from = wrap(target + done + distance);
      int to = wrap(target + done);
      int run = Math.min(length - done, slots.length - Math.max(from, to));
      System.arraycopy(slots, from, slots, to, run);
      done += run;
    }
  }

  private void copyOut(int slot, Object[] target, int at, int length) {
    if (length > 0) {
      int start = wrap(slot);
      int unwrapped = Math.min(length, slots.length - start);
      System.arraycopy(slots, start, target, at, unwrapped);
      System.arraycopy(slots, 0, target, at + unwrapped, length - unwrapped);
    }
  }

  @Override
  public E getFirst() {
    return at(existing(0));
  }

  @Override
  public E getLast() {
    return at(existing(count() - 1));
  }

  @Override
  public E removeFirst() {
    return take(existing(0));
  }

  @Override
  public E removeLast() {
    return take(existing(count() - 1));
  }

  private int existing(int index) {
    if (count() == 0) {
      throw new NoSuchElementException();
    }
    return index;
  }

  @Override
  public Spliterator<E> spliterator() {
    return new SequenceSpliterator<>(this);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.countHeap(Sizes.HEAP_BYTES_FOR_A_SEQUENCE);
    out.uncounted().writeUnsigned(count());
    for (int i = 0; i < count; i++) {
      out.writeValue(slots[slotOf(i)]);
    }
  }

  @Override
  public void readContents(ValueReader in) {
    in.countHeap(Sizes.HEAP_BYTES_FOR_A_SEQUENCE);
    slots = new Object[in.uncounted().readCount()];
    head = 0;
    count = slots.length;
    gap = count;
    for (int i = 0; i < count; i++) {
      slots[i] = in.readValue();
    }
  }
}
