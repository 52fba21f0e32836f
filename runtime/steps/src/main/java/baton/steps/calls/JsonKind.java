package baton.steps.calls;

import baton.Entity;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;

/** How a Java class looks in JSON. */
public enum JsonKind {
  VOID,
  BOOLEAN,
  BYTE,
  SHORT,
  INT,
  LONG,
  BIG_INTEGER,
  BIG_DECIMAL,
  FLOAT,
  DOUBLE,
  CHAR,
  STRING,
  UUID,
  TIME,
  ENUM,
  OPTIONAL,
  ARRAY,
  COLLECTION,
  MAP,
  RECORD,
  PLAIN,
  /** A sealed interface of records. Each is an object whose "@type" is its simple name. */
  SEALED,
  /** A concrete entity class, written as its key. */
  ENTITY,
  /** An abstract class or an interface that entities may have, written as "Class/key". */
  SOME_ENTITY,
  /** Such as Object: any JSON whose natural Java value is an instance. */
  OTHER;

  private static final Map<Class<?>, JsonKind> EXACT =
      Map.ofEntries(
          Map.entry(Void.class, VOID),
          Map.entry(Boolean.class, BOOLEAN),
          Map.entry(Byte.class, BYTE),
          Map.entry(Short.class, SHORT),
          Map.entry(Integer.class, INT),
          Map.entry(Long.class, LONG),
          Map.entry(BigInteger.class, BIG_INTEGER),
          Map.entry(BigDecimal.class, BIG_DECIMAL),
          Map.entry(Float.class, FLOAT),
          Map.entry(Double.class, DOUBLE),
          Map.entry(Character.class, CHAR),
          Map.entry(String.class, STRING),
          Map.entry(java.util.UUID.class, UUID),
          Map.entry(OptionalInt.class, OPTIONAL),
          Map.entry(OptionalLong.class, OPTIONAL),
          Map.entry(OptionalDouble.class, OPTIONAL),
          Map.entry(Optional.class, OPTIONAL));

  /** Whether its values have parts, and so are no text or number. */
  public boolean isComposite() {
    return switch (this) {
      case OPTIONAL, ARRAY, COLLECTION, MAP, RECORD, PLAIN, SEALED -> true;
      default -> false;
    };
  }

  public static JsonKind of(Class<?> boxed, boolean isApplicationClass) {
    if (EXACT.containsKey(boxed)) {
      return EXACT.get(boxed);
    } else if (boxed.isArray()) {
      return ARRAY;
    } else if (Enum.class.isAssignableFrom(boxed) && boxed != Enum.class) {
      return ENUM;
    } else if (Entity.class.isAssignableFrom(boxed)) {
      return Modifier.isAbstract(boxed.getModifiers()) ? SOME_ENTITY : ENTITY;
    } else if (Collection.class.isAssignableFrom(boxed) || boxed == Iterable.class) {
      return COLLECTION;
    } else if (Map.class.isAssignableFrom(boxed)) {
      return MAP;
    } else if (boxed.getPackageName().equals("java.time")) {
      return TIME;
    } else if (!isApplicationClass) {
      return OTHER;
    }
    if (!variantsOf(boxed).isEmpty()) {
      return SEALED;
    }
    return boxed.isInterface() ? SOME_ENTITY : boxed.isRecord() ? RECORD : PLAIN;
  }

  /** Whether it is a record of a sealed interface that is a subtype of the bound. */
  public static boolean isVariantBeneath(Class<?> bound, Class<?> type) {
    return Arrays.stream(type.getInterfaces())
        .anyMatch(each -> bound.isAssignableFrom(each) && variantsOf(each).contains(type));
  }

  /**
   * The records that a sealed interface permits, directly or not. Empty if it permits anything
   * else.
   */
  static List<Class<?>> variantsOf(Class<?> type) {
    if (!type.isInterface() || !type.isSealed()) {
      return List.of();
    }
    List<Class<?>> variants = new ArrayList<>();
    for (Class<?> permitted : type.getPermittedSubclasses()) {
      List<Class<?>> own = permitted.isRecord() ? List.of(permitted) : variantsOf(permitted);
      if (own.isEmpty()) {
        return List.of();
      }
      own.stream().filter(each -> !variants.contains(each)).forEach(variants::add);
    }
    return variants;
  }
}
