package baton.abi.util;

import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.digest.Container;
import java.io.Serializable;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;

/** Stands in for {@link java.util.TreeSet}, for its views, and for the keys of a sorted map. */
public class TreeSet<E> extends KeySet<E>
    implements NavigableSet<E>, Container, Cloneable, Serializable {
  /** False for the keys of a map that the application can see. */
  private boolean standsAlone = true;

  TreeSet(NavigableMap<E, ?> map, boolean standsAlone) {
    super((TreeMap<E, ?>) map);
    this.standsAlone = standsAlone;
  }

  public TreeSet() {
    super(new TreeMap<>());
  }

  public TreeSet(Comparator<? super E> order) {
    super(new TreeMap<>(order));
  }

  @SuppressWarnings("this-escape") // The JDK's constructor calls addAll too.
  public TreeSet(Collection<? extends E> elements) {
    this();
    addAll(elements);
  }

  public TreeSet(SortedSet<E> elements) {
    this(elements.comparator());
    elements.forEach(element -> tree().own.add(tree().own.count(), element, null));
  }

  public static <E> TreeSet<E> readOnly(TreeSet<E> set) {
    return new TreeSet<>(TreeMap.readOnly(set.tree()), set.standsAlone);
  }

  @Override
  public final Container batonElements() {
    return tree().batonElements();
  }

  private TreeMap<E, Object> tree() {
    return (TreeMap<E, Object>) map;
  }

  private NavigableSet<E> over(NavigableMap<E, Object> view) {
    return new TreeSet<>(view, standsAlone);
  }

  private static <E> E keyOf(Map.Entry<E, ?> entry) {
    return entry == null ? null : entry.getKey();
  }

  @Override
  final boolean ownsMap() {
    return standsAlone;
  }

  @Override
  public Comparator<? super E> comparator() {
    return tree().comparator();
  }

  @Override
  public E first() {
    return tree().firstKey();
  }

  @Override
  public E last() {
    return tree().lastKey();
  }

  @Override
  public E lower(E element) {
    return tree().lowerKey(element);
  }

  @Override
  public E floor(E element) {
    return tree().floorKey(element);
  }

  @Override
  public E ceiling(E element) {
    return tree().ceilingKey(element);
  }

  @Override
  public E higher(E element) {
    return tree().higherKey(element);
  }

  @Override
  public E pollFirst() {
    return keyOf(tree().pollFirstEntry());
  }

  @Override
  public E pollLast() {
    return keyOf(tree().pollLastEntry());
  }

  @Override
  public NavigableSet<E> descendingSet() {
    return over(tree().descendingMap());
  }

  @Override
  public Iterator<E> descendingIterator() {
    return descendingSet().iterator();
  }

  @Override
  public NavigableSet<E> subSet(E from, boolean fromInclusive, E to, boolean toInclusive) {
    return over(tree().subMap(from, fromInclusive, to, toInclusive));
  }

  @Override
  public NavigableSet<E> headSet(E to, boolean inclusive) {
    return over(tree().headMap(to, inclusive));
  }

  @Override
  public NavigableSet<E> tailSet(E from, boolean inclusive) {
    return over(tree().tailMap(from, inclusive));
  }

  @Override
  public SortedSet<E> subSet(E from, E to) {
    return subSet(from, true, to, false);
  }

  @Override
  public SortedSet<E> headSet(E to) {
    return headSet(to, false);
  }

  @Override
  public SortedSet<E> tailSet(E from) {
    return tailSet(from, true);
  }

  @Override
  public Spliterator<E> spliterator() {
    return new MapSpliterator<>(map, NavigableSet.super.spliterator());
  }

  @Override
  public Object clone() {
    return copyOver(new TreeMap<>((SortedMap<E, Object>) tree()));
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeBoolean(standsAlone);
    super.writeContents(out);
  }

  @Override
  public void readContents(ValueReader in) {
    standsAlone = in.readBoolean();
    super.readContents(in);
  }
}
