package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Tracked;
import baton.abi.values.Backed;
import baton.abi.values.Barriers;
import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A collection with one element for each entry of a map. Every set is one. */
public abstract class MapView<K, V, E> extends AbstractCollection<E>
    implements Tracked, Encodable, Backed {
  long mark = Barriers.newMark();
  TrackedMap<K, V> map;

  MapView(TrackedMap<K, V> map) {
    this.map = map;
  }

  abstract E elementOf(Node<K, V> node);

  /** Whether the map exists only to hold this collection's elements. */
  boolean ownsMap() {
    return false;
  }

  static <A, B> Iterator<B> mapped(Iterator<A> source, Function<A, B> function) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return source.hasNext();
      }

      @Override
      public B next() {
        return function.apply(source.next());
      }

      @Override
      public void remove() {
        source.remove();
      }
    };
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
    return map.count();
  }

  @Override
  public Iterator<E> iterator() {
    return mapped(map.nodes(false), this::elementOf);
  }

  @Override
  public Spliterator<E> spliterator() {
    Spliterator<E> elements = Spliterators.spliterator(this, Spliterator.ORDERED);
    boolean isLinked = map instanceof OrderedMap || this instanceof LinkedHashSet;
    return isLinked ? elements : new MapSpliterator<>(map, elements);
  }

  @Override
  public void forEach(Consumer<? super E> action) {
    Objects.requireNonNull(action);
    int expectedChanges = map.changes();
    iterator().forEachRemaining(action);
    // The JDK's sets have no forEach of their own, so they miss a change made in the last turn.
    if (!ownsMap() && map instanceof HashMap) {
      map.requireUnchanged(expectedChanges);
    }
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    map.requireWritable();
    return super.removeIf(filter);
  }

  @Override
  public void clear() {
    map.clear();
  }

  @Override
  public void writeContents(ValueWriter out) {
    if (ownsMap()) {
      out.writePart(map, this);
    } else {
      out.writeValue(map);
    }
  }

  @Override
  public final Object batonBacking() {
    return map;
  }

  @Override
  public void readContents(ValueReader in) {
    map = in.read();
  }
}
