package baton.description;

import java.lang.reflect.Method;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Tells the kind of a collection or a map, and makes an empty one of a kind. A view or a read-only
 * one has the kind of what it shows, and so arrives as an ordinary copy.
 */
public final class ContainerKinds {
  /** The comparators that both sides have, by their names in a description. */
  static final Map<String, Comparator<?>> ORDERS =
      Map.of(
          "natural", Comparator.naturalOrder(),
          "reverse", Comparator.reverseOrder(),
          "caseInsensitive", String.CASE_INSENSITIVE_ORDER);

  private static final PartKind[] KINDS = PartKind.values();

  /** The classes that can be changed, and are no views. */
  private static final Map<String, PartKind> MUTABLE =
      Map.ofEntries(
          Map.entry("ArrayList", PartKind.LIST),
          Map.entry("Arrays$ArrayList", PartKind.LIST),
          Map.entry("ArrayView", PartKind.LIST),
          Map.entry("concurrent.CopyOnWriteArrayList", PartKind.LIST),
          Map.entry("kotlin.collections.ArrayDeque", PartKind.LIST),
          Map.entry("LinkedList", PartKind.LINKED_LIST),
          Map.entry("Vector", PartKind.VECTOR),
          Map.entry("Stack", PartKind.STACK),
          Map.entry("ArrayDeque", PartKind.DEQUE),
          Map.entry("concurrent.ConcurrentLinkedDeque", PartKind.DEQUE),
          Map.entry("concurrent.ConcurrentLinkedQueue", PartKind.DEQUE),
          Map.entry("PriorityQueue", PartKind.PRIORITY_QUEUE),
          Map.entry("HashSet", PartKind.HASH_SET),
          Map.entry("LinkedHashSet", PartKind.LINKED_SET),
          Map.entry("concurrent.CopyOnWriteArraySet", PartKind.LINKED_SET),
          Map.entry("TreeSet", PartKind.SORTED_SET),
          Map.entry("concurrent.ConcurrentSkipListSet", PartKind.SORTED_SET),
          Map.entry("EnumSet", PartKind.ENUM_SET),
          Map.entry("RegularEnumSet", PartKind.ENUM_SET),
          Map.entry("JumboEnumSet", PartKind.ENUM_SET),
          Map.entry("HashMap", PartKind.HASH_MAP),
          Map.entry("concurrent.ConcurrentHashMap", PartKind.HASH_MAP),
          Map.entry("LinkedHashMap", PartKind.LINKED_MAP),
          Map.entry("TreeMap", PartKind.SORTED_MAP),
          Map.entry("concurrent.ConcurrentSkipListMap", PartKind.SORTED_MAP),
          Map.entry("EnumMap", PartKind.ENUM_MAP));

  /** The sets and maps that find their keys by {@code equals} or by their comparator. */
  private static final Pattern ORDINARY =
      Pattern.compile(
          "(?!.*(Identity|Weak|WithDefault|Multiset|Properties))"
              + "(java\\.util|kotlin\\.collections|com\\.google\\.common\\.collect(?=.*Immutable))\\..*");

  /**
   * @param mutable the kind of the class or of its superclass, if that is among {@link #MUTABLE}
   * @param isForeign whether it may behave unlike any kind
   */
  private record Traits(PartKind mutable, boolean isForeign) {}

  private final ValueWalker walker;
  private final Map<Class<?>, Traits> traits = new ConcurrentHashMap<>();
  private final Map<PartKind, Class<?>> classes = new ConcurrentHashMap<>();

  ContainerKinds(ValueWalker walker) {
    this.walker = walker;
  }

  @SuppressWarnings("unchecked") // Its elements are only read.
  Part<Object> partOf(Object container) {
    Traits known = traits.computeIfAbsent(container.getClass(), this::traitsOf);
    Comparator<?> order = container instanceof List ? null : walker.orderOf(container);
    Collection<Object> parts;
    if (container instanceof Map<?, ?> map) {
      parts = new ArrayList<>();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        parts.add(new AbstractMap.SimpleImmutableEntry<>(entry));
      }
    } else {
      parts = (Collection<Object>) container;
    }
    Class<?> type = known.isForeign ? container.getClass() : null;
    return Part.of(kindOf(container, known.mutable, order != null), type, order, parts);
  }

  private PartKind kindOf(Object container, PartKind mutable, boolean isSorted) {
    if (mutable == PartKind.LINKED_MAP && walker.isInAccessOrder(container)) {
      return PartKind.ACCESS_ORDER_MAP;
    } else if (mutable != null && !mutable.isUnordered()) {
      return mutable;
    } else if (container instanceof List) {
      return PartKind.LIST;
    } else if (isSorted) {
      return container instanceof Map ? PartKind.SORTED_MAP : PartKind.SORTED_SET;
    } else if (container instanceof Map) {
      return walker.hasOrder(container) ? PartKind.LINKED_MAP : PartKind.HASH_MAP;
    } else if (container instanceof Set) {
      return walker.hasOrder(container) ? PartKind.LINKED_SET : PartKind.HASH_SET;
    }
    return walker.hasOrder(container) ? PartKind.LIST : PartKind.BAG;
  }

  /** Any list is its elements, unless it is a subclass of the JDK's that adds something. */
  private Traits traitsOf(Class<?> type) {
    Class<?> base = type;
    boolean addsNothing = true;
    for (;
        walker.isOwn(base) && !MUTABLE.containsKey(base.getName());
        base = base.getSuperclass()) {
      addsNothing &=
          walker.fieldsOf(base).values().stream().allMatch(field -> field.isSynthetic())
              && Arrays.stream(base.getDeclaredMethods()).allMatch(ContainerKinds::isGenerated);
    }
    PartKind mutable = MUTABLE.get(walker.nameOf(base).replaceFirst("^java\\.util\\.", ""));
    if (mutable != null) {
      return new Traits(mutable, !addsNothing);
    }
    boolean isOrdinary =
        List.class.isAssignableFrom(type)
            || (!Queue.class.isAssignableFrom(type)
                && ORDINARY.matcher(walker.nameOf(type)).matches());
    return new Traits(null, !isOrdinary);
  }

  /** The compiler gives each subclass a toString. Only a named one is likely to have its own. */
  private static boolean isGenerated(Method method) {
    return method.isSynthetic()
        || method.getName().startsWith("baton")
        || (method.getName().equals("toString") && method.getDeclaringClass().isAnonymousClass());
  }

  boolean isMutable(Object container) {
    return traits.computeIfAbsent(container.getClass(), this::traitsOf).mutable != null;
  }

  /** The wanted kind if that fits the declared class, or else the first that does, or null. */
  public PartKind kindFor(Class<?> declared, boolean isMap, PartKind wanted) {
    if (wanted != null && fits(wanted, declared, isMap)) {
      return wanted;
    }
    for (PartKind kind : KINDS) {
      if (fits(kind, declared, isMap)) {
        return kind;
      }
    }
    return null;
  }

  /** Whether it is a container that behaves as what its declared class gets by default. */
  public boolean isImplied(Part<Object> part, Class<?> declared) {
    PartKind usual =
        part.kind().container == null ? null : kindFor(declared, part.kind().isMap(), null);
    return usual != null && part.type() == null && usual.family() == part.kind().family();
  }

  private boolean fits(PartKind kind, Class<?> declared, boolean isMap) {
    return (isMap ? kind.isMap() : kind.isCollection()) && declared.isAssignableFrom(classOf(kind));
  }

  private Class<?> classOf(PartKind kind) {
    return classes.computeIfAbsent(
        kind,
        unused -> {
          try {
            String name = walker.packageOfContainers() + kind.container;
            return Class.forName(name, true, walker.getClass().getClassLoader());
          } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  /** The order counts only for a sorted kind, and the class of keys only for one of enums. */
  Object newContainer(PartKind kind, Comparator<?> order, Class<?> keys)
      throws ReflectiveOperationException {
    Class<?> type = classOf(kind);
    return switch (kind) {
      case SORTED_SET, SORTED_MAP, PRIORITY_QUEUE ->
          type.getConstructor(Comparator.class)
              .newInstance(order == Comparator.naturalOrder() ? null : order);
      case ENUM_SET -> type.getMethod("noneOf", Class.class).invoke(null, keys);
      case ENUM_MAP -> type.getConstructor(Class.class).newInstance(keys);
      case ACCESS_ORDER_MAP ->
          type.getConstructor(int.class, float.class, boolean.class).newInstance(16, 0.75f, true);
      default -> type.getConstructor().newInstance();
    };
  }

  /** One of {@link #ORDERS}, or null. */
  public static String nameOf(Object order) {
    for (Map.Entry<String, Comparator<?>> each : ORDERS.entrySet()) {
      if (each.getValue().equals(order)) {
        return each.getKey();
      }
    }
    return null;
  }
}
