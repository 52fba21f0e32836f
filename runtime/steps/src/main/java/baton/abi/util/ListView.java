package baton.abi.util;

import baton.abi.charges.JdkLoops;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Journal;
import baton.abi.values.Backed;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Part of a list, a list backwards, or a list that cannot be changed through this view. */
public final class ListView<E> extends TrackedList<E> implements RandomAccess, Backed {
  private static final int WHOLE = -1;

  /** Each view of a view adds frames to every use, so their nesting is counted. */
  private static final int DEEPEST = 200;

  List<E> backing;
  private int offset;
  private int length = WHOLE;
  private boolean backwards;
  private boolean readOnly;

  /** For a range, the backing list's changes when the view last agreed with it. */
  private int expectedChanges;

  /** The range that this one was cut from. Both are backed by the same list. */
  private ListView<E> outer;

  ListView() {}

  private ListView(List<E> backing) {
    this.backing = Objects.requireNonNull(backing);
    int depth = 0;
    for (List<E> list = backing; list instanceof ListView<E> view; list = view.backing) {
      depth++;
    }
    if (depth > DEEPEST) {
      throw Context.current().meter.tooDeep();
    }
  }

  public static <E> List<E> readOnly(List<E> list) {
    if (list instanceof ListView<E> view && view.readOnly) {
      return list;
    }
    ListView<E> view = new ListView<>(list);
    view.readOnly = true;
    return view;
  }

  boolean isRangeOfReversed() {
    return length != WHOLE && backing instanceof ListView<E> view && view.backwards;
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
    ListView<E> outer = list instanceof ListView<E> range && range.length != WHOLE ? range : null;
    ListView<E> view = new ListView<>(outer == null ? list : outer.backing);
    view.outer = outer;
    view.offset = outer == null ? from : outer.offset + from;
    view.length = to - from;
    view.expectedChanges = list.changes();
    return view;
  }

  @Override
  int count() {
    payIfStacked();
    if (length == WHOLE) {
      return backing.size();
    } else if (expectedChanges != changes()) {
      throw new ConcurrentModificationException();
    }
    return length;
  }

  private void payIfStacked() {
    if (backing instanceof ListView<E> view
        && view.backing instanceof ListView
        && Context.current() != null) {
      JdkLoops.link(Context.current().meter);
    }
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
    payIfStacked();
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

  /** As in the JDK, a reversed list does these two in the order of its backing list. */
  @Override
  void replaceEach(UnaryOperator<E> operator) {
    if (backwards && backing instanceof TrackedList<E> list) {
      list.replaceEach(operator);
    } else {
      super.replaceEach(operator);
    }
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return backwards && backing instanceof TrackedList<E> list
        ? list.deleteIf(Objects.requireNonNull(filter))
        : super.removeIf(filter);
  }

  private void resized(int growth) {
    for (ListView<E> range = this; range != null && length != WHOLE; range = range.outer) {
      Journal journal = Barriers.journal();
      if (journal.isOld(range.mark, range)) {
        journal.record(range, range.length, range.expectedChanges, null);
      }
      range.length += growth;
      range.expectedChanges = changes();
      Context.current().meter.spendTicks(1);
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
    out.writeValue(outer);
    out.writeInt(offset);
    out.writeInt(length);
    out.writeBoolean(backwards);
    out.writeBoolean(readOnly);
    out.writeBoolean(length != WHOLE && expectedChanges != changes());
  }

  @Override
  public final Object batonBacking() {
    return backing;
  }

  @Override
  public void readContents(ValueReader in) {
    backing = in.read();
    outer = in.read();
    offset = in.readInt();
    length = in.readInt();
    backwards = in.readBoolean();
    readOnly = in.readBoolean();
    // A list that has just been read has had no changes.
    expectedChanges = in.readBoolean() ? -1 : 0;
  }
}
