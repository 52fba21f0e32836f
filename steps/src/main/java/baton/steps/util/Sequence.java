package baton.steps.util;

import baton.steps.codec.ValueReader;
import baton.steps.codec.ValueWriter;
import baton.steps.journal.Additions;
import baton.steps.journal.Barriers;
import baton.steps.journal.Journal;
import baton.steps.journal.Marks;
import java.util.Arrays;
import java.util.NoSuchElementException;
import java.util.Spliterator;

/**
 * A journalled array with room at both ends. Each change records its inverse, along with the count
 * of changes, so that an iterator parked by an earlier transaction survives a rewind.
 */
public class Sequence<E> extends TrackedList<E> {
  private static final Object[] NO_SLOTS = {};

  /** Slots below this are the fields of an application's subclass. */
  private static final int PUT = 1 << 20;

  private static final int INSERT = PUT + 1;
  private static final int DELETE = PUT + 2;
  private static final int SPLICE = PUT + 3;
  private static final int WHOLE = PUT + 4;

  private record Splice(Object[] removed, int addedCount) {}

  private Object[] slots = NO_SLOTS;
  private int head;
  private int count;
  private int changes;
  private long savedEpoch;
  private int entriesSinceSaved;

  Sequence() {}

  final void initialise(Object[] elements) {
    slots = Arrays.copyOf(elements, elements.length, Object[].class);
    head = 0;
    count = elements.length;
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
    return (E) slots[head + index];
  }

  @Override
  int changes() {
    Barriers.beforeReading(mark);
    return changes;
  }

  @Override
  Object[] snapshot() {
    Barriers.beforeReading(mark);
    Object[] elements = new Object[count]; // Arrays.copyOfRange may make its array by reflection.
    System.arraycopy(slots, head, elements, 0, count);
    return elements;
  }

  @Override
  void put(int index, E element) {
    Journal journal = Journal.current();
    if (needsEntry(journal, 1) && at(index) != element) {
      record(journal, PUT, index, at(index));
    }
    removing(journal, index, index + 1);
    slots[head + index] = element;
    added(journal, element);
  }

  @Override
  void insert(int index, E element) {
    Journal journal = Journal.current();
    if (needsEntry(journal, 1)) {
      record(journal, INSERT, index, null);
    }
    open(index, 1);
    slots[head + index] = element;
    changes++;
    added(journal, element);
  }

  @Override
  void delete(int index) {
    Journal journal = Journal.current();
    if (needsEntry(journal, 1)) {
      record(journal, DELETE, index, at(index));
    }
    removing(journal, index, index + 1);
    close(index, 1);
    changes++;
  }

  @Override
  void splice(int from, int to, Object[] elements) {
    Journal journal = Journal.current();
    if (from == to && elements.length == 0 && Marks.isFrozen(mark)) {
      return;
    }
    if (needsEntry(journal, 1 + to - from)) {
      Object[] removed = Arrays.copyOfRange(slots, head + from, head + to);
      record(journal, SPLICE, from, new Splice(removed, elements.length));
    }
    removing(journal, from, to);
    replace(from, to - from, elements);
    changes++;
    for (Object element : elements) {
      added(journal, element);
    }
  }

  void noteAdded(Additions additions, Object element) {
    additions.add(element);
  }

  private void removing(Journal journal, int from, int to) {
    for (int index = from; index < to && Marks.isKept(mark); index++) {
      journal.removals().add(slots[head + index]);
    }
  }

  private void added(Journal journal, Object element) {
    if (Marks.isKept(mark)) {
      noteAdded(journal.additions(), element);
    }
  }

  private boolean needsEntry(Journal journal, int weight) {
    if (!journal.isOldOnceTakenBack(this, mark) || savedEpoch == journal.epoch()) {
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
      case PUT -> slots[head + index] = reference;
      case INSERT -> close(index, 1);
      case DELETE -> replace(index, 0, new Object[] {reference});
      case SPLICE -> replace(index, ((Splice) reference).addedCount, ((Splice) reference).removed);
      case WHOLE -> initialise((Object[]) reference);
      default -> super.batonRestore(operation, number, reference);
    }
  }

  private void replace(int index, int removedCount, Object[] elements) {
    close(index, removedCount);
    open(index, elements.length);
    System.arraycopy(elements, 0, slots, head + index, elements.length);
  }

  /** Makes a gap by moving the shorter side. */
  private void open(int index, int width) {
    boolean atFront = index < count - index;
    if (atFront ? head < width : head + count + width > slots.length) {
      Object[] larger = new Object[Math.max(count + width + count / 2 + 2, 8)];
      int newHead = atFront ? (larger.length - count + width) / 2 : 0;
      System.arraycopy(slots, head, larger, newHead, count);
      slots = larger;
      head = newHead;
    }
    if (atFront) {
      System.arraycopy(slots, head, slots, head - width, index);
      head -= width;
    } else if (index < count) {
      System.arraycopy(slots, head + index, slots, head + index + width, count - index);
    }
    count += width;
  }

  private void close(int index, int width) {
    int after = count - index - width;
    if (index < after) {
      System.arraycopy(slots, head, slots, head + width, index);
      Arrays.fill(slots, head, head + width, null);
      head += width;
    } else {
      System.arraycopy(slots, head + index + width, slots, head + index, after);
      Arrays.fill(slots, head + count - width, head + count, null);
    }
    count -= width;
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
    return new Scan<>(this);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.uncounted().writeUnsigned(count());
    for (int i = 0; i < count; i++) {
      out.writeValue(slots[head + i]);
    }
  }

  @Override
  public void readContents(ValueReader in) {
    slots = new Object[in.uncounted().readCount()];
    head = 0;
    count = slots.length;
    for (int i = 0; i < count; i++) {
      slots[i] = in.readValue();
    }
  }
}
