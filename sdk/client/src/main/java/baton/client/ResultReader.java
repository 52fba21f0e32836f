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
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.time.ZoneId;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Date;
import java.util.EnumMap;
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

/** Makes the Java value of one result. A part's place is its JSON pointer, as in the reply. */
final class ResultReader {
  /** The place of a map's key, which is no pointer. */
  private static final String NOWHERE = "-";

  /**
   * By place, the classes of parts that are of a subclass, the times of dates, and the orders of
   * sorted collections. May be missing.
   */
  private final JsonNode details;

  private ResultReader(JsonNode details) {
    this.details = details;
  }

  static Object fromJson(JsonNode json, JsonNode details, JavaType type) {
    try {
      return new ResultReader(details).read(json, type, "");
    } catch (ReflectiveOperationException | JsonProcessingException e) {
      throw new IllegalArgumentException(e.toString(), e);
    }
  }

  private Object read(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    Class<?> raw = type.getRawClass();
    if (raw == JsonNode.class) {
      return json;
    } else if (raw == Optional.class) {
      return Optional.ofNullable(read(json, type.containedTypeOrUnknown(0), place));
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
    } else if (raw == BitSet.class) {
      BitSet bits = new BitSet();
      json.forEach(index -> bits.set(index.asInt()));
      return bits;
    } else if (raw == Map.Entry.class) {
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
    } else if (isJdk(raw) || raw.isEnum()) {
      return MAPPER.treeToValue(json, type);
    }
    for (Class<?> variant : variantsOf(raw)) {
      if (variant.getSimpleName().equals(json.path("@type").asText())) {
        return readFields(
            json, MAPPER.getTypeFactory().constructSpecializedType(type, variant), place);
      }
    }
    JavaType actual = actualType(type, place);
    return json.isTextual() ? readEntity(json.asText(), actual) : readFields(json, actual, place);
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
          ? MAPPER.getTypeFactory().constructSpecializedType(declared, actual)
          : declared; // The caller has asked for the result as another type.
    } else if (details.isMissingNode() && declared.isConcrete() && Subclasses.exist(raw)) {
      throw new IllegalArgumentException(
          "the reply does not say whether it is a %s or one of a subclass"
              .formatted(raw.getName()));
    }
    return declared;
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
    } else if (type.hasRawClass(Set.class)) {
      return new LinkedHashSet<>(values);
    }
    Collection<Object> collection = MAPPER.readValue("[]", type);
    collection.addAll(values);
    return collection;
  }

  private static boolean isQueue(Class<?> type) {
    return Queue.class.isAssignableFrom(type) && type.isAssignableFrom(PriorityQueue.class);
  }

  private Object readMap(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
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
          read(new TextNode(entry.getKey()), key(type), NOWHERE),
          readPart(json, entry.getKey(), content(type), place));
    }
    String order = details.path(place).asText("");
    Class<?> raw = type.getRawClass();
    if (raw.isAssignableFrom(TreeMap.class)
        && (SortedMap.class.isAssignableFrom(raw) || !order.isEmpty())) {
      return filled(new TreeMap<>(ReplyOrder.of(order, new ArrayList<>(map.keySet()))), map);
    }
    return filled(
        MAPPER.readValue(
            "{}",
            type.hasRawClass(EnumMap.class) ? type : MAPPER.constructType(type.getRawClass())),
        map);
  }

  private static Map<Object, Object> filled(
      Map<Object, Object> empty, Map<Object, Object> entries) {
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

  private Object readFields(JsonNode json, JavaType type, String place)
      throws ReflectiveOperationException, JsonProcessingException {
    Map<Field, Object> values = new LinkedHashMap<>();
    for (Field field : fields(type.getRawClass())) {
      values.put(field, readPart(json, field.getName(), typeOf(field, type), place));
    }
    if (type.isRecordType()) {
      Class<?>[] components = values.keySet().stream().map(Field::getType).toArray(Class<?>[]::new);
      Constructor<?> canonical = type.getRawClass().getDeclaredConstructor(components);
      canonical.setAccessible(true);
      return canonical.newInstance(values.values().toArray());
    }
    Object object = Instantiator.of(type.getRawClass());
    for (Map.Entry<Field, Object> entry : values.entrySet()) {
      entry.getKey().set(object, entry.getValue());
    }
    return object;
  }
}
