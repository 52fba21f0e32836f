package baton.description;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Makes one value from its JSON and its description, and refuses it unless it is just what they
 * say. The declared types come first: a description chooses only among what fits them.
 */
public abstract class Rebuilder {
  /** One place in the JSON, with its declared type. */
  public interface Source {
    /**
     * Runs no code of the application. A container is any collection's kind or any map's.
     *
     * @param described null if there is no description of this part
     */
    Part<Source> open(Description described) throws ReflectiveOperationException;
  }

  protected final ValueWalker walker;
  private final Map<Description, GivenPart> shared = new IdentityHashMap<>(0);
  private final Map<Description, ConstantNames.Constant> constants = new IdentityHashMap<>(0);

  protected Rebuilder(ValueWalker walker) {
    this.walker = walker;
  }

  /**
   * @throws NotAsSent if the value cannot be made as it was
   * @throws java.lang.reflect.InvocationTargetException with what a constructor has thrown
   */
  public final Object rebuild(Source source, Description described)
      throws ReflectiveOperationException {
    GivenPart given = read(source, described);
    Object value = build(given);
    new DifferenceCheck(walker).require(given, value);
    return value;
  }

  /** Makes an object that is no record, from the fields that were given. */
  protected abstract Object makeObject(Class<?> type, Map<String, Object> fields)
      throws ReflectiveOperationException;

  /** Makes an empty container of a class that no kind has. */
  protected Object makeContainer(Class<?> type) throws ReflectiveOperationException {
    throw new NotAsSent("a " + type.getName() + " cannot be made");
  }

  /** The order to sort those keys by. The sender's is null if this side does not have it. */
  protected Comparator<?> orderFor(PartKind kind, Comparator<?> senders, List<Object> keys) {
    if (senders == null) {
      throw new NotAsSent("its comparator is no constant of the application");
    }
    return senders;
  }

  /**
   * Whether the sender may say anything, as a worker may. A caller gets a private constant only if
   * it could make one like it, and shares no object that a private field holds.
   */
  protected abstract boolean trustsSender();

  private GivenPart read(Source source, Description described) throws ReflectiveOperationException {
    if (described != null && described.kind() == PartKind.UNKNOWN) {
      throw new NotAsSent(String.valueOf(described.text()));
    }
    Part<Source> part = source.open(described);
    GivenPart given = new GivenPart(part, described, walker);
    GivenPart earlier = given.isShared() ? shared.get(described) : null;
    if (earlier != null) {
      if (earlier.kind != given.kind
          || (given.kind.container == null && earlier.type != given.type)) {
        throw new NotAsSent("one object is given for two types");
      }
      return earlier;
    }
    boolean isDescribed = given.described != null;
    if (isDescribed
        && part.kind() != PartKind.OBJECT
        && described.elements().size() != part.parts().size()) {
      throw new NotAsSent("the description does not fit the JSON");
    }
    for (Source each : part.parts()) {
      int index = given.parts.size();
      Description beneath =
          !isDescribed
              ? null
              : part.kind() == PartKind.OBJECT
                  ? described.field(part.names().get(index))
                  : described.elements().get(index);
      try {
        given.parts.add(read(each, beneath));
      } catch (NotAsSent e) {
        throw given.locate(e, index);
      }
    }
    if (given.isShared()) {
      shared.put(described, given);
    }
    return given;
  }

  private Object build(GivenPart given) throws ReflectiveOperationException {
    if (given.isBuilt) {
      return given.built;
    }
    ConstantNames.Constant constant = given.kind == PartKind.OBJECT ? constantOf(given) : null;
    if (constant != null && given.type.isInstance(constant.value())) {
      if (!constant.isPublic() && !trustsSender()) {
        new DifferenceCheck(walker).require(given, make(given));
      }
      given.isConstant = true;
      given.built = constant.value();
      shareFieldsOf(given.built, given);
    } else {
      given.built = make(given);
    }
    given.isBuilt = true;
    return given.built;
  }

  private ConstantNames.Constant constantOf(GivenPart given) {
    String names = given.described == null ? null : given.described.constant();
    if (names != null && !constants.containsKey(given.described)) {
      constants.put(given.described, walker.constants().find(names, walker));
    }
    return names == null ? null : constants.get(given.described);
  }

  private Object make(GivenPart given) throws ReflectiveOperationException {
    for (int i = 0; i < given.parts.size(); i++) {
      try {
        build(given.parts.get(i));
      } catch (NotAsSent e) {
        throw given.locate(e, i);
      }
    }
    List<Object> parts = GivenPart.builtOf(given.parts);
    return switch (given.kind) {
      case OPTIONAL -> optionalOf(given.type, parts.isEmpty() ? null : parts.get(0));
      case ENTRY -> new AbstractMap.SimpleImmutableEntry<>(parts.get(0), parts.get(1));
      case ARRAY -> arrayOf(given.type, parts);
      case OBJECT -> objectOf(given, parts);
      default -> containerOf(given, parts);
    };
  }

  private static Object optionalOf(Class<?> type, Object content) {
    if (type == OptionalInt.class) {
      return content == null ? OptionalInt.empty() : OptionalInt.of((Integer) content);
    } else if (type == OptionalLong.class) {
      return content == null ? OptionalLong.empty() : OptionalLong.of((Long) content);
    } else if (type == OptionalDouble.class) {
      return content == null ? OptionalDouble.empty() : OptionalDouble.of((Double) content);
    }
    return Optional.ofNullable(content);
  }

  private static Object arrayOf(Class<?> type, List<Object> elements) {
    Object array = Array.newInstance(type.componentType(), elements.size());
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }

  private Object objectOf(GivenPart given, List<Object> parts) throws ReflectiveOperationException {
    for (GivenPart part : given.parts) {
      // Only one record holds the copy that its constructor made. A worker may not know it as one.
      if (given.type.isRecord() && given.type.isInstance(part.copiedBy)) {
        return part.copiedBy;
      }
    }
    Map<String, Field> fields = walker.fieldsOf(given.type);
    Map<String, Object> values = new LinkedHashMap<>();
    for (int i = 0; i < parts.size(); i++) {
      values.put(given.names.get(i), parts.get(i));
    }
    for (int i = 0; i < parts.size(); i++) {
      if (given.parts.get(i).kind == PartKind.OVERRIDDEN) {
        values.put(given.names.get(i), values.get(fields.get(given.names.get(i)).getName()));
      }
    }
    Object made =
        given.type.isRecord() ? recordOf(given.type, values) : makeObject(given.type, values);
    if (given.type.isInstance(made)) {
      shareFieldsOf(made, given);
      if (trustsSender() && given.type.isRecord()) {
        restoreOrders(made, given);
      }
    }
    return made;
  }

  private Object recordOf(Class<?> type, Map<String, Object> values)
      throws ReflectiveOperationException {
    List<Class<?>> types = new ArrayList<>();
    List<Object> arguments = new ArrayList<>();
    walker
        .fieldsOf(type)
        .forEach(
            (name, field) -> {
              types.add(field.getType());
              arguments.add(values.get(name));
            });
    Constructor<?> canonical = type.getDeclaredConstructor(types.toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return canonical.newInstance(arguments.toArray());
  }

  /** The object may hold a copy of a repeated part. Its later uses then get that copy. */
  private void shareFieldsOf(Object owner, GivenPart given) {
    for (int i = 0; i < given.parts.size(); i++) {
      GivenPart part = given.parts.get(i);
      Field field = walker.fieldsOf(given.type).get(given.names.get(i));
      if (part.isShared()
          && !part.isConstant
          && (trustsSender() || given.type.isRecord() || !Modifier.isPrivate(field.getModifiers()))
          && ValueWalker.read(field, owner) != null) {
        part.copiedBy = part.built == ValueWalker.read(field, owner) ? part.copiedBy : owner;
        part.built = ValueWalker.read(field, owner);
        part.isBuilt = true;
      }
    }
  }

  /** A constructor may pass elements through a hash table, which has another order on each side. */
  private void restoreOrders(Object record, GivenPart given) throws ReflectiveOperationException {
    for (int i = 0; i < given.parts.size(); i++) {
      Object kept = ValueWalker.read(walker.fieldsOf(given.type).get(given.names.get(i)), record);
      if (new DifferenceCheck(walker).differsOnlyInOrder(given.parts.get(i), kept)) {
        try {
          fill(kept, GivenPart.builtOf(given.parts.get(i).parts));
        } catch (UnsupportedOperationException readOnly) {
          // The last check refuses it.
        }
      }
    }
  }

  private Object containerOf(GivenPart given, List<Object> parts)
      throws ReflectiveOperationException {
    List<Object> keys = GivenPart.builtOf(given.keys());
    Class<?> keyClass = (Class<?>) given.value;
    if (given.kind.isSorted()) {
      given.order = orderFor(given.kind, sendersOrder(given), keys);
    } else if (!keyClass.isEnum() && !keys.isEmpty() && keys.get(0) instanceof Enum<?> constant) {
      keyClass = constant.getDeclaringClass();
    }
    if ((given.kind == PartKind.ENUM_SET || given.kind == PartKind.ENUM_MAP)
        && !keyClass.isEnum()) {
      throw new NotAsSent("it is empty, and its type does not say which enum it holds");
    }
    Object container =
        given.isOfItsOwnClass
            ? makeContainer(given.type)
            : walker.containers.newContainer(given.kind, given.order, keyClass);
    fill(container, parts);
    return container;
  }

  private Comparator<?> sendersOrder(GivenPart given) {
    if (given.described == null || !given.described.kind().isSorted()) {
      return trustsSender() ? null : Comparator.naturalOrder();
    } else if (given.described.text() != null) {
      return ContainerKinds.ORDERS.get(given.described.text());
    }
    ConstantNames.Constant constant = constantOf(given);
    return constant != null && constant.value() instanceof Comparator<?> order ? order : null;
  }

  @SuppressWarnings("unchecked") // The declared type has chosen the elements.
  private static void fill(Object container, List<Object> parts) {
    if (container instanceof Map<?, ?> map) {
      map.clear();
      for (Object part : parts) {
        var entry = (Map.Entry<?, ?>) part;
        ((Map<Object, Object>) map).put(entry.getKey(), entry.getValue());
      }
    } else {
      ((Collection<?>) container).clear();
      parts.forEach(((Collection<Object>) container)::add);
    }
  }
}
