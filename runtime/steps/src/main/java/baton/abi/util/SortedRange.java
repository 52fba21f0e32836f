package baton.abi.util;

import baton.abi.charges.Caseless;
import baton.abi.charges.JdkLoops;
import baton.abi.codec.Sizes;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;

/**
 * The storage of a {@link TreeMap}: a sorted array, or a range of another map's. A search compares
 * the same keys however the map came to hold them, which a balanced tree would not. The price is
 * that adding a key far from both ends moves a share of the array.
 */
public abstract class SortedRange<K, V> extends TrackedMap<K, V> {
  record Bound<K>(K key, boolean inclusive) {}

  SortedNodes<K, V> own = new SortedNodes<>(this);

  /** The map that has the entries. Only a view has bounds or flags. */
  SortedRange<K, V> root = this;

  Comparator<? super K> order;
  Bound<K> low;
  Bound<K> high;
  boolean descending;
  boolean readOnly;

  SortedRange() {}

  @Override
  public long batonMark() {
    return own.mark;
  }

  @Override
  public void batonMark(long mark) {
    own.mark = mark;
  }

  @SuppressWarnings("unchecked")
  final int compare(Object first, Object second) {
    Comparator<? super K> comparator = root.order;
    return comparator == null
        ? ((Comparable<Object>) first).compareTo(second)
        : Caseless.order(comparator).compare((K) first, (K) second);
  }

  /** The key's index among all the root's entries, or the complement of where it would go. */
  private int search(Object key) {
    SortedNodes<K, V> nodes = root.own;
    if (root.order == null) {
      var _ = (Comparable<?>) Objects.requireNonNull(key);
    }
    int expectedChanges = changes();
    int from = 0;
    int to = nodes.count();
    JdkLoops.searching(key, to);
    while (from < to) {
      int middle = (from + to) >>> 1;
      int sign = compare(key, nodes.at(middle).key);
      requireUnchanged(expectedChanges);
      if (sign == 0) {
        return middle;
      }
      from = sign > 0 ? middle + 1 : from;
      to = sign > 0 ? to : middle;
    }
    return ~from;
  }

  /** The index of the first entry above the key, or not below it if {@code orEqual}. */
  private int firstAbove(Object key, boolean orEqual) {
    int found = search(key);
    return found < 0 ? ~found : orEqual ? found : found + 1;
  }

  private int start() {
    return low == null ? 0 : firstAbove(low.key, low.inclusive);
  }

  private int stop() {
    return high == null ? root.own.count() : firstAbove(high.key, !high.inclusive);
  }

  /** With {@code touching}, a key that equals an exclusive bound counts as within it. */
  final boolean isInRange(Object key, boolean touching) {
    return (low == null || compare(key, low.key) >= (low.inclusive || touching ? 0 : 1))
        && (high == null || compare(key, high.key) <= (high.inclusive || touching ? 0 : -1));
  }

  /** The nearest entry before or after the key, in this view's order. */
  final Node<K, V> nearest(K key, boolean after, boolean orEqual) {
    if (root.own.count() == 0) {
      return null;
    }
    int start = start();
    int stop = stop();
    int index =
        after != descending
            ? Math.max(firstAbove(key, orEqual), start)
            : Math.min(firstAbove(key, !orEqual), stop) - 1;
    return index >= start && index < stop ? root.own.get(index) : null;
  }

  @Override
  final boolean holdsEntries() {
    return root == this;
  }

  @Override
  final int count() {
    return Math.max(stop() - start(), 0);
  }

  @Override
  final int changes() {
    return root.own.changes();
  }

  @Override
  final void requireWritable() {
    if (readOnly) {
      throw new UnsupportedOperationException();
    }
  }

  @Override
  final Node<K, V> find(Object key) {
    int index = isInRange(key, false) ? search(key) : -1;
    return index < 0 ? null : root.own.at(index);
  }

  @Override
  final Node<K, V> findOrAdd(K key, V value) {
    if (!isInRange(key, false)) {
      throw new IllegalArgumentException("key out of range");
    } else if (root.own.count() == 0) {
      // Gives the comparator its chance to reject the key, as the JDK does.
      compare(key, key);
    }
    int index = search(key);
    if (index >= 0) {
      return root.own.at(index);
    }
    root.own.add(~index, key, value);
    return null;
  }

  @Override
  final Node<K, V> delete(Object key) {
    int index = isInRange(key, false) ? search(key) : -1;
    return index < 0 ? null : root.own.take(index);
  }

  @Override
  public void clear() {
    requireWritable();
    int start = start();
    root.own.splice(start, Math.max(start, stop()), new Object[0]);
  }

  @Override
  final Iterator<Node<K, V>> nodes(boolean backwards) {
    return new Walker(backwards != descending);
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeBoolean(root == this);
    if (root == this) {
      out.writeValue(order);
      NodeCodec.write(out, this);
      out.countHeap(Sizes.HEAP_BYTES_FOR_A_TREE);
      return;
    }
    out.writeValue(root);
    out.writeBoolean(descending);
    out.writeBoolean(readOnly);
    writeBound(out, low);
    writeBound(out, high);
  }

  @Override
  @SuppressWarnings("unchecked")
  public void readContents(ValueReader in) {
    if (in.readBoolean()) {
      order = in.read();
      own.adopt(NodeCodec.read(in, Node[]::new, Node::new));
      in.countHeap(Sizes.HEAP_BYTES_FOR_A_TREE);
      return;
    }
    root = in.read();
    descending = in.readBoolean();
    readOnly = in.readBoolean();
    low = in.readBoolean() ? new Bound<>(in.read(), in.readBoolean()) : null;
    high = in.readBoolean() ? new Bound<>(in.read(), in.readBoolean()) : null;
  }

  private static void writeBound(ValueWriter out, Bound<?> bound) {
    out.writeBoolean(bound != null);
    if (bound != null) {
      out.writeValue(bound.key);
      out.writeBoolean(bound.inclusive);
    }
  }

  private final class Walker implements Iterator<Node<K, V>> {
    private final boolean downwards;

    /** What is left to give. */
    private int from = start();

    private int to = stop();
    private int expectedChanges = changes();
    private int last = -1;

    Walker(boolean downwards) {
      this.downwards = downwards;
    }

    @Override
    public boolean hasNext() {
      return from < to;
    }

    @Override
    public Node<K, V> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      requireUnchanged(expectedChanges);
      last = downwards ? --to : from++;
      return root.own.at(last);
    }

    @Override
    public void remove() {
      requireWritable();
      if (last < 0) {
        throw new IllegalStateException();
      }
      requireUnchanged(expectedChanges);
      root.own.delete(last);
      if (!downwards) {
        from--;
        to--;
      }
      last = -1;
      expectedChanges = changes();
    }
  }
}
