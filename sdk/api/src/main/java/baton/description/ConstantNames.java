package baton.description;

import baton.Abort;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Names the objects and comparators that static fields hold. A name is a class, its field, and the
 * fields, indexes or keys that lead on from there: {@code shop.Plans/BY_CODE/free}. Safe to share
 * between threads.
 */
public final class ConstantNames {
  /** Separates the names of a constant that has several. The other side may know only some. */
  static final String OR = "|";

  private static final int MAX_STEPS = 4;
  private static final int MAX_PARTS_OF_A_FIELD = 100_000;
  private static final int MAX_NAMES_CHARS = 400;

  /** It is public if any class could read it straight from its field. */
  record Constant(Object value, boolean isPublic) {}

  private record Found(String name, Object value, int steps) {}

  private final Function<Class<?>, Collection<Class<?>>> candidates;
  private final ClassLoader loader;
  private final Map<Object, String> names = Collections.synchronizedMap(new IdentityHashMap<>());
  private final Map<String, Constant> constants = new ConcurrentHashMap<>();
  private final Map<Object, Integer> leastSteps = new IdentityHashMap<>();
  private final Set<Class<?>> searchedTypes = ConcurrentHashMap.newKeySet();
  private final Set<Class<?>> indexed = ConcurrentHashMap.newKeySet();

  /** One that knows only the classes that are {@linkplain #add added}. */
  public ConstantNames() {
    this(type -> List.of(), null);
  }

  /**
   * One that adds classes as they are needed, since that initialises them.
   *
   * @param candidates gives the classes that may have a constant of a class
   * @param loader has the classes that the other side names
   */
  public ConstantNames(Function<Class<?>, Collection<Class<?>>> candidates, ClassLoader loader) {
    this.candidates = candidates;
    this.loader = loader;
  }

  /** Null if it is no constant. */
  public String namesOf(Object value, ValueWalker walker) {
    Class<?> type = value instanceof Comparator ? Comparator.class : value.getClass();
    if (loader != null && !searchedTypes.contains(type)) {
      for (Class<?> holder : candidates.apply(type)) {
        try {
          if (Arrays.stream(holder.getDeclaredFields())
              .filter(field -> isStatic(field) && Modifier.isFinal(field.getModifiers()))
              .anyMatch(field -> mayHold(field.getGenericType(), type, new HashSet<>(), walker))) {
            add(holder, walker);
          }
        } catch (LinkageError | TypeNotPresentException unusable) {
          // No code has taken a constant from it either.
        }
      }
      searchedTypes.add(type);
    }
    return names.get(value);
  }

  /** Null if this side has none of those names, and so cannot tell the constant from a copy. */
  Constant find(String allNames, ValueWalker walker) {
    for (String name : allNames.split("\\" + OR)) {
      if (loader != null && !constants.containsKey(name)) {
        try {
          add(Class.forName(name.split("/")[0], false, loader), walker);
        } catch (ClassNotFoundException | LinkageError absent) {
          continue;
        }
      }
      if (constants.containsKey(name)) {
        return constants.get(name);
      }
    }
    return null;
  }

  private static boolean mayHold(Type type, Class<?> wanted, Set<Type> seen, ValueWalker walker) {
    if (!seen.add(type)) {
      return false;
    } else if (type instanceof ParameterizedType applied) {
      return mayHold(applied.getRawType(), wanted, seen, walker)
          || Arrays.stream(applied.getActualTypeArguments())
              .anyMatch(each -> mayHold(each, wanted, seen, walker));
    } else if (type instanceof WildcardType wildcard) {
      return mayHold(wildcard.getUpperBounds()[0], wanted, seen, walker);
    } else if (type instanceof GenericArrayType array) {
      return mayHold(array.getGenericComponentType(), wanted, seen, walker);
    } else if (!(type instanceof Class<?> raw)) {
      return false;
    } else if (raw.isArray()) {
      return mayHold(raw.componentType(), wanted, seen, walker);
    } else {
      return (raw != Object.class && (raw.isAssignableFrom(wanted) || wanted.isAssignableFrom(raw)))
          || walker.fieldsOf(raw).values().stream()
              .anyMatch(field -> mayHold(field.getGenericType(), wanted, seen, walker));
    }
  }

  private static boolean isStatic(Field field) {
    return Modifier.isStatic(field.getModifiers())
        && !field.isSynthetic()
        && !field.getType().isPrimitive();
  }

  private static boolean isPublic(Class<?> type) {
    return type == null
        || (Modifier.isPublic(type.getModifiers()) && isPublic(type.getEnclosingClass()));
  }

  /** Names what the static fields of that class hold. */
  public void add(Class<?> holder, ValueWalker walker) {
    if (indexed.contains(holder) || !walker.isOwn(holder)) {
      return;
    }
    Field[] fields = holder.getDeclaredFields();
    Arrays.sort(fields, Comparator.comparing(Field::getName));
    for (Field field : fields) {
      if (isStatic(field) && field.trySetAccessible()) {
        String name = holder.getName() + "/" + field.getName();
        Found root = new Found(name, ValueWalker.read(field, null), 0);
        addBeneath(root, Modifier.isPublic(field.getModifiers()) && isPublic(holder), walker);
      }
    }
    indexed.add(holder);
  }

  /** Breadth first and by name, so that both sides reach each object by the same path. */
  private void addBeneath(Found root, boolean isPublic, ValueWalker walker) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Found> open = new ArrayDeque<>(List.of(root));
    while (!open.isEmpty() && seen.size() < MAX_PARTS_OF_A_FIELD) {
      Found found = open.remove();
      Object value = found.value;
      if (value == null || !seen.add(value)) {
        continue;
      }
      boolean isOwn = walker.isOwn(value.getClass());
      boolean isContainer = value instanceof Collection || value instanceof Map;
      if (value instanceof Comparator || (isOwn && !isContainer && !(value instanceof Enum))) {
        constants.put(found.name, new Constant(value, isPublic && found == root));
        names.merge(value, found.name, ConstantNames::joined);
      }
      if (found.steps < MAX_STEPS && !(isOwn && isContainer) && isWorthEntering(found)) {
        try {
          partsByName(value, walker)
              .forEach(
                  (step, part) ->
                      open.add(new Found(found.name + "/" + step, part, found.steps + 1)));
        } catch (RuntimeException | Abort unreadable) {
          // No code can take a constant from it either.
        }
      }
    }
  }

  /**
   * A worker adds every class, so it enters an object that many of them reach only once. A client
   * knows every path, and sends several.
   */
  private boolean isWorthEntering(Found found) {
    if (found.value instanceof String || found.value instanceof Number) {
      return false;
    } else if (loader != null) {
      return true;
    }
    Integer earlier = leastSteps.get(found.value);
    leastSteps.merge(found.value, found.steps, Math::min);
    return earlier == null || found.steps < earlier;
  }

  private static String joined(String names, String name) {
    return names.length() < MAX_NAMES_CHARS ? names + OR + name : names;
  }

  /** The elements of a hash set have no names, since each side has them in another order. */
  private static Map<String, Object> partsByName(Object value, ValueWalker walker) {
    Map<String, Object> parts = new TreeMap<>();
    if (value instanceof Map<?, ?> map && map.size() <= MAX_PARTS_OF_A_FIELD) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        if (walker.partOf(entry.getKey()).kind() == PartKind.SCALAR) {
          parts.put(ValueWalker.textOf(entry.getKey()).replace(OR, "%7C"), entry.getValue());
        }
      }
    } else if (value instanceof List || value instanceof Object[]) {
      Iterator<Object> elements = walker.partOf(value).parts().iterator();
      for (int i = 0; elements.hasNext() && i < MAX_PARTS_OF_A_FIELD; i++) {
        parts.put(Integer.toString(i), elements.next());
      }
    } else if (!(value instanceof Collection || value instanceof Map)) {
      walker
          .fieldsOf(value.getClass())
          .forEach((name, field) -> parts.put(name, ValueWalker.read(field, value)));
    }
    return parts;
  }
}
