package baton.client;

import static baton.client.ClientJson.MAPPER;

import baton.Entity;
import baton.description.Description;
import baton.description.NotAsSent;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import java.lang.invoke.MethodType;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.Date;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads numbers, texts, times, enum constants and entities. No annotation counts. */
final class ClientScalars {
  private ClientScalars() {}

  /** The description may be null. */
  static Object read(JsonNode json, Class<?> type, Description described)
      throws ReflectiveOperationException {
    String text = described == null ? null : described.text();
    Class<?> box = MethodType.methodType(type).wrap().returnType();
    if (Entity.class.isAssignableFrom(type)) {
      // Unless the description has the key, that has no slash, and the JSON may be "Class/key".
      String key = described == null ? json.asText() : json.asText().replaceFirst("^[^/]*/", "");
      return Entities.named(type.asSubclass(Entity.class), text == null ? key : text);
    } else if (type.isEnum()) {
      return Stream.of(type.getEnumConstants())
          .filter(constant -> ((Enum<?>) constant).name().equals(json.asText()))
          .findAny()
          .orElseThrow(() -> new NotAsSent(type.getName() + " has no constant " + json));
    } else if (ClientJson.isTime(type)) {
      return ZoneId.class.isAssignableFrom(type)
          ? ZoneId.of(json.asText())
          : type.getMethod("parse", CharSequence.class).invoke(null, json.asText());
    } else if (type == BitSet.class) {
      BitSet bits = new BitSet();
      json.forEach(index -> bits.set(index.asInt()));
      return bits;
    } else if (type == Date.class || type == Pattern.class) {
      if (text == null) {
        throw new NotAsSent(ResultReader.UNDESCRIBED);
      }
      return type == Date.class
          ? new Date(Long.parseLong(text))
          : Pattern.compile(text.split(":", 2)[1], Integer.parseInt(text.split(":", 2)[0]));
    } else if (box == Float.class && json.isNumber()) {
      return Float.valueOf(json.asText()); // Jackson would round it twice, by way of a double.
    } else if (json.isIntegralNumber()
        && described != null
        && box.getName().equals(described.type())) {
      // It is too large for the worker's own class only if it is one of Kotlin's unsigned numbers.
      long bits = json.longValue();
      if (box == Byte.class || box == Short.class) {
        return box == Byte.class ? (Object) (byte) bits : (Object) (short) bits;
      } else if (box == Integer.class || box == Long.class) {
        return box == Integer.class ? (Object) (int) bits : (Object) bits;
      }
    }
    return asJacksonReads(json, MAPPER.constructType(type));
  }

  static Object asJacksonReads(JsonNode json, JavaType type) {
    try {
      return MAPPER.treeToValue(json, type);
    } catch (JsonProcessingException e) {
      throw new NotAsSent(e.getOriginalMessage());
    }
  }
}
