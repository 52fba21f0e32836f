package baton.steps.util;

import baton.steps.codec.ValueReader;
import baton.steps.codec.ValueWriter;
import baton.steps.journal.Journal;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Objects;

/** Part of a list, a list backwards, or a list that cannot be changed through this view. */
public final class ListView<E> extends TrackedList<E> {
  private static final int WHOLE = -1;

  private List<E> backing;
  private int offset;
  private int length = WHOLE;
  private boolean backwards;
  private boolean readOnly;

  /** For a range, the backing list's changes when the view last agreed with it. */
  private int expectedChanges;

  ListView() {}

  private ListView(List<E> backing) {
    this.backing = Objects.requireNonNull(backing);
  }

  public static <E> List<E> readOnly(List<E> list) {
    if (list instanceof ListView<E> view && view.readOnly) {
      return list;
    }
    ListView<E> view = new ListView<>(list);
    view.readOnly = true;
    return view;
  }

  public static <E> List<E> reversed(List<E> list) {
    if (list instanceof ListView<E> view && view.backwards) {
      return view.backing;
    }
    ListView<E> view = new ListView<>(list);
    view.backwards = true;
    return view;
  }

  static <E> List<E> range(TrackedList<E> list, int from, int to) {
    if (list.isReversedView()) {
      Objects.checkFromToIndex(from, to, list.size());
    } else if (from < 0 || to > list.size()) {
      throw new IndexOutOfBoundsException(from < 0 ? "fromIndex = " + from : "toIndex = " + to);
    } else if (from > to) {
      throw new IllegalArgumentException("fromIndex(" + from + ") > toIndex(" + to + ")");
    }
    ListView<E> view = new ListView<>(list);
    view.offset = from;
    view.length = to - from;
    view.expectedChanges = list.changes();
    return view;
  }

  @Override
  int count() {
    if (length == WHOLE) {
      return backing.size();
    } else if (expectedChanges != changes()) {
      throw new ConcurrentModificationException();
    }
    return length;
  }

  @Override
  int changes() {
    return backing instanceof TrackedList<E> list ? list.changes() : 0;
  }

  @Override
  boolean isReversedView() {
    return backwards || (backing instanceof TrackedList<E> list && list.isReversedView());
  }

  @Override
  void requireWritable() {
    if (readOnly) {
      throw new UnsupportedOperationException();
    } else if (backing instanceof TrackedList<E> list) {
      list.requireWritable();
    }
  }

  @Override
  E at(int index) {
    return backing.get(backwards ? count() - 1 - index : offset + index);
  }

  @Override
  void put(int index, E element) {
    backing.set(backwards ? count() - 1 - index : offset + index, element);
  }

  @Override
  void insert(int index, E element) {
    backing.add(backwards ? count() - index : offset + index, element);
    resized(1);
  }

  @Override
  void delete(int index) {
    backing.remove(backwards ? count() - 1 - index : offset + index);
    resized(-1);
  }

  @Override
  void splice(int from, int to, Object[] elements) {
    if (length != WHOLE && backing instanceof TrackedList<E> list) {
      list.splice(offset + from, offset + to, elements);
      resized(elements.length - (to - from));
    } else {
      super.splice(from, to, elements);
    }
  }

  private void resized(int growth) {
    if (length != WHOLE) {
      Journal journal = Journal.current();
      if (journal.isOld(mark, this)) {
        journal.record(this, length, expectedChanges, null);
      }
      length += growth;
      expectedChanges = changes();
    }
  }

  @Override
  public void batonRestore(int oldLength, long oldExpectedChanges, Object unused) {
    length = oldLength;
    expectedChanges = (int) oldExpectedChanges;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeValue(backing);
    out.writeInt(offset);
    out.writeInt(length);
    out.writeBoolean(backwards);
    out.writeBoolean(readOnly);
    out.writeBoolean(length != WHOLE && expectedChanges != changes());
  }

  @Override
  public void readContents(ValueReader in) {
    backing = in.read();
    offset = in.readInt();
    length = in.readInt();
    backwards = in.readBoolean();
    readOnly = in.readBoolean();
    // A list that has just been read has had no changes.
    expectedChanges = in.readBoolean() ? -1 : 0;
  }
}
