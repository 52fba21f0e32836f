package baton.abi.util;

import java.io.Serializable;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;

/** Stands in for {@link java.util.EnumSet}. */
public final class EnumSet<E extends Enum<E>> extends KeySet<E> implements Cloneable, Serializable {
  EnumSet() {
    super(null);
  }

  private EnumSet(Class<E> type) {
    super(new EnumMap<>(type));
  }

  public static <E extends Enum<E>> EnumSet<E> noneOf(Class<E> type) {
    return new EnumSet<>(type);
  }

  public static <E extends Enum<E>> EnumSet<E> allOf(Class<E> type) {
    EnumSet<E> set = noneOf(type);
    set.addAll(Arrays.asList(type.getEnumConstants()));
    return set;
  }

  public static <E extends Enum<E>> EnumSet<E> copyOf(EnumSet<E> elements) {
    return elements.clone();
  }

  public static <E extends Enum<E>> EnumSet<E> copyOf(Collection<E> elements) {
    if (elements instanceof EnumSet<E> set) {
      return set.clone();
    } else if (elements.isEmpty()) {
      throw new IllegalArgumentException("Collection is empty");
    }
    EnumSet<E> set = of(elements.iterator().next());
    set.addAll(elements);
    return set;
  }

  public static <E extends Enum<E>> EnumSet<E> complementOf(EnumSet<E> elements) {
    EnumSet<E> set = allOf(elements.enumMap().keyType);
    set.removeAll(elements);
    return set;
  }

  public static <E extends Enum<E>> EnumSet<E> range(E from, E to) {
    if (from.compareTo(to) > 0) {
      throw new IllegalArgumentException(from + " > " + to);
    }
    EnumSet<E> set = allOf(from.getDeclaringClass());
    set.removeIf(each -> each.compareTo(from) < 0 || each.compareTo(to) > 0);
    return set;
  }

  public static <E extends Enum<E>> EnumSet<E> of(E only) {
    return noneOf(only.getDeclaringClass()).with(only);
  }

  public static <E extends Enum<E>> EnumSet<E> of(E first, E second) {
    return of(first).with(second);
  }

  public static <E extends Enum<E>> EnumSet<E> of(E first, E second, E third) {
    return of(first, second).with(third);
  }

  public static <E extends Enum<E>> EnumSet<E> of(E first, E second, E third, E fourth) {
    return of(first, second, third).with(fourth);
  }

  public static <E extends Enum<E>> EnumSet<E> of(E first, E second, E third, E fourth, E fifth) {
    return of(first, second, third, fourth).with(fifth);
  }

  @SafeVarargs
  public static <E extends Enum<E>> EnumSet<E> of(E first, E... rest) {
    EnumSet<E> set = of(first);
    set.addAll(Arrays.asList(rest));
    return set;
  }

  private EnumSet<E> with(E element) {
    add(element);
    return this;
  }

  private EnumMap<E, Object> enumMap() {
    return (EnumMap<E, Object>) map;
  }

  @Override
  boolean ownsMap() {
    return true;
  }

  /** Like the JDK's for all but huge enums, it gives the elements that there were at first. */
  @Override
  public Iterator<E> iterator() {
    List<E> elements = new java.util.ArrayList<>();
    super.iterator().forEachRemaining(elements::add);
    Iterator<E> unseen = elements.iterator();
    return new Iterator<>() {
      private E last;

      @Override
      public boolean hasNext() {
        return unseen.hasNext();
      }

      @Override
      public E next() {
        last = unseen.next();
        return last;
      }

      @Override
      public void remove() {
        if (last == null) {
          throw new IllegalStateException();
        }
        map.delete(last);
        last = null;
      }
    };
  }

  @Override
  @SuppressWarnings("unchecked")
  public EnumSet<E> clone() {
    return (EnumSet<E>) copyOver(enumMap().clone());
  }
}
