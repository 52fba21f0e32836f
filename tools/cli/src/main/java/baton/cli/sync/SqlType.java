package baton.cli.sync;

import baton.Entity;
import baton.steps.calls.TextForms;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Date;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The type of a column, and how a value of the feed's JSON becomes one of it. No value may make
 * PostgreSQL refuse a row, since that would stop the sync for good.
 */
enum SqlType {
  BOOLEAN("boolean", boolean.class, Boolean.class),
  SMALLINT("smallint", byte.class, Byte.class, short.class, Short.class),
  INTEGER("integer", int.class, Integer.class, OptionalInt.class),
  BIGINT("bigint", long.class, Long.class, OptionalLong.class),
  REAL("real", float.class, Float.class),
  DOUBLE("double precision", double.class, Double.class, OptionalDouble.class),
  NUMERIC("numeric", BigDecimal.class, BigInteger.class),
  DATE("date", LocalDate.class),
  TIMESTAMP("timestamp", LocalDateTime.class),
  TIMESTAMPTZ("timestamptz", Instant.class, Date.class),
  UUID("uuid", java.util.UUID.class),
  TEXT("text", String.class, char.class, Character.class),
  JSONB("jsonb");

  /** The feed's JSON is already bounded. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** An escaped backslash is matched too, so that it cannot begin an escape. */
  private static final Pattern ESCAPED_SURROGATE =
      Pattern.compile("\\\\\\\\|\\\\u([dD][89a-fA-F]\\p{XDigit}{2})");

  /** These digits are cut, since PostgreSQL would round a day's last moment into the next day. */
  private static final Pattern BELOW_MICROS = Pattern.compile("([.][0-9]{6})[0-9]+");

  /** A numeric has room for 16,383 digits after the point, and for more before it. */
  private static final int MAX_DIGITS = 8_000;

  /** What the JSON has for a value that lies beyond its bounds. */
  private static final String CUT = "…";

  private static final Map<Class<?>, SqlType> BY_CLASS = new HashMap<>();

  static {
    for (SqlType type : values()) {
      for (Class<?> each : type.classes) {
        BY_CLASS.put(each, type);
      }
    }
  }

  final String sql;

  @SuppressWarnings("ImmutableEnumChecker") // Nothing writes it.
  private final Class<?>[] classes;

  SqlType(String sql, Class<?>... classes) {
    this.sql = sql;
    this.classes = classes;
  }

  static SqlType of(Type declared) {
    return switch (declared) {
      case ParameterizedType generic when generic.getRawType() == Optional.class ->
          of(generic.getActualTypeArguments()[0]);
      case Class<?> type when BY_CLASS.containsKey(type) -> BY_CLASS.get(type);
      case Class<?> type
          when type.isEnum()
              || Entity.class.isAssignableFrom(type)
              || TextForms.exampleOf(type).isPresent() ->
          TEXT;
      default -> JSONB;
    };
  }

  boolean widensTo(SqlType wider) {
    return switch (wider) {
      case INTEGER -> this == SMALLINT;
      case BIGINT -> this == SMALLINT || this == INTEGER;
      case NUMERIC -> this == SMALLINT || this == INTEGER || this == BIGINT;
      case DOUBLE -> this == SMALLINT || this == INTEGER || this == REAL;
      default -> false;
    };
  }

  /** Jackson takes half of a surrogate pair in a member's name only if it is not escaped. */
  static JsonParser parserOf(String json) throws IOException {
    return JSON.createParser(
        json.contains("\\u")
            ? ESCAPED_SURROGATE.matcher(json).replaceAll(SqlType::unescaped)
            : json);
  }

  private static String unescaped(MatchResult escape) {
    return escape.group(1) == null
        ? "$0"
        : String.valueOf((char) HexFormat.fromHexDigits(escape.group(1)));
  }

  /** Takes the value at the parser's token, and gives PostgreSQL's text for it, or null. */
  String read(JsonParser json) throws IOException {
    JsonToken token = json.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    } else if (this == JSONB || (this == TEXT && token.isStructStart())) {
      return storableJson(json);
    } else if (token.isStructStart()) {
      json.skipChildren(); // An application's own subclass of a number or a date.
      return this == NUMERIC ? "NaN" : null;
    }
    String text = json.getText();
    return switch (this) {
      case TEXT -> SqlText.storable(text);
      case NUMERIC -> token.isNumeric() && fitsANumeric(text) ? text : "NaN";
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          text.equals(CUT)
              ? null
              : withinTheCalendar(BELOW_MICROS.matcher(text).replaceFirst("$1"));
      default -> text.equals(CUT) ? null : text;
    };
  }

  /** An expression of this type, for one of jsonb that holds such a value. */
  String castFrom(String jsonb) {
    String text = "coalesce(%s ->> 'name', %1$s #>> '{}')".formatted(jsonb); // An enum has a name.
    return switch (this) {
      case JSONB -> "nullif(%s, 'null')".formatted(jsonb);
      case NUMERIC ->
          "CASE jsonb_typeof(%s) WHEN 'string' THEN 'NaN' ELSE %s END::numeric"
              .formatted(jsonb, text);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          "CASE WHEN %s ~ '^[+]' THEN 'infinity' WHEN %1$s ~ '^(-|0000)' THEN '-infinity' ELSE regexp_replace(%1$s, %s, %s) END::%s"
              .formatted(
                  text, SqlText.literal(BELOW_MICROS.pattern()), SqlText.literal("\\1"), sql);
      default -> text + "::" + sql;
    };
  }

  /** Java gives a year after 9999 or before 0 a sign, and PostgreSQL has no year 0. */
  private static String withinTheCalendar(String time) {
    if (time.startsWith("+")) {
      return "infinity";
    }
    return time.startsWith("-") || time.startsWith("0000") ? "-infinity" : time;
  }

  private static boolean fitsANumeric(String number) {
    int exponentAt = Math.max(number.indexOf('E'), number.indexOf('e'));
    return number.length() <= MAX_DIGITS
        && (exponentAt < 0
            || Math.abs(Double.parseDouble(number.substring(exponentAt + 1))) <= MAX_DIGITS);
  }

  /** A number that no numeric holds becomes a string. */
  private static String storableJson(JsonParser json) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = json.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (token == JsonToken.FIELD_NAME) {
          out.writeFieldName(SqlText.storable(json.getText()));
        } else if (token.isNumeric() && fitsANumeric(json.getText())) {
          out.writeNumber(json.getText());
        } else if (token.isNumeric() || token == JsonToken.VALUE_STRING) {
          out.writeString(SqlText.storable(json.getText()));
        } else {
          out.copyCurrentEvent(json);
        }
      } while (depth > 0 && json.nextToken() != null);
    }
    return text.toString();
  }
}
