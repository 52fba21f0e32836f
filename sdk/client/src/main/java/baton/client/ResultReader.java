package baton.client;

import static baton.client.ClientJson.MAPPER;
import static baton.client.ClientJson.content;
import static baton.client.ClientJson.isJdk;
import static baton.client.ClientJson.key;

import baton.Entity;
import baton.description.Description;
import baton.description.NotAsSent;
import baton.description.Part;
import baton.description.PartKind;
import baton.description.Rebuilder;
import baton.description.ValueWalker;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Rebuilds a result from its JSON, its declared type and its description. Only a record's
 * constructor runs again. With no description, it takes only what the first two leave no doubt of.
 */
final class ResultReader extends Rebuilder {
  /** The most elements that a reply of 16 MB has. */
  private static final int MAX_PARTS = 16 << 20;

  static final String UNDESCRIBED =
      "the reply does not describe it, as those of code from before Baton 0.4.0 do not. Deploy the application again, or ask for a JsonNode";

  private final ClassLoader application;

  /** As in Java, an entity is one object however often it comes. */
  private final Map<Entity, Entity> entities = new HashMap<>();

  /**
   * Whether the type is the workflow's own. If the caller chose it, Jackson reads what it leaves
   * open.
   */
  private final boolean isDeclared;

  /** Code that 0.2.0 compiled gives none, even for an entity of a subclass. */
  private final boolean hasDetails;

  private ResultReader(Class<?> owner, boolean isDeclared, boolean hasDetails) {
    super(ApplicationClasses.walkerFor(owner));
    application = owner.getClassLoader();
    this.isDeclared = isDeclared;
    this.hasDetails = hasDetails;
  }

  /** The owner is the workflow's class, or else any of the application's. */
  static Object resultOf(JsonNode reply, JavaType type, Class<?> owner, boolean isDeclared) {
    if (type.hasRawClass(JsonNode.class)) {
      return reply.get("result");
    }
    String text = reply.at("/details/description").textValue();
    boolean isLenient =
        !isDeclared
            && isJdk(type.getRawClass())
            && (type.isContainerType() || type.isJavaLangObject());
    // The other details say that the JSON leaves a doubt.
    require(text != null || reply.path("details").isEmpty() || isLenient, UNDESCRIBED);
    try {
      return new ResultReader(owner, isDeclared, reply.has("details"))
          .read(reply.get("result"), type, text);
    } catch (IllegalArgumentException unreadable) {
      if (!isLenient) {
        throw unreadable;
      }
      return ClientScalars.asJacksonReads(reply.get("result"), type);
    }
  }

  private Object read(JsonNode json, JavaType type, String text) {
    try {
      return rebuild(source(json, type), text == null ? null : Description.parse(text, MAX_PARTS));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          String.valueOf(e.getCause() == null ? e : e.getCause()), e);
    }
  }

  private Source source(JsonNode json, JavaType type) {
    return described -> open(json == null ? NullNode.instance : json, type, described);
  }

  private Part<Source> open(JsonNode json, JavaType declared, Description described)
      throws ReflectiveOperationException {
    PartKind kind = described == null ? null : described.kind();
    if (declared.hasRawClass(JsonNode.class)) {
      return Part.leaf(PartKind.OMITTED, json);
    } else if (kind == PartKind.OMITTED
        || kind == PartKind.OVERRIDDEN
        || (kind == PartKind.NULL && !declared.isPrimitive())) {
      return Part.leaf(kind, null);
    }
    JavaType type = actualType(declared, described);
    Class<?> raw = type.getRawClass();
    if (ClientJson.isOptional(raw)) {
      boolean isWrapped = kind == PartKind.OPTIONAL;
      boolean isEmpty = isWrapped ? described.elements().isEmpty() : json.isNull();
      Source content = inner -> open(json, content(type), isWrapped ? inner : described);
      return Part.of(PartKind.OPTIONAL, raw, null, isEmpty ? List.of() : List.of(content));
    } else if (json.isNull()) {
      return Part.scalar(null);
    } else if (ClientJson.isOpen(raw) && !isDeclared) {
      return Part.leaf(PartKind.OMITTED, ClientScalars.asJacksonReads(json, type));
    } else if (raw == Map.Entry.class) {
      require(described != null || !isDeclared, UNDESCRIBED); // An entity in it has another form.
      require(json.has("key") && json.has("value"), "it is no entry of a map");
      return entry(
          json.get("key"),
          json.get("value"),
          type.containedTypeOrUnknown(0),
          type.containedTypeOrUnknown(1));
    } else if (type.isArrayType() || type.isCollectionLikeType() || raw == Iterable.class) {
      require(json.isArray(), "it is no array");
      List<Source> elements = new ArrayList<>();
      json.forEach(element -> elements.add(source(element, content(type))));
      return Part.of(
          type.isArrayType() ? PartKind.ARRAY : PartKind.LIST,
          raw,
          content(type).getRawClass(),
          elements);
    } else if (type.isMapLikeType()) {
      return map(json, type);
    } else if (isJdk(raw) || raw.isEnum() || type.isTypeOrSubTypeOf(Entity.class)) {
      require(
          described != null
              || isJdk(raw)
              || raw.isEnum()
              || (type.isConcrete() && (hasDetails || !ApplicationClasses.hasSubclass(raw))),
          UNDESCRIBED);
      require(
          !ClientJson.isOpen(raw), described == null ? UNDESCRIBED : "this client lacks its class");
      require(raw != String.class || json.isTextual() || !isDeclared, "it is no string");
      Object scalar = ClientScalars.read(json, raw, kind == PartKind.SCALAR ? described : null);
      return Part.scalar(
          scalar instanceof Entity entity
              ? entities.computeIfAbsent(entity, same -> same)
              : scalar);
    }
    return fields(json, variantOf(json, type), kind == PartKind.OBJECT ? described : null);
  }

  /**
   * The described class, if the declared type leaves room for it. Otherwise that type decides, so
   * that a client outlasts a deploy that renames or widens something.
   */
  private JavaType actualType(JavaType declared, Description described)
      throws ClassNotFoundException {
    Class<?> raw = declared.getRawClass();
    if (described == null || (Modifier.isFinal(raw.getModifiers()) && !raw.isArray())) {
      return declared;
    }
    PartKind kind = described.kind();
    if (described.type() == null) {
      Class<?> general =
          kind.isMap() ? Map.class : kind.isCollection() ? Iterable.class : Map.Entry.class;
      return ClientJson.isOpen(raw) && kind != PartKind.NULL
          ? MAPPER.constructType(general)
          : declared;
    }
    try {
      Class<?> actual = Class.forName(described.type(), false, application);
      require(!isDeclared || raw.isAssignableFrom(actual), "it is a " + actual.getName());
      return raw.isAssignableFrom(actual) ? ClientJson.subtype(declared, actual) : declared;
    } catch (ClassNotFoundException absent) {
      require(!isDeclared, "this client lacks the class " + described.type());
      return declared;
    }
  }

  private Part<Source> entry(JsonNode key, JsonNode value, JavaType keys, JavaType values) {
    return Part.of(PartKind.ENTRY, null, null, List.of(source(key, keys), source(value, values)));
  }

  private Part<Source> map(JsonNode json, JavaType type) {
    require(json.isContainerNode(), "it is no map");
    List<Source> entries = new ArrayList<>();
    if (json.isArray()) { // Its keys cannot be names.
      json.forEach(
          each ->
              entries.add(
                  row -> entry(each.get("key"), each.get("value"), key(type), content(type))));
    }
    for (Map.Entry<String, JsonNode> each : json.properties()) {
      entries.add(
          row -> entry(new TextNode(each.getKey()), each.getValue(), key(type), content(type)));
    }
    return Part.of(PartKind.LINKED_MAP, type.getRawClass(), key(type).getRawClass(), entries);
  }

  private static JavaType variantOf(JsonNode json, JavaType type) {
    List<Class<?>> variants =
        ClientJson.variantsOf(type.getRawClass()).stream()
            .filter(each -> each.getSimpleName().equals(json.path("@type").asText()))
            .distinct()
            .toList();
    require(variants.size() <= 1, "several of its records have the same name");
    return variants.isEmpty() ? type : ClientJson.subtype(type, variants.get(0));
  }

  private Part<Source> fields(JsonNode json, JavaType type, Description described) {
    require(described != null || type.isRecordType() || !isDeclared, UNDESCRIBED);
    require(json.isObject() && type.isConcrete() && !type.isThrowable(), "it is no such object");
    Map<String, Source> parts = new LinkedHashMap<>();
    walker
        .fieldsOf(type.getRawClass())
        .forEach(
            (name, field) -> {
              JavaType declared = ClientJson.typeOf(field, type);
              Description own = described == null ? null : described.field(name);
              if (own != null && !ValueWalker.isInJson(name, field)) {
                parts.put(name, source(new TextNode(String.valueOf(own.text())), declared));
              } else if (json.has(name) || own != null || type.isRecordType()) {
                require(json.has(name) || own != null || !isDeclared, "it lacks " + name);
                parts.put(name, source(json.get(name), declared));
              } else { // A worker leaves out caches, and an enclosing object that is never used.
                boolean mayLack = Modifier.isTransient(field.getModifiers()) || field.isSynthetic();
                require(mayLack || !isDeclared, "it lacks " + name);
              }
            });
    return new Part<>(
        PartKind.OBJECT, type.getRawClass(), null, List.copyOf(parts.keySet()), parts.values());
  }

  @Override
  protected Object makeObject(Class<?> type, Map<String, Object> values)
      throws ReflectiveOperationException {
    return Instantiator.withFields(type, walker.fieldsOf(type), values);
  }

  @Override
  protected Object makeContainer(Class<?> type) {
    require(
        walker.fieldsOf(type).values().stream().allMatch(ResultReader::isRestoredByFilling),
        "a reply has only the elements of a " + type.getName());
    JsonNode empty =
        Map.class.isAssignableFrom(type) ? MAPPER.createObjectNode() : MAPPER.createArrayNode();
    return MAPPER.convertValue(empty, type);
  }

  private static boolean isRestoredByFilling(Field field) {
    return Modifier.isTransient(field.getModifiers())
        || field.getDeclaringClass().getPackageName().equals("kotlin.collections");
  }

  @Override
  protected Comparator<?> orderFor(PartKind kind, Comparator<?> senders, List<Object> keys) {
    return ReplyOrder.of(senders, keys, kind == PartKind.PRIORITY_QUEUE);
  }

  @Override
  protected boolean trustsSender() {
    return true;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new NotAsSent(otherwise);
    }
  }
}
