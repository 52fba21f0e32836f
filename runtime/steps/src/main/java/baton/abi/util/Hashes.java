package baton.abi.util;

import baton.Entity;
import baton.abi.MethodTest;
import baton.abi.Replaces;
import baton.abi.codec.Encodable;
import baton.abi.journal.Tracked;
import baton.abi.values.Context;
import baton.abi.values.HashEscapes;
import baton.steps.release.CompilerRelease;
import java.math.MathContext;
import java.text.CompactNumberFormat;
import java.text.DecimalFormatSymbols;
import java.time.Period;
import java.time.chrono.ChronoPeriod;
import java.time.chrono.Chronology;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Hashes that are the same on every worker. An enum constant hashes as its name does, and an object
 * that is equal only to itself hashes to zero.
 */
public final class Hashes {
  private static final MethodTest HAS_OWN_HASH =
      new MethodTest("hashCode", method -> method.getDeclaringClass() != Object.class);

  private Hashes() {}

  @Replaces(value = Objects.class, name = "hashCode")
  public static int of(Object value) {
    if (value instanceof String || (value instanceof Number && !isAdder(value))) {
      return value.hashCode();
    }
    return switch (value) {
      case null -> 0;
      case Entity entity -> {
        HashEscapes.asked(entity);
        yield entity.hashCode();
      }
      case Enum<?> constant -> {
        HashEscapes.asked(constant);
        yield constant.name().hashCode();
      }
      case Encodable own -> {
        HashEscapes.asked(own); // It may inherit a stand-in's hashCode, which notes nothing.
        yield own.hashCode();
      }
      case Tracked own -> own.hashCode();
      case List<?> list -> ofList(list);
      case Set<?> set -> ofSet(set);
      case Map<?, ?> map -> ofMap(map);
      case Map.Entry<?, ?> entry -> ofEntry(entry);
      case Optional<?> optional -> of(optional.orElse(null));
      case Period period -> period.hashCode();
      case Class<?> type -> type.getName().hashCode();
      // The JDK builds the rest from the address of an enum constant, a class or some other object.
      case MathContext _, Chronology _, Character.Subset _ -> value.toString().hashCode();
      case ChronoPeriod _, DecimalFormatSymbols _, CompactNumberFormat _ -> 0;
      case Comparator<?> _, Record _ when value.getClass().getClassLoader() == null -> 0;
      default -> HAS_OWN_HASH.get(value.getClass()) ? value.hashCode() : 0;
    };
  }

  /**
   * Whether it is a number that is equal only to itself, as a {@code LongAdder} is. Jars before
   * 0.3.1 hash it by its address, since a replay of their tables must meet no more collisions.
   */
  static boolean isAdder(Object value) {
    return value instanceof Number
        && !(value instanceof Integer || value instanceof Long)
        && !HAS_OWN_HASH.get(value.getClass())
        && Context.runningCompiler().isAtLeast(CompilerRelease.V0_3_1);
  }

  @Replaces(Object.class)
  public static int hashCode(Object receiver) {
    return of(Objects.requireNonNull(receiver));
  }

  @Replaces(Objects.class)
  public static int hash(Object[] values) {
    return values == null ? 0 : ofList(Arrays.asList(values));
  }

  @Replaces(Arrays.class)
  public static int hashCode(Object[] values) {
    return hash(values);
  }

  @Replaces(Arrays.class)
  public static int deepHashCode(Object[] values) {
    if (values == null) {
      return 0;
    }
    int hash = 1;
    for (Object value : values) {
      boolean isArray = value != null && value.getClass().isArray();
      if (value instanceof Object[] inner) {
        hash = 31 * hash + deepHashCode(inner);
      } else {
        // The JDK hashes a lone array of primitives as 31 plus the hash of its contents.
        hash = 31 * hash + (isArray ? Arrays.deepHashCode(new Object[] {value}) - 31 : of(value));
      }
    }
    return hash;
  }

  @Replaces(value = Objects.class, name = "equals")
  public static boolean equal(Object first, Object second) {
    return isSameKey(first, second);
  }

  @Replaces(value = Object.class, name = "equals")
  public static boolean callEquals(Object receiver, Object other) {
    return Identity.equal(Objects.requireNonNull(receiver), other);
  }

  /**
   * The JDK skips {@code equals} if both keys are the same object. This does so only where they are
   * the same object wherever the entities live, since the application can notice whether its {@code
   * equals} ran.
   */
  public static boolean isSameKey(Object first, Object second) {
    return Identity.isSurelySame(first, second) || Identity.equal(first, second);
  }

  public static int ofList(List<?> list) {
    int hash = 1;
    for (Object element : list) {
      hash = 31 * hash + of(element);
    }
    return hash;
  }

  public static int ofEntry(Map.Entry<?, ?> entry) {
    return of(entry.getKey()) ^ of(entry.getValue());
  }

  public static int ofMap(Map<?, ?> map) {
    return ofSet(map.entrySet());
  }

  public static int ofSet(Set<?> set) {
    int hash = 0;
    for (Object element : set) {
      hash += of(element);
    }
    return hash;
  }
}
