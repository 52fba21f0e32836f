package baton.steps.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.time.Clock;
import java.time.DayOfWeek;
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
import java.time.temporal.ValueRange;
import java.time.temporal.WeekFields;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/** The JDK's immutable values that hold nothing of the application's. */
final class ScalarKinds {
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

  private ScalarKinds() {}

  /** {@link Sizes#UNKNOWN} for anything but the common scalars. */
  static long sizeBound(Object value) {
    return switch (value) {
      case BigDecimal number -> SMALL_BYTES + number.precision();
      case BigInteger number -> SMALL_BYTES + number.bitLength() / Byte.SIZE;
      default -> SMALL.contains(value.getClass()) ? SMALL_BYTES : Sizes.UNKNOWN;
    };
  }

  static void addTo(BuiltIns kinds) {
    addNumbers(kinds);
    addTimes(kinds);
    addCalendarParts(kinds);
    addText(kinds, 29, URI.class, URI::create);
    addText(kinds, 30, ZonedDateTime.class, ZonedDateTime::parse);
    addText(kinds, 31, OffsetDateTime.class, OffsetDateTime::parse);
    addText(kinds, 32, OffsetTime.class, OffsetTime::parse);
    addText(kinds, 33, Period.class, Period::parse);
    addText(kinds, 34, MonthDay.class, MonthDay::parse);
    addText(kinds, 35, ZoneOffset.class, ZoneOffset::of);
    addText(kinds, 36, ZoneId.of("UTC").getClass(), ZoneId::of);
    addText(kinds, 37, MathContext.class, MathContext::new);
    addText(kinds, 38, Currency.class, Currency::getInstance);
    kinds.<Date>add(
        45,
        Date.class,
        (out, date) -> out.writeLong(date.getTime()),
        in -> new Date(in.readLong()));
    kinds.<Locale>add(39, Locale.class, ScalarKinds::writeLocale, ScalarKinds::readLocale);
    kinds.<Object>add(
        41, Class.class, (out, type) -> out.writeClass((Class<?>) type), ValueReader::readClass);
    kinds.<UUID>add(
        42,
        UUID.class,
        (out, id) -> {
          out.count(2 * Long.BYTES);
          out.bytes.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
        },
        in -> new UUID(in.bytes.readLong(), in.bytes.readLong()));
  }

  private static void addNumbers(BuiltIns kinds) {

    kinds.<Boolean>add(14, Boolean.class, ValueWriter::writeBoolean, ValueReader::readBoolean);
    kinds.<Byte>add(15, Byte.class, (out, n) -> out.writeByte(n), in -> (byte) in.readByte());
    kinds.<Short>add(16, Short.class, (out, n) -> out.writeInt(n), in -> (short) in.readInt());
    kinds.<Character>add(
        17, Character.class, (out, c) -> out.writeInt(c), in -> (char) in.readInt());
    kinds.<Float>add(18, Float.class, ValueWriter::writeFloat, ValueReader::readFloat);
    kinds.<Double>add(19, Double.class, ValueWriter::writeDouble, ValueReader::readDouble);
    kinds.<BigInteger>add(20, BigInteger.class, ScalarKinds::writeBig, ScalarKinds::readBig);
    kinds.<BigDecimal>add(
        21,
        BigDecimal.class,
        (out, number) -> {
          writeBig(out, number.unscaledValue());
          out.writeInt(number.scale());
        },
        in -> new BigDecimal(readBig(in), in.readInt()));
  }

  private static void addTimes(BuiltIns kinds) {
    kinds.<Instant>add(
        22,
        Instant.class,
        (out, time) -> writePair(out, time.getEpochSecond(), time.getNano()),
        in -> Instant.ofEpochSecond(in.readLong(), in.readLong()));
    kinds.<Duration>add(
        23,
        Duration.class,
        (out, span) -> writePair(out, span.getSeconds(), span.getNano()),
        in -> Duration.ofSeconds(in.readLong(), in.readLong()));
    kinds.<LocalDate>add(
        24,
        LocalDate.class,
        (out, date) -> out.writeLong(date.toEpochDay()),
        in -> LocalDate.ofEpochDay(in.readLong()));
    kinds.<LocalTime>add(
        25,
        LocalTime.class,
        (out, time) -> out.writeLong(time.toNanoOfDay()),
        in -> LocalTime.ofNanoOfDay(in.readLong()));
    kinds.<LocalDateTime>add(
        26,
        LocalDateTime.class,
        (out, at) -> writePair(out, at.toLocalDate().toEpochDay(), at.toLocalTime().toNanoOfDay()),
        in -> LocalDate.ofEpochDay(in.readLong()).atTime(LocalTime.ofNanoOfDay(in.readLong())));
    kinds.<Year>add(
        27, Year.class, (out, year) -> out.writeInt(year.getValue()), in -> Year.of(in.readInt()));
    kinds.<YearMonth>add(
        28,
        YearMonth.class,
        (out, month) -> writePair(out, month.getYear(), month.getMonthValue()),
        in -> YearMonth.of(in.readInt(), in.readInt()));
  }

  private static void addCalendarParts(BuiltIns kinds) {
    kinds.<Clock>add(
        43,
        Clock.fixed(Instant.EPOCH, ZoneOffset.UTC).getClass(),
        (out, clock) -> List.of(clock.instant(), clock.getZone()).forEach(out::writeValue),
        in -> Clock.fixed(in.read(), in.read()));
    kinds.<WeekFields>add(
        57,
        WeekFields.class,
        (out, week) ->
            writePair(out, week.getFirstDayOfWeek().getValue(), week.getMinimalDaysInFirstWeek()),
        in -> WeekFields.of(DayOfWeek.of(in.readInt()), in.readInt()));
    kinds.<ValueRange>add(
        58,
        ValueRange.class,
        (out, range) -> {
          writePair(out, range.getMinimum(), range.getLargestMinimum());
          writePair(out, range.getSmallestMaximum(), range.getMaximum());
        },
        in -> ValueRange.of(in.readLong(), in.readLong(), in.readLong(), in.readLong()));
  }

  private static void addText(
      BuiltIns kinds, int tag, Class<?> type, Function<String, Object> parse) {
    kinds.add(
        tag,
        type,
        (out, value) -> out.writeParsedText(value.toString()),
        in -> parse.apply(in.read()));
  }

  /** {@code Locale.of} takes any text, so an empty tag says that its three arguments follow. */
  private static void writeLocale(ValueWriter out, Locale locale) {
    String tag = locale.toLanguageTag();
    if (Locale.forLanguageTag(tag).equals(locale)) {
      out.writeString(tag);
    } else {
      List.of("", locale.getLanguage(), locale.getCountry(), locale.getVariant())
          .forEach(out::writeString);
    }
  }

  private static Locale readLocale(ValueReader in) {
    String tag = in.read();
    return tag.isEmpty() ? Locale.of(in.read(), in.read(), in.read()) : Locale.forLanguageTag(tag);
  }

  private static void writePair(ValueWriter out, long first, long second) {
    out.writeLong(first);
    out.writeLong(second);
  }

  private static void writeBig(ValueWriter out, BigInteger number) {
    byte[] digits = number.toByteArray();
    out.count(digits.length);
    out.bytes.writeBytes(digits);
  }

  private static BigInteger readBig(ValueReader in) {
    return new BigInteger(in.bytes.readBytes());
  }
}
