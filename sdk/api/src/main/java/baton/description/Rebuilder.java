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

  /** How a part that an object holds was reached. */
  private enum Access {
    OF_NEW_OBJECT,
    OF_CONSTANT,
    PRIVATE_TO_CONSTANT
  }

  private record Copier(GivenPart given, Object made) {}

  protected final ValueWalker walker;
  private final Map<Description, GivenPart> shared = new IdentityHashMap<>(0);
  private final Map<Description, ConstantNames.Constant> constants = new IdentityHashMap<>(0);

  /** The records whose constructors have copied a repeated part, by their rows. */
  private final Map<Description, Copier> copiers = new IdentityHashMap<>(0);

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
    if (!shared.isEmpty()) {
      buildConstants(given);
    }
    Object value = build(given);
    // An argument's constructors may have effects, so only a result's run twice.
    if (trustsSender() && !copiers.isEmpty() && forgetStale(given)) {
      value = build(given);
    }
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
   * Whether the sender may say anything, as a worker may. A caller gets a private constant, or a
   * private part of a constant, only if it could make one like it. It shares no other object that a
   * private field holds.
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
      } else if (trustsSender()) {
        return earlier;
      }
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
    if (earlier != null && !earlier.hasTheValueOf(given)) {
      throw new NotAsSent("one object is given with two values");
    } else if (earlier == null && given.isShared()) {
      shared.put(described, given);
    }
    return earlier == null ? given : earlier;
  }

  /** Constants come first, since every other use of their parts must get those very objects. */
  private void buildConstants(GivenPart given) throws ReflectiveOperationException {
    if (constantObjectOf(given) != null) {
      build(given);
    } else {
      for (GivenPart part : given.parts) {
        buildConstants(part);
      }
    }
  }

  /** Forgets each object that may hold what a copy has replaced, and says whether this is one. */
  private boolean forgetStale(GivenPart given) {
    boolean holdsStale = false;
    if (!given.isReplaced && !given.isConstant && !copiers.containsKey(given.described)) {
      for (GivenPart part : given.parts) {
        holdsStale |= forgetStale(part);
      }
    }
    given.isBuilt &= !holdsStale;
    return holdsStale || given.isReplaced;
  }

  private Object build(GivenPart given) throws ReflectiveOperationException {
    if (given.isBuilt) {
      return given.built;
    }
    ConstantNames.Constant constant = constantObjectOf(given);
    if (constant != null) {
      if (!constant.isPublic() && !trustsSender()) {
        requireInFull(given, make(given));
        requireInFull(given, constant.value());
      }
      given.isConstant = true;
      given.built = constant.value();
      shareParts(given, given.built, Access.OF_CONSTANT);
    } else {
      given.built = make(given);
    }
    given.isBuilt = true;
    return given.built;
  }

  private void requireInFull(GivenPart given, Object found) throws ReflectiveOperationException {
    DifferenceCheck.ofAllFields(walker).require(given, found);
  }

  private ConstantNames.Constant constantObjectOf(GivenPart given) {
    ConstantNames.Constant constant = given.kind == PartKind.OBJECT ? constantOf(given) : null;
    return constant != null && given.type.isInstance(constant.value()) ? constant : null;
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
    // Only one record holds the copy that its constructor made. A worker may not know it as one.
    Copier earlier = copiers.get(given.described);
    if (earlier != null && earlier.given.hasTheValueOf(given)) {
      return earlier.made;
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
      if (trustsSender() && given.type.isRecord()) {
        restoreOrders(made, given);
      }
      if (shareParts(given, made, Access.OF_NEW_OBJECT) && given.type.isRecord()) {
        copiers.put(given.described, new Copier(given, made));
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

  /**
   * A constant has its own parts, and a constructor may have copied those that it was given, at any
   * depth. Other uses of a repeated part then get what is held. Returns whether there was one.
   */
  private boolean shareParts(GivenPart given, Object owner, Access access)
      throws ReflectiveOperationException {
    List<Object> held = shared.isEmpty() ? null : new DifferenceCheck(walker).pair(given, owner);
    boolean isAnyReplaced = false;
    for (int i = 0; held != null && i < held.size(); i++) {
      boolean isPrivate =
          given.kind == PartKind.OBJECT
              && !trustsSender()
              && !given.type.isRecord()
              && Modifier.isPrivate(
                  walker.fieldsOf(given.type).get(given.names.get(i)).getModifiers());
      if (!isPrivate || access != Access.OF_NEW_OBJECT) {
        isAnyReplaced |=
            share(given.parts.get(i), held.get(i), isPrivate ? Access.PRIVATE_TO_CONSTANT : access);
      }
    }
    return isAnyReplaced;
  }

  private boolean share(GivenPart part, Object held, Access access)
      throws ReflectiveOperationException {
    if (held == null || part.isConstant || (part.isBuilt && part.built == held)) {
      return false;
    } else if (!part.isShared()) {
      return shareParts(part, held, access);
    } else if (access == Access.PRIVATE_TO_CONSTANT) {
      requireInFull(part, build(part));
      requireInFull(part, held);
    }
    shareParts(part, held, access);
    part.built = held;
    part.isBuilt = true;
    part.isReplaced = access == Access.OF_NEW_OBJECT;
    return true;
  }

  /** A constructor may pass elements through a hash table, which has another order on each side. */
  private void restoreOrders(Object record, GivenPart given) throws ReflectiveOperationException {
    for (int i = 0; i < given.parts.size(); i++) {
      Object kept = ValueWalker.read(walker.fieldsOf(given.type).get(given.names.get(i)), record);
      if (kept != given.parts.get(i).built
          && new DifferenceCheck(walker).differsOnlyInOrder(given.parts.get(i), kept)) {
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
      PartKind ordinary = given.kind.isMap() ? PartKind.LINKED_MAP : PartKind.LINKED_SET;
      if (!trustsSender()
          || walker.containers.kindFor(given.type, ordinary.isMap(), ordinary) != ordinary) {
        throw new NotAsSent("it is empty, and its type does not say which enum it holds");
      }
      given.kind = ordinary; // Its type lets no key be added that would show the difference.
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
