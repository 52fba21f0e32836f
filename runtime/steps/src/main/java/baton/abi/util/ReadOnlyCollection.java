package baton.abi.util;

import baton.abi.charges.IdentitySearches;
import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Tracked;
import baton.abi.values.Backed;
import baton.abi.values.Barriers;
import baton.abi.values.Context;
import java.util.AbstractCollection;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;

/** A collection that cannot be changed through this view. */
public class ReadOnlyCollection<E> extends AbstractCollection<E>
    implements SequencedCollection<E>, Tracked, Encodable, Backed {
  /** Stored as its ordinal. */
  public enum Style {
    VIEW,
    /** A map's entries, which must not be changed either. */
    ENTRIES,
    /** What {@code Set.of} gives: nothing else has the elements, and null is refused. */
    IMMUTABLE,
    /** The entries of a map that never changes, which can be stored without it. */
    FIXED_ENTRIES
  }

  Collection<E> backing;
  Style style;

  private long mark = Barriers.newMark();

  ReadOnlyCollection() {}

  public ReadOnlyCollection(Collection<E> backing, Style style) {
    this.backing = Objects.requireNonNull(backing);
    this.style = style;
  }

  /** Whether that is a read-only view of this very class, which needs no second one around it. */
  public static boolean isView(Object collection, Class<?> type) {
    return collection.getClass() == type
        && ((ReadOnlyCollection<?>) collection).style == Style.VIEW;
  }

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  @Override
  public int size() {
    return backing.size();
  }

  @Override
  public boolean contains(Object element) {
    IdentitySearches.searched(backing, element);
    return backing.contains(style == Style.IMMUTABLE ? Objects.requireNonNull(element) : element);
  }

  @Override
  public Iterator<E> iterator() {
    Iterator<E> elements = backing.iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return elements.hasNext();
      }

      @Override
      @SuppressWarnings("unchecked")
      public E next() {
        E next = elements.next();
        return switch (style) {
          case ENTRIES -> (E) ReadOnlyEntry.of((Map.Entry<?, ?>) next);
          case FIXED_ENTRIES -> (E) new SimpleImmutableEntry<>((Map.Entry<?, ?>) next);
          case VIEW, IMMUTABLE -> next;
        };
      }

      @Override
      public void remove() {
        throw new UnsupportedOperationException();
      }
    };
  }

  /** As in the JDK, it is the map that says whether the entries in an array follow it. */
  @Override
  public Object[] toArray() {
    return wrapsEntries() ? entries().toArray() : super.toArray();
  }

  @Override
  public <T> T[] toArray(T[] array) {
    return wrapsEntries() ? entries().toArray(array) : super.toArray(array);
  }

  private boolean wrapsEntries() {
    return style == Style.ENTRIES && !Context.runsLegacyJar();
  }

  private List<?> entries() {
    return Arrays.stream(backing.toArray())
        .map(entry -> ReadOnlyEntry.of((Map.Entry<?, ?>) entry))
        .toList();
  }

  @Override
  public Spliterator<E> spliterator() {
    return Spliterators.spliterator(this, Spliterator.ORDERED);
  }

  @Override
  public SequencedCollection<E> reversed() {
    return new ReadOnlyCollection<>(((SequencedCollection<E>) backing).reversed(), style);
  }

  @Override
  public boolean addAll(Collection<? extends E> elements) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean remove(Object element) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean removeAll(Collection<?> elements) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean retainAll(Collection<?> elements) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void clear() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean equals(Object other) {
    return Identity.same(this, other);
  }

  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeByte(style.ordinal());
    out.writeValue(backing);
  }

  @Override
  public final Object batonBacking() {
    return backing;
  }

  @Override
  public void readContents(ValueReader in) {
    style = Style.values()[in.readByte()];
    backing = in.read();
  }
}
