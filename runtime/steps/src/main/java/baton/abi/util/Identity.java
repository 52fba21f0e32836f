package baton.abi.util;

import baton.Entity;
import baton.abi.charges.IdentitySearches;
import baton.abi.codec.Sizes;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;
import baton.abi.values.CloneSources;
import baton.abi.values.Context;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * {@code ==} and the default {@code equals}, as they would be in plain Java. Objects that pass
 * between entities are copied, and these treat an object and its copies as one.
 */
public final class Identity {

  private Identity() {}

  /**
   * An object and its copies share a frozen mark. Strings, boxes and the JDK's value-based classes
   * have no identity that Java promises, so equal ones count as the same.
   */
  public static boolean same(Object first, Object second) {
    boolean isSame = isKnownSame(first, second);
    if (!isSame && first instanceof Tracked) {
      Lookalikes.requireDistinct(first, second);
    }
    return isSame;
  }

  /**
   * The same, but false of two {@link Lookalikes}. It is for code that then goes on to compare
   * their contents, as {@code a == b || a.equals(b)} does.
   */
  public static boolean isKnownSame(Object first, Object second) {
    if (first instanceof BigDecimal
        || first instanceof BigInteger
        || first instanceof UUID
        || first instanceof Date) {
      return refuseIfEqual(first, second);
    }
    if (Composed.orJdksConstant(first) == Composed.orJdksConstant(second)) {
      return true;
    } else if (first == null || second == null || first instanceof Enum) {
      return false;
    } else if (first instanceof Entity) {
      return first.equals(second);
    } else if (IdentitySearches.hasIdentity(first)) {
      return isCopy(first, second)
          || (first.getClass() == second.getClass() && Views.areOne(first, second));
    }
    return sameValue(first, second);
  }

  /**
   * An {@code ==} in the application's own code, where its answer for two equal strings matters.
   * Java's would depend on where each was made, which nothing stores.
   */
  public static boolean sameUnlessEqualStrings(Object first, Object second) {
    return first instanceof String ? refuseIfEqual(first, second) : same(first, second);
  }

  /**
   * An {@code ==} for callers that only use it as a shortcut. It may be false of the same object,
   * and always is for values without an identity, but its answer never depends on where the
   * entities live.
   */
  public static boolean isSurelySame(Object first, Object second) {
    return first instanceof Tracked
        && second != null
        && (first == second
            || (first instanceof Entity ? first.equals(second) : haveOneName(first, second)));
  }

  /** {@code Objects.equals}, knowing that arrays and the JDK's exceptions may be copies. */
  public static boolean equal(Object first, Object second) {
    if (first instanceof String text) {
      return text.equals(second);
    } else if (first == null) {
      return second == null;
    }
    if (first instanceof Tracked || first instanceof Number) {
      return first.equals(second);
    }
    return IdentitySearches.hasIdentity(first)
        ? same(first, second)
        : Equality.ofValues(first, second);
  }

  private static boolean isCopy(Object first, Object second) {
    if (first instanceof Tracked && first.getClass() == second.getClass()) {
      // Aborts if either is an outdated copy. Its original has lost the mark that they shared, so
      // the comparison would wrongly be false.
      Barriers.beforeReadingField(first);
      Barriers.beforeReadingField(second);
    }
    if (haveOneName(first, second)) {
      return true;
    } else if (CloneSources.mayBeOne(first, second) && !Context.runsLegacyJar()) {
      throw Context.current()
          .meter
          .unsupported(
              "== between the cached values of a shared object and its clones, which may be one"
                  + " object. Clear the cache in clone()");
    }
    return false;
  }

  private static boolean haveOneName(Object first, Object second) {
    long mark = MarkWord.of(first);
    return MarkWord.isFrozen(mark) && mark == MarkWord.of(second);
  }

  private static boolean sameValue(Object first, Object second) {
    if (Sizes.isImmutableList(first) && Sizes.isImmutableList(second)) {
      List<?> left = (List<?>) first;
      List<?> right = (List<?>) second;
      boolean alike = left.size() == right.size();
      for (int i = 0; alike && i < left.size(); i++) {
        alike = samePart(left.get(i), right.get(i));
      }
      return alike;
    } else if (first.getClass() != second.getClass()) {
      return false;
    } else if (first instanceof Optional<?> optional) {
      return samePart(optional.orElse(null), ((Optional<?>) second).orElse(null));
    } else if (first instanceof Map.Entry<?, ?> left && second instanceof Map.Entry<?, ?> right) {
      return samePart(left.getKey(), right.getKey()) && samePart(left.getValue(), right.getValue());
    }
    return first.equals(second);
  }

  private static boolean samePart(Object first, Object second) {
    return first instanceof Number
            || first instanceof UUID
            || first instanceof Date
            || first instanceof Record
        ? first.equals(second)
        : same(first, second);
  }

  /**
   * These classes do have an identity in Java, but no field for a mark. So if two are equal, there
   * is no way to know whether one is a copy of the other, and the request aborts.
   */
  private static boolean refuseIfEqual(Object first, Object second) {
    if (first.equals(second)) {
      throw Context.current()
          .meter
          .unsupported(
              "== between two equal values of "
                  + first.getClass().getSimpleName()
                  + ", one of which may be a copy. Use equals or compareTo");
    }
    return false;
  }
}
