package baton.abi.util;

import java.util.SequencedSet;
import java.util.Set;
import java.util.Spliterator;

/** A set that cannot be changed through this view, or at all. */
public final class ReadOnlySet<E> extends ReadOnlyCollection<E> implements SequencedSet<E> {
  ReadOnlySet() {}

  public ReadOnlySet(Set<E> backing, Style style) {
    super(backing, style);
  }

  public boolean isImmutable() {
    return style == Style.IMMUTABLE;
  }

  @Override
  public SequencedSet<E> reversed() {
    return new ReadOnlySet<>(((SequencedSet<E>) backing).reversed(), style);
  }

  @Override
  public Spliterator<E> spliterator() {
    return super.spliterator();
  }

  @Override
  public boolean equals(Object other) {
    return other == this || Identity.equal(backing, other);
  }

  @Override
  public int hashCode() {
    return Hashes.of(backing);
  }
}
