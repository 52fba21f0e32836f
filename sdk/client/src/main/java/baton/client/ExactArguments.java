package baton.client;

import baton.Entity;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * A worker builds each argument from its JSON and its declared type alone. This refuses the values
 * that would come out as something else.
 */
final class ExactArguments {
  private ExactArguments() {}

  static void require(Object value, JavaType declared) {
    Class<?> raw = declared.getRawClass();
    if (value instanceof Entity) {
      boolean isNamedInFull = declared.isAbstract() && !ClientJson.isJdk(raw);
      if (!isNamedInFull && raw != value.getClass()) {
        throw refusal(value, declared, "declare its own class, an abstract one or an interface");
      }
    } else if (hasOwnOrder(value, declared)) {
      throw refusal(value, declared, "its order would be lost, so copy it to a list");
    } else if (isOpen(value, declared) && !isNatural(value)) {
      throw refusal(value, declared, "declare its type, or use a String, Long, List or Map");
    }
  }

  /**
   * Makes a record as a worker would, from copies of its fields. Only a worker knows how it makes a
   * plain class, so it checks those itself, in a call that is marked as exact.
   */
  static void requireRemadeAlike(Record value, JsonNode json, JavaType type) {
    try {
      Remaking.checkArgument(value.getClass(), ResultReader.fieldsOfArgument(json, type));
    } catch (Remaking.Changed e) {
      throw refusal(value, type, e.getMessage() + ", so move that work to a method of its own");
    } catch (ReflectiveOperationException | JsonProcessingException | IllegalArgumentException e) {
      // Only a worker can tell whether it can be made.
    }
  }

  static IllegalArgumentException refusal(Object value, JavaType declared, String advice) {
    return new IllegalArgumentException(
        "a %s cannot be sent as a %s: %s"
            .formatted(value.getClass().getName(), declared.toCanonical(), advice));
  }

  private static boolean hasOwnOrder(Object value, JavaType declared) {
    if (value instanceof SortedMap<?, ?> map) {
      return map.comparator() != null;
    } else if (value instanceof SortedSet<?> set) {
      return set.comparator() != null && declared.isTypeOrSubTypeOf(Set.class);
    } else if (value instanceof PriorityQueue<?> queue) {
      return declared.isTypeOrSubTypeOf(Queue.class)
          && (queue.comparator() != null || !declared.hasRawClass(PriorityQueue.class));
    }
    return false;
  }

  /** Whether it is a type such as Object or Number, which does not say what to build. */
  private static boolean isOpen(Object value, JavaType declared) {
    Class<?> raw = declared.getRawClass();
    return !raw.isPrimitive()
        && raw != value.getClass()
        && ClientJson.isJdk(raw)
        && !declared.isContainerType()
        && raw != Iterable.class
        && !raw.getPackageName().equals("java.time");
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
