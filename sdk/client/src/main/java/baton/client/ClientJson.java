package baton.client;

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
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** The client's parser of JSON, and what declared types say of it. */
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

  private static final Map<Class<?>, Class<?>> OPTIONAL_NUMBERS =
      Map.of(
          OptionalInt.class,
          int.class,
          OptionalLong.class,
          long.class,
          OptionalDouble.class,
          double.class);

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

  static JavaType typeOf(Field field, JavaType owner) {
    JavaType declaring = owner.findSuperType(field.getDeclaringClass());
    return MAPPER
        .getTypeFactory()
        .resolveMemberType(field.getGenericType(), declaring.getBindings());
  }

  /** Kotlin leaves a supertype raw if one of its arguments is {@code Nothing}. */
  static JavaType subtype(JavaType declared, Class<?> actual) {
    try {
      return MAPPER.getTypeFactory().constructSpecializedType(declared, actual);
    } catch (IllegalArgumentException rawSupertype) {
      return MAPPER.constructType(actual);
    }
  }

  /** What an array, a collection or an optional holds, or a map's values. */
  static JavaType content(JavaType type) {
    if (type.hasRawClass(Iterable.class) || type.hasRawClass(Optional.class)) {
      return type.containedTypeOrUnknown(0);
    } else if (OPTIONAL_NUMBERS.containsKey(type.getRawClass())) {
      return MAPPER.constructType(OPTIONAL_NUMBERS.get(type.getRawClass()));
    }
    return type.getContentType() == null ? TypeFactory.unknownType() : type.getContentType();
  }

  static JavaType key(JavaType type) {
    return type.getKeyType() == null ? TypeFactory.unknownType() : type.getKeyType();
  }

  static boolean isOptional(Class<?> type) {
    return type == Optional.class || OPTIONAL_NUMBERS.containsKey(type);
  }

  /** Whether it is a type such as Object or Number, which does not say what its JSON stands for. */
  static boolean isOpen(Class<?> type) {
    boolean hasOwnForm =
        type.isPrimitive()
            || type.isArray()
            || type.isEnum()
            || isTime(type)
            || Iterable.class.isAssignableFrom(type)
            || Map.class.isAssignableFrom(type)
            || type == Map.Entry.class
            || type == Charset.class;
    return type == Object.class
        || (isJdk(type) && Modifier.isAbstract(type.getModifiers()) && !hasOwnForm);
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
