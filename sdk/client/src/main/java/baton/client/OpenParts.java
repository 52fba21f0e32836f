package baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.Modifier;
import java.nio.charset.Charset;
import java.util.Collection;
import java.util.Map;

/**
 * The classes that a reply names for the parts whose declared type, such as Object or Number, does
 * not say what their JSON stands for.
 *
 * @param application where to look for them, or null for the JDK alone
 * @param isExact whether a class that the reply does not name is an error. If not, it is given as
 *     null, as is one that the client lacks.
 */
record OpenParts(JsonNode details, ClassLoader application, boolean isExact) {
  private static final String OF_OTHER_TEXTS = "class:*";

  static boolean isOpen(Class<?> type) {
    boolean hasOwnForm =
        type.isPrimitive()
            || type.isArray()
            || type.isEnum()
            || ClientJson.isTime(type)
            || Collection.class.isAssignableFrom(type)
            || Map.class.isAssignableFrom(type)
            || type == Iterable.class
            || type == Map.Entry.class
            || type == Charset.class;
    return type == Object.class
        || (ClientJson.isJdk(type) && Modifier.isAbstract(type.getModifiers()) && !hasOwnForm);
  }

  /**
   * The usual class of numbers is that of the parts which the workflow's type leaves open. Another
   * type may leave more open, and those numbers need not fit it.
   */
  Class<?> classAt(String place, JsonNode json) throws ClassNotFoundException {
    JsonNode name = details.path("class:" + place);
    boolean isUsual = name.isMissingNode() && (isExact || !json.isNumber());
    return load(isUsual ? details.path(usualDetailOf(json)) : name);
  }

  private static String usualDetailOf(JsonNode json) {
    return switch (json.getNodeType()) {
      case STRING -> OF_OTHER_TEXTS;
      case NUMBER -> json.isIntegralNumber() ? "class:integer" : "class:fraction";
      case BOOLEAN -> "class:boolean";
      case ARRAY -> "class:array";
      default -> "class:object";
    };
  }

  Class<?> classOfKeysAt(String place) throws ClassNotFoundException {
    JsonNode name = details.path("keys:" + place);
    return load(name.isMissingNode() ? details.path(OF_OTHER_TEXTS) : name);
  }

  /** Null if the part is in no optional. */
  Class<?> optionalAt(String place) throws ClassNotFoundException {
    JsonNode name = details.path("optional:" + place);
    return name.isMissingNode() ? null : load(name);
  }

  private Class<?> load(JsonNode name) throws ClassNotFoundException {
    if (!name.isTextual()) {
      if (isExact) {
        throw new IllegalArgumentException(
            "the reply does not say which class a part has; declare its type");
      }
      return null;
    }
    try {
      return Class.forName(name.asText(), false, application);
    } catch (ClassNotFoundException absent) {
      return null; // A deploy may have added it.
    }
  }
}
