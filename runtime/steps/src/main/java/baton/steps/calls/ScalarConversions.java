package baton.steps.calls;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.time.DateTimeException;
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
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** Converts numbers and strings to declared types. Whatever does not fit gives null. */
final class ScalarConversions {
  /** Keeps a short text such as 1e999999999 from costing gigabytes. */
  static final int MAX_DIGITS = 10_000;

  private static final int LONG_NUMBER_DIGITS = 500;

  /** An integer is logged with all its digits, which must not be many more than were sent. */
  private static final int MAX_IMPLIED_ZEROS = 40;

  /**
   * These read the forms that are in the log. What a client sends goes through {@link TextForms}.
   */
  private static final Map<Class<?>, Function<String, Object>> PARSERS =
      Map.ofEntries(
          Map.entry(UUID.class, UUID::fromString),
          Map.entry(Instant.class, Instant::parse),
          Map.entry(Duration.class, Duration::parse),
          Map.entry(Period.class, Period::parse),
          Map.entry(LocalDate.class, LocalDate::parse),
          Map.entry(LocalTime.class, LocalTime::parse),
          Map.entry(LocalDateTime.class, LocalDateTime::parse),
          Map.entry(OffsetTime.class, OffsetTime::parse),
          Map.entry(OffsetDateTime.class, OffsetDateTime::parse),
          Map.entry(ZonedDateTime.class, ZonedDateTime::parse),
          Map.entry(Year.class, Year::parse),
          Map.entry(YearMonth.class, YearMonth::parse),
          Map.entry(MonthDay.class, MonthDay::parse),
          Map.entry(ZoneId.class, ZoneId::of),
          Map.entry(ZoneOffset.class, ZoneOffset::of));

  private ScalarConversions() {}

  /** The JDK's parser is quicker for short numbers, but its time grows with the square. */
  static BigDecimal parseDecimal(String text) {
    return text.length() < LONG_NUMBER_DIGITS
        ? new BigDecimal(text)
        : NumberInput.parseBigDecimal(text, true);
  }

  static Object integer(long value, Shape shape) {
    return switch (shape.form) {
      case BYTE -> value == (byte) value ? Byte.valueOf((byte) value) : null;
      case SHORT -> value == (short) value ? Short.valueOf((short) value) : null;
      case INT -> value == (int) value ? Integer.valueOf((int) value) : null;
      case LONG -> Long.valueOf(value);
      case OTHER -> shape.raw.isAssignableFrom(Long.class) ? Long.valueOf(value) : null;
      default -> decimal(BigDecimal.valueOf(value), shape);
    };
  }

  static Object decimal(BigDecimal value, Shape shape) {
    if (Math.abs((long) value.scale()) > MAX_DIGITS) {
      return null;
    }
    try {
      return switch (shape.form) {
        case BYTE, SHORT, INT, LONG -> integer(value.longValueExact(), shape);
        case BIG_INTEGER -> value.scale() < -MAX_IMPLIED_ZEROS ? null : value.toBigIntegerExact();
        case FLOAT -> Float.isFinite(value.floatValue()) ? (Object) value.floatValue() : null;
        case DOUBLE -> Double.isFinite(value.doubleValue()) ? (Object) value.doubleValue() : null;
        default -> shape.raw.isInstance(value) ? value : null;
      };
    } catch (ArithmeticException e) {
      return null;
    }
  }

  /** For every type whose values are strings in JSON, except enums and entities. */
  static Object text(String text, Shape shape) {
    return switch (shape.form) {
      case STRING, OTHER -> shape.raw.isInstance(text) ? text : null;
      case CHAR -> text.length() == 1 ? (Object) text.charAt(0) : null;
      case FLOAT -> hasNoDecimal(text) ? Float.valueOf(text) : null;
      case DOUBLE -> hasNoDecimal(text) ? Double.valueOf(text) : null;
      case UUID, TIME -> parse(text, PARSERS.get(shape.raw));
      default -> null;
    };
  }

  /** The class of the entity that the text names: a key, or "Class/key". */
  static Shapes.EntityClass entityClass(String text, Shape shape) {
    Shapes.EntityClass found =
        shape.form == JsonKind.ENTITY
            ? shape.entityClass()
            : shape.shapes.entityClass(text.substring(0, Math.max(0, text.indexOf('/'))));
    return found != null && shape.raw.isAssignableFrom(found.javaClass()) ? found : null;
  }

  static String entityKey(String text, Shape shape) {
    return shape.form == JsonKind.ENTITY ? text : text.substring(text.indexOf('/') + 1);
  }

  private static boolean hasNoDecimal(String text) {
    return text.equals("NaN")
        || text.equals("Infinity")
        || text.equals("-Infinity")
        || text.equals("-0.0");
  }

  static Object parse(String text, Function<String, Object> parser) {
    try {
      return parser == null ? null : parser.apply(text);
    } catch (DateTimeException | IllegalArgumentException | ArithmeticException e) {
      return null;
    }
  }
}
