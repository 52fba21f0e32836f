package baton.server.http.admin;

import baton.steps.calls.ClassDetails;
import baton.steps.calls.JsonKind;
import baton.steps.calls.Member;
import baton.steps.calls.Shape;
import baton.steps.calls.UnsignedNumbers;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Turns declared types into JSON Schema. Records and plain classes become named components. */
final class Schemas {
  /** A generic class may mention ever larger types. */
  private static final int MAX_NESTING = 40;

  private final ObjectNode components;
  private final Map<Shape, String> names = new HashMap<>();
  private final SchemaNames naming;
  private int nesting;

  Schemas(ObjectNode components, SchemaNames naming) {
    this.components = components;
    this.naming = naming;
  }

  /** The types that have become components. */
  Set<Shape> named() {
    return names.keySet();
  }

  static ObjectNode reference(String name) {
    return node().put("$ref", "#/components/schemas/" + name);
  }

  static ObjectNode typed(String type) {
    return node().put("type", type);
  }

  /** Any reference may be null, as in Java. */
  ObjectNode of(Shape shape) {
    ObjectNode schema = ofNonNull(shape);
    if (shape.raw().isPrimitive() || shape.form() == JsonKind.VOID || schema.isEmpty()) {
      return schema;
    }
    return either(schema, typed("null"));
  }

  /** An object with exactly these members. */
  ObjectNode object(List<Member> members, List<Member> required) {
    ObjectNode schema = typed("object").put("additionalProperties", false);
    ObjectNode properties = schema.putObject("properties");
    members.forEach(member -> properties.set(member.name(), of(member.shape())));
    ArrayNode requiredNames = schema.putArray("required");
    required.forEach(member -> requiredNames.add(member.name()));
    return schema;
  }

  private ObjectNode ofNonNull(Shape shape) {
    if (shape.isUnsigned()) {
      ObjectNode schema = typed("integer").put("minimum", 0);
      // A generator takes a number with a maximum for one that a double can hold.
      return shape.raw() == long.class
          ? schema
          : schema.put("maximum", UnsignedNumbers.maxOf(shape.raw()));
    }
    return switch (shape.form()) {
      case VOID -> typed("null");
      case BOOLEAN -> typed("boolean");
      case BYTE -> integer(Byte.MIN_VALUE, Byte.MAX_VALUE);
      case SHORT -> integer(Short.MIN_VALUE, Short.MAX_VALUE);
      case INT -> typed("integer").put("format", "int32");
      case LONG -> typed("integer").put("format", "int64");
      case BIG_INTEGER -> typed("integer");
      case BIG_DECIMAL -> typed("number");
      case FLOAT, DOUBLE -> fraction();
      case CHAR -> typed("string").put("minLength", 1).put("maxLength", 1);
      case STRING -> typed("string");
      case UUID -> typed("string").put("format", "uuid");
      case TIME -> typed("string").put("description", "An ISO-8601 " + shape);
      case ENUM -> choice(shape.constants());
      case OPTIONAL -> ofNonNull(shape.element());
      case ARRAY, COLLECTION -> typed("array").set("items", of(shape.element()));
      case MAP -> map(shape);
      case RECORD, PLAIN -> isAbstract(shape) ? node() : component(shape);
      case SEALED -> variants(shape);
      case ENTITY -> typed("string").put("description", "The key of an entity of class " + shape);
      case SOME_ENTITY -> node().put("description", "Some " + shape + "; an entity is Class/key");
      case OTHER -> node();
    };
  }

  private ObjectNode map(Shape shape) {
    if (shape.isAlwaysEntries()) {
      return entries(shape);
    } else if (shape.hasCompositeKeys()) { // A jar of 0.3.0 writes an empty one as an object.
      return either(entries(shape), typed("object").put("additionalProperties", false));
    }
    ObjectNode object = typed("object").set("additionalProperties", of(shape.element()));
    boolean mayHaveAnyKey =
        ClassDetails.isOpen(shape.key().raw()) || shape.key().raw().isInterface();
    return mayHaveAnyKey ? either(object, entries(shape)) : object;
  }

  private ObjectNode entries(Shape map) {
    ObjectNode entry = typed("object").put("additionalProperties", false);
    entry.withObjectProperty("properties").set("key", of(map.key()));
    entry.withObjectProperty("properties").set("value", of(map.element()));
    entry.putArray("required").add("key").add("value");
    return typed("array").set("items", entry);
  }

  private static ObjectNode either(ObjectNode one, ObjectNode other) {
    ObjectNode schema = node();
    schema.putArray("anyOf").add(one).add(other);
    return schema;
  }

  private ObjectNode variants(Shape sealed) {
    if (!names.containsKey(sealed) && nesting < MAX_NESTING) {
      ArrayNode options = components.putObject(newName(sealed)).putArray("oneOf");
      nesting++;
      sealed
          .variants()
          .forEach(
              (name, variant) -> {
                ObjectNode schema = fields(variant);
                schema
                    .withObjectProperty("properties")
                    .set(Shape.TYPE_MEMBER, choice(List.of(name)));
                schema.withArrayProperty("required").add(Shape.TYPE_MEMBER);
                options.add(schema);
              });
      nesting--;
    }
    return names.containsKey(sealed) ? reference(names.get(sealed)) : node();
  }

  private String newName(Shape shape) {
    String wanted = naming.of(shape);
    String name = wanted;
    for (int suffix = 2; components.has(name); suffix++) {
      name = wanted + suffix;
    }
    names.put(shape, name);
    return name;
  }

  private ObjectNode fields(Shape shape) {
    List<Member> required =
        shape.fields().stream()
            .filter(field -> shape.form() == JsonKind.RECORD && field.shape().raw().isPrimitive())
            .toList();
    return object(shape.fields(), required);
  }

  private static boolean isAbstract(Shape shape) {
    return Modifier.isAbstract(shape.raw().getModifiers());
  }

  private ObjectNode component(Shape shape) {
    if (!names.containsKey(shape) && nesting < MAX_NESTING) {
      ObjectNode schema = components.putObject(newName(shape));
      nesting++;
      schema.setAll(fields(shape));
      nesting--;
    }
    return names.containsKey(shape) ? reference(names.get(shape)) : node();
  }

  private static ObjectNode integer(int minimum, int maximum) {
    return typed("integer").put("minimum", minimum).put("maximum", maximum);
  }

  private static ObjectNode fraction() {
    return either(typed("number"), choice(List.of("NaN", "Infinity", "-Infinity")));
  }

  static ObjectNode choice(List<String> constants) {
    ObjectNode schema = typed("string");
    constants.forEach(schema.putArray("enum")::add);
    return schema;
  }

  private static ObjectNode node() {
    return JsonNodeFactory.instance.objectNode();
  }
}
