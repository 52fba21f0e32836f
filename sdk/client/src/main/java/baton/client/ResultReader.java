package baton.client;

import static baton.client.ClientJson.MAPPER;
import static baton.client.ClientJson.content;
import static baton.client.ClientJson.fields;
import static baton.client.ClientJson.isConcreteEntity;
import static baton.client.ClientJson.isJdk;
import static baton.client.ClientJson.isTime;
import static baton.client.ClientJson.key;
import static baton.client.ClientJson.typeOf;
import static baton.client.ClientJson.variantsOf;

import baton.Entity;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Date;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes the Java value of one result. A part's place is its JSON pointer, as in the reply. */
final class ResultReader {
  /** The place of a map's key, which is no pointer. */
  private static final String NOWHERE = "-";

  /**
   * By place, the classes of parts that are of a subclass, the times of dates, and the orders of
   * sorted collections. May be missing.
   */
  private final JsonNode details;

  private final OpenParts openParts;

  private ResultReader(JsonNode details, OpenParts openParts) {
    this.details = details;
    this.openParts = openParts;
  }

  static Object fromJson(JsonNode json, JsonNode details, JavaType type, OpenParts openParts) {
    try {
      return new ResultReader(details, openParts).read(json, type, "");
    } catch (ReflectiveOperationException | JsonProcessingException e) {
      throw new IllegalArgumentException(e.toString(), e);
    }
  }

  static Map<Field, Object> fieldsOfArgument(JsonNode json, JavaType type)
      throws ReflectiveOperationException, JsonProcessingException {
    JsonNode none = MAPPER.createObjectNode();
    return new ResultReader(none, new OpenParts(none, null, false)).valuesOfFields(json, type, "");
  }

  private Object read(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    Class<?> raw = type.getRawClass();
    if (raw == JsonNode.class) {
      return json;
    } else if (json.isNull() && openParts.isExact() && details.has("lost:" + place)) {
      throw new IllegalArgumentException(
          "a part has no JSON form, as a stream or a lambda has none");
    } else if (OpenParts.isOpen(raw)) {
      return readOpen(json, type, place);
    } else if (raw == Optional.class) {
      JavaType inner = type.containedTypeOrUnknown(0);
      return Optional.ofNullable(
          OpenParts.isOpen(inner.getRawClass())
              ? readBare(json, inner, place)
              : read(json, inner, place));
    } else if (raw == AtomicReference.class) {
      throw new IllegalArgumentException("a reply leaves out what an AtomicReference holds");
    } else if (raw == OptionalInt.class) {
      return json.isNull() ? OptionalInt.empty() : OptionalInt.of(json.asInt());
    } else if (raw == OptionalLong.class) {
      return json.isNull() ? OptionalLong.empty() : OptionalLong.of(json.asLong());
    } else if (raw == OptionalDouble.class) {
      return json.isNull()
          ? OptionalDouble.empty()
          : OptionalDouble.of(MAPPER.treeToValue(json, double.class));
    } else if (json.isNull()) {
      return null;
    } else if (raw.isPrimitive() && details.path(place).asText().equals("unsigned")) {
      return bitsOfUnsigned(json.bigIntegerValue(), raw);
    } else if (raw == BitSet.class) {
      BitSet bits = new BitSet();
      json.forEach(index -> bits.set(index.asInt()));
      return bits;
    } else if (raw == Map.Entry.class) {
      require(json.has("key") && json.has("value"), "a part is no entry of a map");
      if (namesAnEntity(type)) { // It would be "Class/key", which may be a key as well.
        throw new IllegalArgumentException("an entity in a map's entry cannot be read");
      }
      return new AbstractMap.SimpleImmutableEntry<>(
          readPart(json, "key", type.containedTypeOrUnknown(0), place),
          readPart(json, "value", type.containedTypeOrUnknown(1), place));
    } else if (type.isArrayType() || type.isCollectionLikeType() || raw == Iterable.class) {
      return readElements(json, type, place);
    } else if (type.isMapLikeType()) {
      return readMap(json, type, place);
    } else if (isTime(raw)) {
      return ZoneId.class.isAssignableFrom(raw)
          ? ZoneId.of(json.asText())
          : raw.getMethod("parse", CharSequence.class).invoke(null, json.asText());
    } else if (raw == Date.class) {
      return readDate(place);
    } else if (raw.isEnum()) {
      return constantsNamed(json, raw).stream()
          .findAny()
          .orElseThrow(
              () -> new IllegalArgumentException(raw.getName() + " has no constant " + json));
    } else if (raw == Pattern.class) {
      require(details.path(place).isTextual(), "the reply has only the text of a pattern");
      return Pattern.compile(json.asText(), details.get(place).asInt());
    } else if (isJdk(raw)) {
      require(
          raw != String.class || json.isTextual() || !openParts.isExact(), "a part is no string");
      return MAPPER.treeToValue(json, type);
    } else if (json.isTextual() && isClosed(raw) && constantsNamed(json, raw).size() == 1) {
      return constantsNamed(json, raw).get(0);
    }
    List<Class<?>> variants =
        variantsOf(raw).stream()
            .distinct()
            .filter(each -> each.getSimpleName().equals(json.path("@type").asText()))
            .toList();
    require(variants.size() <= 1, "several of its records have the same name");
    if (!variants.isEmpty()) {
      return readFields(json, subtype(type, variants.get(0)), place);
    } else if (isConcreteEntity(type) && details.has("class:" + place)) {
      return readBare(
          json, type, place); // The worker did not know this type, and wrote "Class/key".
    }
    JavaType actual = actualType(type, place);
    return json.isTextual() ? readEntity(json.asText(), actual) : readFields(json, actual, place);
  }

  /** Kotlin holds an unsigned number in the signed type of the same size, with the top bit set. */
  private static Object bitsOfUnsigned(BigInteger value, Class<?> primitive) {
    Object bits =
        switch (value.bitLength()) {
          case Byte.SIZE -> (Object) value.byteValue();
          case Short.SIZE -> (Object) value.shortValue();
          case Integer.SIZE -> (Object) value.intValue();
          default -> (Object) value.longValue();
        };
    require(boxOf(primitive).isInstance(bits), "an unsigned number is of another size");
    return bits;
  }

  private Object readOpen(JsonNode json, JavaType declared, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    Class<?> optional = openParts.optionalAt(place);
    if (optional == null) {
      return readBare(json, declared, place);
    }
    return read(json, MAPPER.constructType(optional), place);
  }

  /** Reads a part of an open type, without any optional around it. */
  private Object readBare(JsonNode json, JavaType declared, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    return json.isNull() ? null : readAs(openParts.classAt(place, json), json, declared, place);
  }

  /**
   * A null class leaves the choice to Jackson. So does a constant that the client lacks, and any
   * part that cannot be read as its class if the caller chose the type.
   */
  private Object readAs(Class<?> actual, JsonNode json, JavaType declared, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    if (actual == null || (actual.isEnum() && constantsNamed(json, actual).isEmpty())) {
      return MAPPER.treeToValue(json, declared);
    }
    try {
      return Entity.class.isAssignableFrom(actual)
          ? Entities.named(actual.asSubclass(Entity.class), json.asText().split("/", 2)[1])
          : read(json, MAPPER.constructType(actual), place);
    } catch (IllegalArgumentException | JsonProcessingException | ReflectiveOperationException e) {
      if (openParts.isExact()) {
        throw e;
      }
      return MAPPER.treeToValue(json, declared);
    }
  }

  /** Those of an enum, or of the enums that a sealed interface permits. */
  private static List<Object> constantsNamed(JsonNode name, Class<?> type) {
    if (type.isEnum()) {
      return Stream.<Object>of(type.getEnumConstants())
          .filter(constant -> ((Enum<?>) constant).name().equals(name.asText()))
          .toList();
    }
    return Stream.of(type.isSealed() ? type.getPermittedSubclasses() : new Class<?>[0])
        .flatMap(each -> constantsNamed(name, each).stream())
        .distinct()
        .toList();
  }

  /** Whether it has no subtype that any enum could implement. */
  private static boolean isClosed(Class<?> type) {
    return !type.isInterface()
        || (type.isSealed()
            && Stream.of(type.getPermittedSubclasses()).allMatch(ResultReader::isClosed));
  }

  private Object readKey(String name, JavaType type, String placeOfMap)
      throws ReflectiveOperationException, JsonProcessingException {
    JsonNode json = new TextNode(name);
    return OpenParts.isOpen(type.getRawClass())
            || (isConcreteEntity(type) && details.has("keys:" + placeOfMap))
        ? readAs(openParts.classOfKeysAt(placeOfMap), json, type, NOWHERE)
        : read(json, type, NOWHERE);
  }

  private Object readPart(JsonNode whole, String name, JavaType type, String placeOfWhole)
      throws ReflectiveOperationException, JsonProcessingException {
    return read(
        whole.has(name) ? whole.get(name) : NullNode.instance, type, inside(placeOfWhole, name));
  }

  private String inside(String place, Object nameOrIndex) {
    return details.isEmpty()
        ? NOWHERE
        : place + "/" + nameOrIndex.toString().replace("~", "~0").replace("/", "~1");
  }

  /** Code that 0.2.0 compiled gives no details, and neither do the replies that it stored. */
  private JavaType actualType(JavaType declared, String place) throws ClassNotFoundException {
    Class<?> raw = declared.getRawClass();
    if (details.path(place).isTextual()) {
      Class<?> actual = Class.forName(details.get(place).asText(), false, raw.getClassLoader());
      return raw.isAssignableFrom(actual)
          ? subtype(declared, actual)
          : declared; // The caller has asked for the result as another type.
    } else if (details.isMissingNode() && declared.isConcrete() && Subclasses.exist(raw)) {
      throw new IllegalArgumentException(
          "the reply does not say whether it is a %s or one of a subclass"
              .formatted(raw.getName()));
    }
    return declared;
  }

  /** Kotlin leaves a supertype raw if one of its arguments is {@code Nothing}. */
  private static JavaType subtype(JavaType declared, Class<?> actual) {
    try {
      return MAPPER.getTypeFactory().constructSpecializedType(declared, actual);
    } catch (IllegalArgumentException rawSupertype) {
      return MAPPER.constructType(actual);
    }
  }

  /** A date's text has no milliseconds in the replies of 0.2.1. */
  private Date readDate(String place) {
    if (!details.path(place).isTextual()) {
      throw new IllegalArgumentException("the reply has only the text of a date");
    }
    return new Date(Long.parseLong(details.get(place).asText()));
  }

  private static boolean namesAnEntity(JavaType type) {
    return isConcreteEntity(type)
        || (type.isArrayType() && namesAnEntity(type.getContentType()))
        || type.getBindings().getTypeParameters().stream().anyMatch(ResultReader::namesAnEntity);
  }

  private Object readElements(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    require(json.isArray(), "a part is no array");
    List<Object> values = new ArrayList<>();
    for (JsonNode element : json) {
      values.add(read(element, content(type), inside(place, values.size())));
    }
    if (type.isArrayType()) {
      Object array = Array.newInstance(type.getRawClass().componentType(), values.size());
      for (int i = 0; i < values.size(); i++) {
        Array.set(array, i, values.get(i));
      }
      return array;
    }
    String order = details.path(place).asText("");
    Class<?> raw = type.getRawClass();
    if (raw == PriorityQueue.class || (isQueue(raw) && !order.isEmpty())) {
      return ReplyOrder.queueOf(order, values);
    } else if (raw.isAssignableFrom(TreeSet.class)
        && (SortedSet.class.isAssignableFrom(raw) || !order.isEmpty())) {
      Set<Object> sorted = new TreeSet<>(ReplyOrder.of(order, values));
      sorted.addAll(values);
      return sorted;
    } else if (type.hasRawClass(Iterable.class)) {
      return values;
    } else if (raw == Set.class || raw == HashSet.class) {
      return new LinkedHashSet<>(values);
    }
    requireNoFields(raw);
    Collection<Object> collection = MAPPER.readValue("[]", type);
    collection.clear(); // Its constructor may have added some.
    collection.addAll(values);
    return collection;
  }

  private static boolean isQueue(Class<?> type) {
    return Queue.class.isAssignableFrom(type) && type.isAssignableFrom(PriorityQueue.class);
  }

  private Object readMap(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    require(json.isContainerNode(), "a part is no map");
    Map<Object, Object> map = new LinkedHashMap<>();
    if (json.isArray()) { // Its keys cannot be names.
      for (int i = 0; i < json.size(); i++) {
        map.put(
            readPart(json.get(i), "key", key(type), inside(place, i)),
            readPart(json.get(i), "value", content(type), inside(place, i)));
      }
    } else if (details.path(place).isNull()) {
      throw new IllegalArgumentException("the keys of a map do not say which are of a subclass");
    }
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      map.put(
          readKey(entry.getKey(), key(type), place),
          readPart(json, entry.getKey(), content(type), place));
    }
    String order = details.path(place).asText("");
    Class<?> raw = type.getRawClass();
    if (raw.isAssignableFrom(TreeMap.class)
        && (SortedMap.class.isAssignableFrom(raw) || !order.isEmpty())) {
      return filled(new TreeMap<>(ReplyOrder.of(order, new ArrayList<>(map.keySet()))), map);
    } else if (raw.isInstance(map)) {
      return map;
    }
    requireNoFields(raw);
    return filled(
        MAPPER.readValue(
            "{}",
            type.hasRawClass(EnumMap.class) ? type : MAPPER.constructType(type.getRawClass())),
        map);
  }

  private static Map<Object, Object> filled(
      Map<Object, Object> empty, Map<Object, Object> entries) {
    empty.clear(); // Its constructor may have put some.
    entries.forEach(empty::put);
    return empty;
  }

  /** JSON has only the simple class name, so it is looked for around the declared type. */
  private Object readEntity(String text, JavaType type) throws ClassNotFoundException {
    Class<?> declared = type.getRawClass();
    if (isConcreteEntity(type)) {
      return Entities.named(declared.asSubclass(Entity.class), text);
    }
    String[] classAndKey = text.split("/", 2);
    String prefix = declared.getName();
    prefix = prefix.substring(0, prefix.length() - declared.getSimpleName().length());
    Class<?> found = Class.forName(prefix + classAndKey[0], false, declared.getClassLoader());
    return Entities.named(found.asSubclass(Entity.class), classAndKey[1]);
  }

  private Map<Field, Object> valuesOfFields(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    Map<Field, Object> values = new LinkedHashMap<>();
    for (Field field : ClientJson.fieldsByName(type.getRawClass()).values()) {
      // A worker leaves out the transient fields that are caches.
      if (json.has(field.getName()) || !Modifier.isTransient(field.getModifiers())) {
        require(json.has(field.getName()) || !openParts.isExact(), "it lacks " + field.getName());
        values.put(field, readPart(json, field.getName(), typeOf(field, type), place));
      }
    }
    return values;
  }

  private Object readFields(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    require(json.isObject(), "a part is no object");
    require(!type.isThrowable(), "a reply leaves out an exception's message and cause");
    Map<Field, Object> values = valuesOfFields(json, type, place);
    if (type.isRecordType()) {
      return Remaking.makeResult(type.getRawClass(), values);
    }
    Object object = Instantiator.of(type.getRawClass());
    Map<String, Object> named = new LinkedHashMap<>();
    values.forEach((field, value) -> named.put(field.getName(), value));
    for (Field field : fields(type.getRawClass())) {
      Object value = named.get(field.getName());
      // An overridden property gets the same value, since a constructor mostly passes it on.
      if (values.containsKey(field) || boxOf(field.getType()).isInstance(value)) {
        field.set(object, value);
      }
    }
    return ResultConstants.constantLike(object);
  }

  private static Class<?> boxOf(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  /** Whether a new collection with the same elements has all that this field says. */
  private static boolean isRestored(Field field, Class<?> container) {
    return Modifier.isTransient(field.getModifiers())
        || field.getDeclaringClass().getPackageName().equals("kotlin.collections")
        || (Modifier.isFinal(field.getModifiers())
            && field.getType().isPrimitive()
            && Stream.of(container.getDeclaredConstructors())
                .allMatch(each -> each.getParameterCount() == 0));
  }

  private static void requireNoFields(Class<?> container) {
    require(
        fields(container).stream().allMatch(field -> isRestored(field, container)),
        "a reply has only the elements of a " + container.getName());
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
