package baton.testkit.json;

import baton.Effect;
import baton.Entity;
import baton.NotFound;
import baton.World;
import baton.steps.calls.ExactObjects;
import baton.steps.calls.MergedKeys;
import baton.steps.calls.PlainClass;
import baton.steps.calls.UnsignedNumbers;
import baton.steps.release.CompilerRelease;
import baton.testkit.state.Fields;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads a workflow's arguments, left to right, once a worker's checks have accepted them. What the
 * application or a missing entity throws meanwhile comes as an {@link InvocationTargetException},
 * because it aborts the transaction.
 */
public final class Arguments {
  private static final List<Supplier<Collection<Object>>> COLLECTIONS =
      List.of(
          ArrayList::new,
          LinkedHashSet::new,
          TreeSet::new,
          ArrayDeque::new,
          LinkedList::new,
          PriorityQueue::new,
          Vector::new,
          Stack::new);

  private final DeclaredTypes types = new DeclaredTypes();
  private final Function<String, Class<? extends Entity>> entityClasses;

  /** Null but in the copy that reads the arguments of one exact call. */
  private final ExactObjects exact;

  public Arguments(Function<String, Class<? extends Entity>> entityClassesBySimpleName) {
    this(entityClassesBySimpleName, null);
  }

  private Arguments(Function<String, Class<? extends Entity>> entityClasses, ExactObjects exact) {
    this.entityClasses = entityClasses;
    this.exact = exact;
  }

  /** As {@link #read}, for a call of {@link ExactObjects}. */
  public Object[] readExactly(Class<?> owner, Method method, String json)
      throws ReflectiveOperationException {
    ExactObjects objects = new ExactObjects();
    Object[] values = new Arguments(entityClasses, objects).read(owner, method, json);
    objects.requireAsGiven();
    return values;
  }

  /** The owner is the class that the call names, which may have inherited the method. */
  public Object[] read(Class<?> owner, Method method, String json)
      throws ReflectiveOperationException {
    JsonNode given = Json.parseArguments(json);
    Parameter[] parameters = method.getParameters();
    Object[] values = new Object[parameters.length];
    for (int i = 0; i < values.length; i++) {
      JsonNode node = given.isArray() ? given.path(i) : given.path(parameters[i].getName());
      JavaType type =
          types.within(
              types.of(owner), method.getDeclaringClass(), parameters[i].getParameterizedType());
      values[i] = value(node, DeclaredTypes.asMarked(type, method, i));
    }
    return values;
  }

  /** Reads what an effect of that class is answered with. */
  public Object readAnswer(Class<?> effect, String json) throws ReflectiveOperationException {
    return value(Json.parseArguments(json), types.argument(types.of(effect), Effect.class, 0));
  }

  public static Entity entity(Class<? extends Entity> type, String key)
      throws InvocationTargetException {
    if (World.problemWithKey(key) instanceof String problem) {
      throw new IllegalArgumentException(problem);
    }
    try {
      return Entity.get(type, key);
    } catch (NotFound missing) {
      throw new InvocationTargetException(missing);
    }
  }

  private Object value(JsonNode node, JavaType type) throws ReflectiveOperationException {
    Class<?> raw = type.getRawClass();
    if (raw == Optional.class) {
      return node.isNull() || node.isMissingNode()
          ? Optional.empty()
          : Optional.of(value(node, type.containedTypeOrUnknown(0)));
    } else if (raw == OptionalInt.class) {
      return node.isNumber() ? OptionalInt.of(node.intValue()) : OptionalInt.empty();
    } else if (raw == OptionalLong.class) {
      return node.isNumber() ? OptionalLong.of(node.longValue()) : OptionalLong.empty();
    } else if (raw == OptionalDouble.class) {
      return value(node, types.of(Double.class)) instanceof Double number
          ? OptionalDouble.of(number)
          : OptionalDouble.empty();
    } else if ((node.isNull() || node.isMissingNode()) && !raw.isPrimitive()) {
      return null;
    } else if (DeclaredTypes.isUnsigned(type)) {
      return unsigned((BigInteger) ScalarReader.read(node, BigInteger.class), raw);
    } else if (ScalarReader.includes(raw)) {
      return ScalarReader.read(node, raw);
    } else if (raw.isArray()) {
      return array(node, type.getContentType());
    } else if (Iterable.class.isAssignableFrom(raw) && raw.getClassLoader() == null) {
      return collection(node, type);
    } else if (Map.class.isAssignableFrom(raw)) {
      return map(node, type);
    } else if (Results.isConcreteEntity(type)) {
      return entity(raw.asSubclass(Entity.class), node.asText());
    } else if (raw == Object.class) {
      return untyped(node);
    } else if (!DeclaredTypes.variantsOf(raw).isEmpty()) {
      Class<?> variant =
          DeclaredTypes.variantsOf(raw).stream()
              .filter(each -> each.getSimpleName().equals(node.path("@type").asText()))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          node + " has no @type that is a " + raw.getSimpleName()));
      return record(node.<ObjectNode>deepCopy().without("@type"), types.subtype(type, variant));
    } else if (Entity.class.isAssignableFrom(raw) || raw.isInterface()) {
      String[] name = node.asText().split("/", 2);
      return entity(entityClasses.apply(name[0]), name[1]);
    }
    return raw.isRecord() ? record(node, type) : plainObject(node, type);
  }

  private Number unsigned(BigInteger value, Class<?> primitive) throws InvocationTargetException {
    try {
      return UnsignedNumbers.bitsOf(value, primitive, exact != null);
    } catch (IllegalArgumentException outOfRange) {
      throw new InvocationTargetException(outOfRange);
    }
  }

  private Object untyped(JsonNode node) throws ReflectiveOperationException {
    return switch (node.getNodeType()) {
      case ARRAY -> collection(node, types.of(List.class));
      case OBJECT -> map(node, types.of(Map.class));
      case NUMBER -> node.numberValue();
      case BOOLEAN -> node.booleanValue();
      default -> node.textValue();
    };
  }

  private Object array(JsonNode node, JavaType elementType) throws ReflectiveOperationException {
    Object array = Array.newInstance(elementType.getRawClass(), node.size());
    for (int i = 0; i < node.size(); i++) {
      Array.set(array, i, value(node.get(i), elementType));
    }
    return array;
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private Object collection(JsonNode node, JavaType type) throws ReflectiveOperationException {
    Collection<Object> collection =
        type.hasRawClass(EnumSet.class)
            ? EnumSet.noneOf((Class) type.getContentType().getRawClass())
            : COLLECTIONS.stream()
                .map(Supplier::get)
                .filter(type.getRawClass()::isInstance)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(type + " has no JSON form"));
    for (JsonNode element : node) {
      Object value = value(element, types.argument(type, Iterable.class, 0));
      try {
        if (!collection.add(value)) {
          MergedKeys.requireKept(collection, value);
        }
      } catch (RuntimeException thrown) {
        throw new InvocationTargetException(thrown);
      }
    }
    return collection;
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private Object map(JsonNode node, JavaType type) throws ReflectiveOperationException {
    boolean sorted = !type.getRawClass().isAssignableFrom(LinkedHashMap.class);
    Class<?> keyClass = types.argument(type, Map.class, 0).getRawClass();
    Map<Object, Object> map =
        type.hasRawClass(EnumMap.class)
            ? new EnumMap(keyClass)
            : sorted ? new TreeMap<>() : new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> member : node.properties()) {
      Object key =
          keyClass == Object.class ? member.getKey() : ScalarReader.read(member.getKey(), keyClass);
      int size = map.size();
      map.put(key, value(member.getValue(), types.argument(type, Map.class, 1)));
      if (map.size() == size) {
        throw new InvocationTargetException(MergedKeys.refusalOf(key));
      }
    }
    return map;
  }

  private Object record(JsonNode node, JavaType type) throws ReflectiveOperationException {
    List<Field> fields = Fields.of(type.getRawClass());
    Object[] components = new Object[fields.size()];
    for (int i = 0; i < components.length; i++) {
      components[i] = value(node.path(fields.get(i).getName()), types.ofField(type, fields.get(i)));
    }
    Constructor<?> canonical =
        type.getRawClass()
            .getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return canonical.newInstance(components);
  }

  private Object plainObject(JsonNode node, JavaType type) throws ReflectiveOperationException {
    List<Field> fields =
        Fields.of(type.getRawClass()).stream().filter(field -> !field.isSynthetic()).toList();
    SequencedMap<String, Object> given = new LinkedHashMap<>();
    for (Field field : fields) {
      if (node.has(field.getName())) {
        given.put(field.getName(), value(node.get(field.getName()), types.ofField(type, field)));
      }
    }
    PlainClass plainClass = new PlainClass(type.getRawClass(), fields, CompilerRelease.NEWEST);
    if (plainClass.problemWith(given.keySet()) instanceof String problem) {
      throw new IllegalArgumentException(problem);
    }
    return exact == null ? plainClass.make(given) : exact.make(plainClass, given);
  }
}
