package baton.abi.codec;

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
import java.util.UUID;
import java.util.function.Function;

/** The JDK's immutable values that hold nothing of the application's. */
final class ScalarCodecs {
  private ScalarCodecs() {}

  static void addTo(BuiltInCodecs codecs) {
    addNumbers(codecs);
    addTimes(codecs);
    addCalendarParts(codecs);
    codecs.<URI>add(29, URI.class, UriCodec::write, UriCodec::read);
    codecs.<ZonedDateTime>add(
        30,
        ZonedDateTime.class,
        (out, time) -> out.writeParsedText(time.toString()),
        ZonedTimes::read);
    addText(codecs, 31, OffsetDateTime.class, OffsetDateTime::parse);
    addText(codecs, 32, OffsetTime.class, OffsetTime::parse);
    addText(codecs, 33, Period.class, Period::parse);
    addText(codecs, 34, MonthDay.class, MonthDay::parse);
    addText(codecs, 35, ZoneOffset.class, ZoneOffset::of);
    addText(codecs, 36, ZoneId.of("UTC").getClass(), ZoneId::of);
    addText(codecs, 37, MathContext.class, MathContext::new);
    addText(codecs, 38, Currency.class, Currency::getInstance);
    codecs.<Date>add(
        45,
        Date.class,
        (out, date) -> out.writeLong(date.getTime()),
        in -> new Date(in.readLong()));
    codecs.<Locale>add(39, Locale.class, ScalarCodecs::writeLocale, ScalarCodecs::readLocale);
    codecs.<Object>add(
        41, Class.class, (out, type) -> out.writeClass((Class<?>) type), ValueReader::readClass);
    codecs.<UUID>add(
        42,
        UUID.class,
        (out, id) -> {
          out.count(2 * Long.BYTES);
          out.bytes.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
        },
        in -> new UUID(in.bytes.readLong(), in.bytes.readLong()));
  }

  private static void addNumbers(BuiltInCodecs codecs) {

    codecs.<Boolean>add(14, Boolean.class, ValueWriter::writeBoolean, ValueReader::readBoolean);
    codecs.<Byte>add(15, Byte.class, (out, n) -> out.writeByte(n), in -> (byte) in.readByte());
    codecs.<Short>add(16, Short.class, (out, n) -> out.writeInt(n), in -> (short) in.readInt());
    codecs.<Character>add(
        17, Character.class, (out, c) -> out.writeInt(c), in -> (char) in.readInt());
    codecs.<Float>add(18, Float.class, ValueWriter::writeFloat, ValueReader::readFloat);
    codecs.<Double>add(19, Double.class, ValueWriter::writeDouble, ValueReader::readDouble);
    codecs.<BigInteger>add(20, BigInteger.class, ScalarCodecs::writeBig, ScalarCodecs::readBig);
    codecs.<BigDecimal>add(
        21,
        BigDecimal.class,
        (out, number) -> {
          writeBig(out, number.unscaledValue());
          out.writeInt(number.scale());
        },
        in -> new BigDecimal(readBig(in), in.readInt()));
  }

  private static void addTimes(BuiltInCodecs codecs) {
    codecs.<Instant>add(
        22,
        Instant.class,
        (out, time) -> writePair(out, time.getEpochSecond(), time.getNano()),
        in -> Instant.ofEpochSecond(in.readLong(), in.readLong()));
    codecs.<Duration>add(
        23,
        Duration.class,
        (out, span) -> writePair(out, span.getSeconds(), span.getNano()),
        in -> Duration.ofSeconds(in.readLong(), in.readLong()));
    codecs.<LocalDate>add(
        24,
        LocalDate.class,
        (out, date) -> out.writeLong(date.toEpochDay()),
        in -> LocalDate.ofEpochDay(in.readLong()));
    codecs.<LocalTime>add(
        25,
        LocalTime.class,
        (out, time) -> out.writeLong(time.toNanoOfDay()),
        in -> LocalTime.ofNanoOfDay(in.readLong()));
    codecs.<LocalDateTime>add(
        26,
        LocalDateTime.class,
        (out, at) -> writePair(out, at.toLocalDate().toEpochDay(), at.toLocalTime().toNanoOfDay()),
        in -> LocalDate.ofEpochDay(in.readLong()).atTime(LocalTime.ofNanoOfDay(in.readLong())));
    codecs.<Year>add(
        27, Year.class, (out, year) -> out.writeInt(year.getValue()), in -> Year.of(in.readInt()));
    codecs.<YearMonth>add(
        28,
        YearMonth.class,
        (out, month) -> writePair(out, month.getYear(), month.getMonthValue()),
        in -> YearMonth.of(in.readInt(), in.readInt()));
  }

  private static void addCalendarParts(BuiltInCodecs codecs) {
    codecs.<Clock>add(
        43,
        Clock.fixed(Instant.EPOCH, ZoneOffset.UTC).getClass(),
        (out, clock) -> List.of(clock.instant(), clock.getZone()).forEach(out::writeValue),
        in -> Clock.fixed(in.read(), in.read()));
    codecs.<WeekFields>add(
        57,
        WeekFields.class,
        (out, week) ->
            writePair(out, week.getFirstDayOfWeek().getValue(), week.getMinimalDaysInFirstWeek()),
        in -> WeekFields.of(DayOfWeek.of(in.readInt()), in.readInt()));
    codecs.<ValueRange>add(
        58,
        ValueRange.class,
        (out, range) -> {
          writePair(out, range.getMinimum(), range.getLargestMinimum());
          writePair(out, range.getSmallestMaximum(), range.getMaximum());
        },
        in -> ValueRange.of(in.readLong(), in.readLong(), in.readLong(), in.readLong()));
  }

  private static void addText(
      BuiltInCodecs codecs, int tag, Class<?> type, Function<String, Object> parse) {
    codecs.add(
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
    } else if (Locale.of(locale.getLanguage(), locale.getCountry(), locale.getVariant())
        .equals(locale)) {
      List.of("", locale.getLanguage(), locale.getCountry(), locale.getVariant())
          .forEach(out::writeString);
    } else {
      out.refuse(locale, "Locale that neither its tag nor its parts give back");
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
