package baton.steps.calls;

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
import java.time.chrono.IsoChronology;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * The texts of UUIDs and times in JSON. The JDK's own {@code parse} takes some wrong texts for
 * other values and refuses some usual ones, and its {@code toString} leaves out seconds that RFC
 * 3339 requires. The log keeps the JDK's forms, so that a retry has the bytes of its first try.
 */
public final class TextForms {
  private record Form(Function<String, Object> parser, String example) {}

  /** RFC 3339 allows a space for the T. */
  private static final DateTimeFormatter LOCAL =
      strict(
          after(DateTimeFormatter.ISO_LOCAL_DATE)
              .appendPattern("['T'][ ]")
              .append(DateTimeFormatter.ISO_LOCAL_TIME));

  private static final DateTimeFormatter OFFSET = withOffset(LOCAL);
  private static final DateTimeFormatter OFFSET_TIME = withOffset(DateTimeFormatter.ISO_LOCAL_TIME);
  private static final DateTimeFormatter ZONED =
      strict(after(OFFSET).parseCaseSensitive().appendPattern("['['VV']']"));

  private static final Map<Class<?>, Form> FORMS =
      Map.ofEntries(
          form(UUID.class, TextForms::uuid, "6f1c2a9e-41d7-4b38-9c55-7e20d3a8b914"),
          form(Instant.class, TextForms::instant, "2031-05-06T09:30:00Z"),
          form(Duration.class, Duration::parse, "PT1H30M"),
          form(Period.class, Period::parse, "P1Y2M3D"),
          form(LocalDate.class, LocalDate::parse, "2031-05-06"),
          form(LocalTime.class, LocalTime::parse, "09:30:00"),
          form(
              LocalDateTime.class, text -> LocalDateTime.parse(text, LOCAL), "2031-05-06T09:30:00"),
          form(OffsetTime.class, text -> OffsetTime.parse(text, OFFSET_TIME), "09:30:00+02:00"),
          form(
              OffsetDateTime.class,
              text -> OffsetDateTime.parse(text, OFFSET),
              "2031-05-06T09:30:00+02:00"),
          form(ZonedDateTime.class, TextForms::zoned, "2031-05-06T09:30:00+02:00[Europe/Paris]"),
          form(Year.class, Year::parse, "2031"),
          form(YearMonth.class, YearMonth::parse, "2031-05"),
          form(MonthDay.class, MonthDay::parse, "--05-06"),
          form(ZoneId.class, ZoneId::of, "Europe/Paris"),
          form(ZoneOffset.class, ZoneOffset::of, "+02:00"));

  private TextForms() {}

  /** Null unless the text says just one value of that class. */
  public static Object read(String text, Class<?> type) {
    return FORMS.get(type) instanceof Form form
        ? ScalarConversions.parse(text, form.parser())
        : null;
  }

  /** Ends a sentence about what was expected. Empty for a class that has no such text. */
  public static String hintFor(Class<?> type) {
    return exampleOf(type).map(example -> ", such as \"" + example + "\"").orElse("");
  }

  public static Optional<String> exampleOf(Class<?> type) {
    return Optional.ofNullable(FORMS.get(type)).map(Form::example);
  }

  /** As {@code toString}, except that a time always has its seconds, and a date is an instant. */
  public static String write(Object value) {
    return switch (value) {
      case LocalTime time when time.getSecond() == 0 && time.getNano() == 0 -> time + ":00";
      case LocalDateTime time -> time.toLocalDate() + "T" + write(time.toLocalTime());
      case OffsetTime time -> write(time.toLocalTime()) + time.getOffset();
      case OffsetDateTime time -> write(time.toLocalDateTime()) + time.getOffset();
      case ZonedDateTime time ->
          write(time.toOffsetDateTime())
              + (time.getZone() instanceof ZoneOffset ? "" : "[" + time.getZone() + "]");
      case Date date -> Instant.ofEpochMilli(date.getTime()).toString();
      case null, default -> String.valueOf(value);
    };
  }

  /** The JDK pads a group that is short, and cuts one that is long. */
  private static UUID uuid(String text) {
    UUID value = UUID.fromString(text);
    return value.toString().equalsIgnoreCase(text) ? value : null;
  }

  /** Only the JDK's form has 24:00 and the furthest years, but it moves a leap second. */
  private static Instant instant(String text) {
    try {
      return OFFSET.parse(text, Instant::from);
    } catch (DateTimeException unusual) {
      TemporalAccessor parsed = DateTimeFormatter.ISO_INSTANT.parse(text);
      return parsed.query(DateTimeFormatter.parsedLeapSecond()) ? null : Instant.from(parsed);
    }
  }

  /**
   * The JDK moves a time whose offset its zone does not then have. By RFC 9557, only Z leaves the
   * local time open.
   */
  private static ZonedDateTime zoned(String text) {
    TemporalAccessor parsed = ZONED.parse(text);
    ZonedDateTime value = ZonedDateTime.from(parsed);
    boolean isOpen = text.contains("Z[") || text.contains("z[");
    return isOpen || value.getOffset().equals(ZoneOffset.from(parsed)) ? value : null;
  }

  private static Map.Entry<Class<?>, Form> form(
      Class<?> type, Function<String, Object> parser, String example) {
    return Map.entry(type, new Form(parser, example));
  }

  /** The offset may be Z, +02:00, +0200 or +02. */
  private static DateTimeFormatter withOffset(DateTimeFormatter local) {
    return strict(after(local).parseLenient().appendOffset("+HH", "Z").parseStrict());
  }

  private static DateTimeFormatterBuilder after(DateTimeFormatter start) {
    return new DateTimeFormatterBuilder().parseCaseInsensitive().append(start);
  }

  private static DateTimeFormatter strict(DateTimeFormatterBuilder form) {
    return form.toFormatter(Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT)
        .withChronology(IsoChronology.INSTANCE);
  }
}
