package baton.description;

import baton.Answer;
import baton.Entity;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.Charset;
import java.time.format.DateTimeFormatter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Takes a value apart, one level at a time. It is the only definition of what a value consists of.
 * This class knows the JDK's objects. A worker overrides the protected methods, since compiled code
 * has other collections, and copies of one object. Safe to share between threads.
 */
public class ValueWalker {
  /** Begins the name of an inherited field that another hides. */
  static final String HIDDEN = "super.";

  /** Those that their JSON says all about. */
  private static final Pattern VALUES =
      Pattern.compile(
          "java\\.lang\\.(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)"
              + "|java\\.math\\.Big.*|java\\.util\\.UUID|java\\.time\\.\\w+");

  /** Those that are compared by {@link #textOf}. */
  private static final Pattern TEXTS =
      Pattern.compile(
          "java\\.util\\.(Date|Currency|Locale|BitSet|regex\\.Pattern)|java\\.net\\.URI"
              + "|java\\.lang\\.StringBu.*|java\\.util\\.concurrent\\.atomic\\.Atomic(Boolean|Integer|Long)");

  /** The synthetic fields that javac and kotlinc give to what an object captures. */
  private static final Pattern CAPTURED = Pattern.compile("(val|this)?\\$.*");

  private enum Sort {
    VALUE,
    TEXT,
    CONTAINER,
    OTHER
  }

  final ContainerKinds containers = new ContainerKinds(this);
  private final Map<Class<?>, Sort> sorts = new ConcurrentHashMap<>();
  private final Map<Class<?>, Map<String, Field>> fields = new ConcurrentHashMap<>();
  private final ConstantNames constants;

  public ValueWalker(ConstantNames constants) {
    this.constants = constants;
  }

  public final ConstantNames constants() {
    return constants;
  }

  public final ContainerKinds containers() {
    return containers;
  }

  public final Part<Object> partOf(Object value) {
    if (value == null) {
      return Part.scalar(null);
    }
    Class<?> type = value.getClass();
    Sort sort = sortOf(type);
    if (sort == Sort.VALUE || sort == Sort.TEXT) {
      return Part.of(PartKind.SCALAR, classOfScalar(value), value, List.of());
    } else if (sort == Sort.CONTAINER) {
      return containers.partOf(value);
    } else if (type.isArray()) {
      return Part.of(PartKind.ARRAY, type, null, elementsOf(value));
    } else if (contentOfOptional(value) != null) {
      return Part.of(PartKind.OPTIONAL, type, null, contentOfOptional(value));
    } else if (value instanceof Map.Entry<?, ?> entry
        && (!isOwn(type) || type.getName().startsWith("kotlin."))) {
      return Part.of(PartKind.ENTRY, null, null, Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value instanceof Answer
        || value instanceof DateTimeFormatter
        || nameOf(type).equals("java.lang.Object")) {
      return Part.leaf(PartKind.OMITTED, null);
    } else if (!isOwn(type) || value instanceof Throwable || hasFieldsInTheJdk(type)) {
      return Part.leaf(PartKind.UNKNOWN, "it has no JSON form, as a lambda or a stream has none");
    }
    Map<String, Field> own = fieldsOf(type);
    List<Object> values = new ArrayList<>(own.size());
    own.values().forEach(field -> values.add(read(field, value)));
    return new Part<>(PartKind.OBJECT, type, null, List.copyOf(own.keySet()), values);
  }

  private Sort sortOf(Class<?> type) {
    Sort known = sorts.get(type);
    if (known == null) {
      if (Enum.class.isAssignableFrom(type)
          || Entity.class.isAssignableFrom(type)
          || VALUES.matcher(nameOf(type)).matches()) {
        known = Sort.VALUE;
      } else if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
        known = Sort.CONTAINER;
      } else {
        boolean isText =
            Charset.class.isAssignableFrom(type) || TEXTS.matcher(nameOf(type)).matches();
        known = isText ? Sort.TEXT : Sort.OTHER;
      }
      sorts.put(type, known);
    }
    return known;
  }

  private static Class<?> classOfScalar(Object value) {
    if (value instanceof Enum<?> constant) {
      return constant.getDeclaringClass();
    }
    return value instanceof Charset ? Charset.class : value.getClass();
  }

  /** Whether a scalar's JSON may not say all, so that a description has its text too. */
  final boolean needsText(Object scalar) {
    return sortOf(scalar.getClass()) == Sort.TEXT;
  }

  /**
   * Equal for two scalars of one class only if they are alike. It runs no code of the application.
   */
  public static String textOf(Object scalar) {
    if (scalar instanceof Enum<?> constant) {
      return constant.name();
    } else if (scalar instanceof Entity entity) {
      return entity.key();
    } else if (scalar instanceof Date date) {
      return Long.toString(date.getTime());
    } else if (scalar instanceof Pattern pattern) {
      return pattern.flags() + ":" + pattern;
    }
    return scalar.toString();
  }

  /** Either may be null. */
  static boolean isSameScalar(Object first, Object second) {
    return first instanceof Entity one && second instanceof Entity other
        ? one.getClass() == other.getClass() && one.key().equals(other.key())
        : Objects.equals(first, second);
  }

  private static List<Object> elementsOf(Object array) {
    return new AbstractList<>() {
      @Override
      public Object get(int index) {
        return Array.get(array, index);
      }

      @Override
      public int size() {
        return Array.getLength(array);
      }
    };
  }

  /** Null if it is no optional. */
  private static List<Object> contentOfOptional(Object value) {
    if (value instanceof Optional<?> any) {
      return any.isPresent() ? List.of(any.get()) : List.of();
    } else if (value instanceof OptionalInt number) {
      return number.isPresent() ? List.of(number.getAsInt()) : List.of();
    } else if (value instanceof OptionalLong number) {
      return number.isPresent() ? List.of(number.getAsLong()) : List.of();
    } else if (value instanceof OptionalDouble number) {
      return number.isPresent() ? List.of(number.getAsDouble()) : List.of();
    }
    return null;
  }

  private boolean hasFieldsInTheJdk(Class<?> type) {
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      if (!isOwn(each) && each != Object.class && each != Record.class && each != Number.class) {
        return true;
      }
    }
    return false;
  }

  /** Every field of the application's in an object of that class, inherited ones first. */
  public final Map<String, Field> fieldsOf(Class<?> type) {
    Map<String, Field> known = fields.get(type);
    if (known == null) {
      known = new LinkedHashMap<>();
      if (isOwn(type)) {
        known.putAll(type.getSuperclass() == null ? Map.of() : fieldsOf(type.getSuperclass()));
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers()) && isPartOfValue(field)) {
            field.setAccessible(true);
            put(known, field.getName(), field);
          }
        }
      }
      fields.put(type, known);
    }
    return known;
  }

  private static void put(Map<String, Field> fields, String name, Field field) {
    Field hidden = fields.put(name, field);
    if (hidden != null) {
      put(fields, HIDDEN + name, hidden);
    }
  }

  /** JSON has no name for a field that is hidden or captured. */
  public static boolean isInJson(String name, Field field) {
    return !name.startsWith(HIDDEN) && !field.isSynthetic();
  }

  static Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Equal for two parts only if they are one object, or null if the part has no identity that
   * counts. Java promises none for scalars, and nothing can change a read-only collection.
   */
  public final Object identityOf(Object value, Part<Object> part) {
    boolean counts =
        switch (part.kind()) {
          case OBJECT, ARRAY -> true;
          case SCALAR ->
              needsText(value) && nameOf(part.type()).matches(".*(BitSet|StringBu|Atomic).*");
          default -> part.kind().container != null && containers.isMutable(value);
        };
    return counts ? identityOf(value) : null;
  }

  /** An object, compared by its address. */
  private record Address(Object object) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Address that && that.object == object;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(object);
    }
  }

  protected Object identityOf(Object value) {
    return new Address(value);
  }

  protected boolean isSame(Object first, Object second) {
    return first == second;
  }

  /** Whether it is of the application or of a library, and not of the JDK. */
  protected boolean isOwn(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return !type.isHidden() && loader != null && loader != ClassLoader.getPlatformClassLoader();
  }

  protected boolean isPartOfValue(Field field) {
    return !field.isSynthetic() || CAPTURED.matcher(field.getName()).matches();
  }

  /** The name that both sides know the class by. */
  protected String nameOf(Class<?> type) {
    return type.getName();
  }

  /** The package, with its dot, of the collections that this side makes. */
  protected String packageOfContainers() {
    return "java.util.";
  }

  /** The comparator of a sorted container or of a view of one, and otherwise null. */
  protected Comparator<?> orderOf(Object container) {
    Comparator<?> order;
    if (container instanceof SortedMap<?, ?> map) {
      order = map.comparator();
    } else if (container instanceof SortedSet<?> set) {
      order = set.comparator();
    } else if (container instanceof PriorityQueue<?> queue) {
      order = queue.comparator();
    } else if (!isOwn(container.getClass())
        && keysOf(container) instanceof Set<?> keys
        && keys.spliterator().hasCharacteristics(Spliterator.SORTED)) {
      order = keys.spliterator().getComparator();
    } else {
      return null;
    }
    return order == null ? Comparator.naturalOrder() : order;
  }

  static Collection<?> keysOf(Object container) {
    return container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
  }

  /** False for a hash table or a view of one. A reversed set tells only by its interface. */
  protected boolean hasOrder(Object container) {
    Collection<?> keys = keysOf(container);
    return keys.spliterator().hasCharacteristics(Spliterator.ORDERED)
        || Arrays.stream(keys.getClass().getInterfaces())
            .anyMatch(each -> each.getName().startsWith("java.util.Sequenced"));
  }

  /** The JDK does not tell, but a clone keeps the setting. */
  @SuppressWarnings("unchecked")
  protected boolean isInAccessOrder(Object linkedMap) {
    var probe = (Map<Object, Object>) ((LinkedHashMap<?, ?>) linkedMap).clone();
    probe.clear();
    List.of(1, 2, 1).forEach(key -> probe.put(key, key));
    return probe.keySet().iterator().next().equals(2);
  }
}
