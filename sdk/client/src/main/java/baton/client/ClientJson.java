package baton.client;

import baton.Entity;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The contract's JSON forms, on the client's side. Jackson does the scalars. The rest is walked
 * here, since an entity's form depends on its declared type and no getter or annotation counts.
 */
final class ClientJson {
  /** A result's own 1,000 levels, and the reply around it. */
  private static final int MAX_DEPTH = 1_010;

  static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  // A map's keys can overflow the table of names, and valid JSON then fails.
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints( // A worker bounds its replies, and each must be readable.
                      StreamReadConstraints.builder()
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxNestingDepth(MAX_DEPTH)
                          .build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private static final Pattern BACKSLASH_OR_SURROGATE =
      Pattern.compile("(?i)\\\\(?:\\\\|u(d[89a-f]\\p{XDigit}{2}))");

  private ClientJson() {}

  /** Every fraction becomes a decimal, but for the negative zero, which no decimal is. */
  static JsonNode parse(byte[] json) throws IOException {
    try (JsonParser parser =
        new JsonParserDelegate(MAPPER.createParser(textOf(json))) {
          @Override
          public boolean isNaN() throws IOException {
            return getText().equals("-0.0"); // So Jackson reads it as a double.
          }
        }) {
      JsonNode tree = MAPPER.readTree(parser);
      return tree == null ? MissingNode.getInstance() : tree;
    }
  }

  /** Jackson takes half of a surrogate pair in a name only if it is not escaped. */
  private static String textOf(byte[] json) {
    return BACKSLASH_OR_SURROGATE
        .matcher(new String(json, StandardCharsets.UTF_8))
        .replaceAll(
            escape ->
                escape.group(1) == null
                    ? "$0"
                    : Character.toString(Integer.parseInt(escape.group(1), 16)));
  }

  static JsonNode toJson(Object value, JavaType type) {
    if (value == null) {
      return NullNode.instance;
    }
    ExactArguments.require(value, type);
    if (value instanceof Entity entity) {
      return new TextNode(isConcreteEntity(type) ? entity.key() : entity.toString());
    } else if (value instanceof Enum<?> constant) {
      return new TextNode(constant.name());
    } else if (value instanceof Optional<?> optional) {
      JsonNode inner = toJson(optional.orElse(null), type.containedTypeOrUnknown(0));
      if (optional.isPresent() && inner.isNull()) {
        throw ExactArguments.refusal(value, type, "it would arrive empty");
      }
      return inner;
    } else if (value instanceof OptionalInt number) {
      return number.isEmpty() ? NullNode.instance : MAPPER.valueToTree(number.getAsInt());
    } else if (value instanceof OptionalLong number) {
      return number.isEmpty() ? NullNode.instance : MAPPER.valueToTree(number.getAsLong());
    } else if (value instanceof OptionalDouble number) {
      return toJson(
          number.isEmpty() ? null : number.getAsDouble(), MAPPER.constructType(double.class));
    } else if (Double.valueOf(-0.0).equals(value) || Float.valueOf(-0.0f).equals(value)) {
      return new TextNode("-0.0"); // As a number it would be read as a decimal, which has one zero.
    } else if (value instanceof Collection<?> || value.getClass().isArray()) {
      ArrayNode array = UnorderedArray.emptyFor(value, type);
      elements(value).forEach(element -> array.add(toJson(element, content(type))));
      return array;
    } else if (value instanceof Map<?, ?> map) {
      return mapToJson(map, type);
    } else if (isTime(value.getClass())) {
      return new TextNode(value.toString());
    }
    return isJdk(value.getClass()) ? MAPPER.valueToTree(value) : fieldsToJson(value, type);
  }

  private static JsonNode mapToJson(Map<?, ?> map, JavaType type) {
    ObjectNode object = MAPPER.createObjectNode();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      JsonNode name = toJson(entry.getKey(), key(type));
      boolean isTyped =
          name.isTextual() || (key(type).isConcrete() && !key(type).isJavaLangObject());
      if (name.isNull() || name.isContainerNode() || !isTyped || object.has(name.asText())) {
        throw ExactArguments.refusal(
            map, type, "its keys must be distinct strings, numbers or enums, of a declared type");
      }
      object.set(name.asText(), toJson(entry.getValue(), content(type)));
    }
    return object;
  }

  private static JsonNode fieldsToJson(Object value, JavaType declared) {
    JavaType type = declared;
    ObjectNode object = MAPPER.createObjectNode();
    if (!variantsOf(declared.getRawClass()).isEmpty()) {
      object.put("@type", value.getClass().getSimpleName());
      type = MAPPER.getTypeFactory().constructSpecializedType(declared, value.getClass());
    } else if (!declared.hasRawClass(value.getClass())) {
      throw ExactArguments.refusal(
          value, declared, "declare its own class, or a sealed interface of records");
    }
    for (Field field : fieldsByName(value.getClass()).values()) {
      try {
        object.set(field.getName(), toJson(field.get(value), typeOf(field, type)));
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    }
    if (value instanceof Record record) {
      ExactArguments.requireRemadeAlike(record, object, type);
    }
    return object;
  }

  /** Inherited ones first. Two have one name only if the second overrides a property. */
  static List<Field> fields(Class<?> type) {
    if (type == null || isJdk(type)) {
      return new ArrayList<>();
    }
    List<Field> fields = fields(type.getSuperclass());
    for (Field field : type.getDeclaredFields()) {
      if (!field.isSynthetic() && !Modifier.isStatic(field.getModifiers())) {
        if (fields.stream()
            .anyMatch(
                inherited ->
                    inherited.getName().equals(field.getName()) && !overrides(field, inherited))) {
          throw new IllegalArgumentException(
              field + " hides an inherited field, which JSON has no name for");
        }
        field.setAccessible(true);
        fields.add(field);
      }
    }
    return fields;
  }

  /** As with Kotlin's {@code override val}, whose getter no longer reads the inherited field. */
  private static boolean overrides(Field field, Field inherited) {
    return Modifier.isPrivate(inherited.getModifiers())
        && !Collections.disjoint(gettersOf(field), gettersOf(inherited));
  }

  /** Kotlin may add a hash or a module to their names. */
  private static List<String> gettersOf(Field field) {
    return Stream.of(field.getDeclaringClass().getDeclaredMethods())
        .filter(each -> each.getParameterCount() == 0 && !Modifier.isPrivate(each.getModifiers()))
        .map(Method::getName)
        .filter(
            Pattern.compile("(?i)(get|is)?" + Pattern.quote(field.getName()) + "([-$].*)?")
                .asMatchPredicate())
        .toList();
  }

  /** The fields that JSON has: of two with one name, the subclass's. */
  static Map<String, Field> fieldsByName(Class<?> type) {
    Map<String, Field> named = new LinkedHashMap<>();
    fields(type).forEach(field -> named.put(field.getName(), field));
    return named;
  }

  static JavaType typeOf(Field field, JavaType owner) {
    JavaType declaring = owner.findSuperType(field.getDeclaringClass());
    return MAPPER
        .getTypeFactory()
        .resolveMemberType(field.getGenericType(), declaring.getBindings());
  }

  static Collection<?> elements(Object container) {
    if (container instanceof Collection<?> collection) {
      return collection;
    }
    List<Object> values = new ArrayList<>();
    for (int i = 0; i < Array.getLength(container); i++) {
      values.add(Array.get(container, i));
    }
    return values;
  }

  static JavaType content(JavaType type) {
    if (type.hasRawClass(Iterable.class)) {
      return type.containedTypeOrUnknown(0);
    }
    return type.getContentType() == null ? TypeFactory.unknownType() : type.getContentType();
  }

  static JavaType key(JavaType type) {
    return type.getKeyType() == null ? TypeFactory.unknownType() : type.getKeyType();
  }

  static boolean isConcreteEntity(JavaType type) {
    return type.isTypeOrSubTypeOf(Entity.class) && !type.isAbstract();
  }

  static boolean isTime(Class<?> type) {
    return type.getPackageName().equals("java.time") && !type.isEnum();
  }

  static boolean isJdk(Class<?> type) {
    return type.getClassLoader() == null;
  }

  /**
   * The records that a sealed interface permits, directly or not. Empty if it permits anything
   * else.
   */
  static List<Class<?>> variantsOf(Class<?> type) {
    List<Class<?>> variants = new ArrayList<>();
    for (Class<?> each :
        type.isInterface() && type.isSealed() ? type.getPermittedSubclasses() : new Class<?>[0]) {
      List<Class<?>> own = each.isRecord() ? List.of(each) : variantsOf(each);
      if (own.isEmpty()) {
        return List.of();
      }
      variants.addAll(own);
    }
    return variants;
  }
}
