package baton.abi.journal;

import baton.Entity;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.Set;
import java.util.UUID;

/**
 * Recognises the leaves of an object graph: immutable values that refer to no other object. Nothing
 * can be changed or shared through a leaf, so the bookkeeping of writes passes over them.
 */
public final class Leaves {
  /** What {@link #sizeBound} answers if it cannot vouch for a value. */
  public static final long UNKNOWN_SIZE = 1 << 20;

  private static final int SMALL_BYTES = 128;
  private static final Set<Class<?>> SMALL =
      Set.of(
          Boolean.class,
          Byte.class,
          Character.class,
          Short.class,
          Float.class,
          Double.class,
          UUID.class,
          Date.class,
          Instant.class,
          Duration.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          ZonedDateTime.class,
          OffsetDateTime.class,
          OffsetTime.class,
          Period.class,
          Year.class,
          YearMonth.class,
          MonthDay.class,
          ZoneOffset.class);

  private Leaves() {}

  /** A quick test for the common values that hold no other object. */
  public static boolean isLeaf(Object value) {
    return value == null
        || value instanceof String
        || value instanceof Entity
        || value instanceof Integer
        || value instanceof Long
        || value instanceof Enum
        || sizeBound(value) < UNKNOWN_SIZE;
  }

  /** An upper bound in bytes, or {@link #UNKNOWN_SIZE} for anything but the common scalars. */
  public static long sizeBound(Object value) {
    return switch (value) {
      case BigDecimal number -> SMALL_BYTES + number.precision();
      case BigInteger number -> SMALL_BYTES + number.bitLength() / Byte.SIZE;
      default -> SMALL.contains(value.getClass()) ? SMALL_BYTES : UNKNOWN_SIZE;
    };
  }
}
