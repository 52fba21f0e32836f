package baton.client;

import static baton.client.ClientJson.MAPPER;
import static baton.client.ClientJson.content;
import static baton.client.ClientJson.isJdk;

import baton.Entity;
import baton.description.ContainerKinds;
import baton.description.DescriptionWriter;
import baton.description.Part;
import baton.description.PartKind;
import baton.description.ValueWalker;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Writes one call's arguments as JSON, with a description unless they are plain. It refuses what a
 * worker, which makes only the declared classes, could not make.
 */
final class ArgumentWriter {
  /** As deep as a worker reads. It also ends a cycle. */
  private static final int MAX_DEPTH = 256;

  private final ValueWalker walker;
  private final ObjectNode entry;
  private final Set<Object> identities = new HashSet<>();

  /** The names and indexes that lead to the part that is being written. */
  private final List<Object> path = new ArrayList<>();

  private final CallDigests digests;

  /** That part's place for the digests. It is null beneath a transient field, as in a cache. */
  private CallDigests.Place place = new CallDigests.Place(null, "");

  private boolean isExact;
  private boolean hasRecord;
  private boolean isDescribed;

  /** Whether a worker that knows no descriptions must refuse the call. */
  private boolean needsDescription;

  private ArgumentWriter(ValueWalker walker, ObjectNode entry) {
    this.walker = walker;
    this.entry = entry;
    digests = new CallDigests(walker);
  }

  /** Adds them to the call's entry in a batch. */
  static void write(
      List<Object> values, List<JavaType> types, ValueWalker walker, ObjectNode entry) {
    ArgumentWriter writer = new ArgumentWriter(walker, entry);
    ArrayNode json = entry.putArray("args");
    for (int i = 0; i < values.size(); i++) {
      json.add(writer.part(i, i, values.get(i), types.get(i)));
    }
    String description = null;
    if (writer.isDescribed || writer.needsDescription) {
      description = DescriptionWriter.describe(values.toArray(), walker, json.toString().length());
      entry.put("description", description);
    }
    if (writer.needsDescription) {
      entry.put("exact", "described");
    } else if (writer.isExact) {
      entry.put("exact", true);
    }
    String digests = writer.digests.text();
    if (digests != null) {
      entry.put("digests", digests);
    }
    if (writer.hasRecord) {
      ArgumentTrial.run(values.toArray(), description, walker);
    }
  }

  /** The step leads to its place for the digests, and is null if they must leave it out. */
  private JsonNode part(Object nameOrIndex, Object step, Object value, JavaType type) {
    path.add(nameOrIndex);
    if (path.size() > MAX_DEPTH) {
      throw new IllegalArgumentException(
          "an argument contains itself, or is nested over " + MAX_DEPTH + " deep");
    }
    CallDigests.Place outer = place;
    place = outer == null || step == null ? null : new CallDigests.Place(outer, step);
    try {
      return write(value, type);
    } finally {
      place = outer;
      path.remove(path.size() - 1);
    }
  }

  /** Takes note of something that JSON does not show, and that a worker must not ignore. */
  private void describe(String trait) {
    needsDescription = true;
    if (place != null) {
      digests.addTrait(place, trait);
    }
  }

  private JsonNode write(Object value, JavaType type) {
    if (value == null) {
      if (ClientJson.isOptional(type.getRawClass())) {
        describe("null");
      }
      return NullNode.instance;
    } else if (isOpen(value, type) && !isNatural(value)) {
      throw refusal(value, type, "declare its type, or use a String, Long, List or Map");
    }
    Part<Object> part = walker.partOf(value);
    Object identity = walker.identityOf(value, part);
    if ((identity != null && !identities.add(identity))
        || (part.kind() == PartKind.OBJECT && walker.constants().namesOf(value, walker) != null)) {
      isDescribed = true;
      needsDescription |= !(value instanceof Record); // A copy of a record is equal to it.
    }
    if (place != null) {
      digests.add(place, value, part, identity);
    }
    return switch (part.kind()) {
      case SCALAR -> scalar(value, type);
      case OPTIONAL -> {
        Object content = part.parts().stream().findAny().orElse(null);
        JsonNode json = content == null ? NullNode.instance : write(content, content(type));
        if (content != null && json.isNull()) {
          describe("present");
        }
        yield json;
      }
      case OBJECT -> fields(value, part, type);
      case OMITTED -> NullNode.instance;
      case ENTRY, UNKNOWN -> throw refusal(value, type, "it has no JSON form");
      default -> container(value, part, type);
    };
  }

  private JsonNode scalar(Object value, JavaType type) {
    if (value instanceof Entity entity) {
      boolean isNamedInFull = type.isAbstract() && !isJdk(type.getRawClass());
      if (!isNamedInFull && !type.hasRawClass(value.getClass())) {
        throw refusal(value, type, "declare its own class, an abstract one or an interface");
      }
      return new TextNode(isNamedInFull ? entity.toString() : entity.key());
    } else if (value instanceof Enum<?> || ClientJson.isTime(value.getClass())) {
      return new TextNode(ValueWalker.textOf(value));
    } else if (value.equals(-0.0) || value.equals(-0.0f)) {
      return new TextNode("-0.0"); // As a number it would be read as a decimal, which has one zero.
    }
    JsonNode json = MAPPER.valueToTree(value);
    isExact |= json.longValue() < 0; // It may be the bits of one of Kotlin's unsigned numbers.
    return json;
  }

  private JsonNode container(Object value, Part<Object> part, JavaType type) {
    if (part.kind() == PartKind.ARRAY) {
      if (!type.hasRawClass(value.getClass())) {
        throw refusal(value, type, "copy it to an array of the declared class");
      }
    } else if (part.type() != null) {
      throw refusal(value, type, "copy it to one of the JDK's lists, sets or maps");
    } else if (part.kind().isSorted()
        && ContainerKinds.nameOf(part.value()) == null
        && walker.constants().namesOf(part.value(), walker) == null) {
      throw refusal(
          value,
          type,
          "its order would be lost, so keep its comparator in a static final field, or copy it to a list");
    } else {
      needsDescription |=
          !walker.containers().isImplied(part, type.getRawClass())
              || (part.kind().isSorted() && !"natural".equals(ContainerKinds.nameOf(part.value())));
    }
    if (part.kind().isMap()) {
      return map(value, part, type);
    } else if ((type.hasRawClass(Collection.class) || type.hasRawClass(Iterable.class))
        && (value instanceof Set || part.kind() == PartKind.BAG)) {
      entry.withArrayProperty("unordered").add(pointer()); // A retry may have another order.
    }
    ArrayNode array = MAPPER.createArrayNode();
    for (Object element : part.parts()) {
      Object step = CallDigests.hasNoOrder(value, part) ? CallDigests.Place.ANY : array.size();
      array.add(part(array.size(), step, element, content(type)));
    }
    return array;
  }

  private String pointer() {
    return path.stream()
        .map(step -> "/" + step.toString().replace("~", "~0").replace("/", "~1"))
        .collect(Collectors.joining());
  }

  private JsonNode map(Object map, Part<Object> part, JavaType type) {
    isExact = true;
    JavaType keys = ClientJson.key(type);
    ObjectNode object = MAPPER.createObjectNode();
    for (Object each : part.parts()) {
      Map.Entry<?, ?> pair = (Map.Entry<?, ?>) each;
      JsonNode name = part("", CallDigests.Place.ANY, pair.getKey(), keys);
      boolean isTyped = name.isTextual() || (keys.isConcrete() && !keys.isJavaLangObject());
      if (name.isNull() || name.isContainerNode() || !isTyped || object.has(name.asText())) {
        throw refusal(
            map, type, "its keys must be distinct strings, numbers or enums, of a declared type");
      }
      object.set(name.asText(), part(name.asText(), name.asText(), pair.getValue(), content(type)));
    }
    return object;
  }

  private JsonNode fields(Object value, Part<Object> part, JavaType declared) {
    isExact = true;
    hasRecord |= value instanceof Record;
    isDescribed |= !(value instanceof Record);
    JavaType type = declared;
    ObjectNode object = MAPPER.createObjectNode();
    if (!ClientJson.variantsOf(declared.getRawClass()).isEmpty()) {
      object.put("@type", value.getClass().getSimpleName());
      type = ClientJson.subtype(declared, value.getClass());
    } else if (!declared.hasRawClass(value.getClass())) {
      throw refusal(value, declared, "declare its own class, or a sealed interface of records");
    }
    Iterator<Object> values = part.parts().iterator();
    for (Map.Entry<String, Field> field : walker.fieldsOf(value.getClass()).entrySet()) {
      Object held = values.next();
      if (!ValueWalker.isInJson(field.getKey(), field.getValue())) {
        needsDescription = true;
        if (!Modifier.isTransient(field.getValue().getModifiers())
            && walker.partOf(held).kind() == PartKind.SCALAR) {
          describe(field.getKey() + "=" + ValueWalker.textOf(held));
        }
      } else {
        JsonNode json = field(held, field.getValue(), type);
        if (!json.isNull() || walker.partOf(held).kind() != PartKind.OMITTED) {
          object.set(field.getKey(), json); // A lock is left to the constructor.
        }
      }
    }
    return object;
  }

  /** Only a worker knows whether a transient field is a cache, whose value it can do without. */
  private JsonNode field(Object value, Field field, JavaType owner) {
    int depth = path.size();
    boolean isTransient = Modifier.isTransient(field.getModifiers());
    try {
      return part(
          field.getName(),
          isTransient ? null : field.getName(),
          value,
          ClientJson.typeOf(field, owner));
    } catch (IllegalArgumentException refusal) {
      if (!isTransient) {
        throw refusal;
      }
      path.subList(depth, path.size()).clear();
      needsDescription = true;
      return NullNode.instance;
    }
  }

  private static IllegalArgumentException refusal(Object value, JavaType declared, String advice) {
    return new IllegalArgumentException(
        "a %s cannot be sent as a %s: %s"
            .formatted(value.getClass().getName(), declared.toCanonical(), advice));
  }

  /** Whether it is a type such as Object or Number, which does not say what to build. */
  private static boolean isOpen(Object value, JavaType declared) {
    return !declared.hasRawClass(value.getClass()) && ClientJson.isOpen(declared.getRawClass());
  }

  /** What a worker makes of each kind of JSON where the declared type is open. */
  private static boolean isNatural(Object value) {
    return value instanceof String
        || value instanceof Boolean
        || value instanceof Long
        || (value instanceof BigDecimal number && number.scale() != 0)
        || value instanceof List
        || value instanceof Map;
  }
}
