package baton.testkit.json;

import baton.steps.calls.TextForms;
import com.fasterxml.jackson.databind.JsonNode;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** Reads the values whose JSON form is one number, string or boolean. */
final class ScalarReader {
  private static final Map<Class<?>, Function<String, Object>> PARSERS =
      Map.ofEntries(
          Map.entry(String.class, text -> text),
          Map.entry(Boolean.class, Boolean::valueOf),
          Map.entry(Character.class, text -> text.charAt(0)),
          Map.entry(Byte.class, text -> new BigDecimal(text).byteValueExact()),
          Map.entry(Short.class, text -> new BigDecimal(text).shortValueExact()),
          Map.entry(Integer.class, text -> new BigDecimal(text).intValueExact()),
          Map.entry(Long.class, text -> new BigDecimal(text).longValueExact()),
          Map.entry(Float.class, Float::valueOf),
          Map.entry(Double.class, Double::valueOf),
          Map.entry(BigInteger.class, text -> new BigDecimal(text).toBigIntegerExact()),
          Map.entry(BigDecimal.class, BigDecimal::new));

  private ScalarReader() {}

  static boolean includes(Class<?> type) {
    return type.isPrimitive()
        || type.isEnum()
        || PARSERS.containsKey(type)
        || type == UUID.class
        || type.getPackageName().equals("java.time") && !type.isArray();
  }

  static Object read(JsonNode node, Class<?> type) {
    if (!node.isValueNode() || node.isNull()) {
      throw new IllegalArgumentException(node + " is no " + type.getSimpleName());
    }
    return read(node.asText(), type);
  }

  static Object read(String text, Class<?> type) {
    if (type.isEnum()) {
      return Arrays.stream(type.getEnumConstants())
          .filter(constant -> ((Enum<?>) constant).name().equals(text))
          .findFirst()
          .orElseThrow(() -> new IllegalArgumentException(text + " is no " + type.getSimpleName()));
    }
    Function<String, Object> parser = PARSERS.get(MethodType.methodType(type).wrap().returnType());
    if (parser != null) {
      return parser.apply(text);
    }
    if (TextForms.read(text, type) instanceof Object value) {
      return value;
    }
    throw new IllegalArgumentException(
        text + " is no " + type.getSimpleName() + TextForms.hintFor(type));
  }
}
