package baton.steps.jdk;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** What the JDK takes from the host: here it is always US English, UTF-8 and a line feed. */
public final class Defaults {
  private static final Locale LOCALE = Locale.US;

  private Defaults() {}

  @Replaces(Locale.class)
  public static Locale getDefault() {
    return LOCALE;
  }

  @Replaces(Locale.class)
  public static Locale getDefault(Locale.Category category) {
    return LOCALE;
  }

  @Replaces(Charset.class)
  public static Charset defaultCharset() {
    return StandardCharsets.UTF_8;
  }

  @Replaces(System.class)
  public static String lineSeparator() {
    return "\n";
  }

  @Replaces(String.class)
  public static String format(String pattern, Object[] values) {
    return String.format(LOCALE, pattern, values);
  }

  @Replaces(String.class)
  public static String formatted(String pattern, Object[] values) {
    return String.format(LOCALE, pattern, values);
  }

  @Replaces(String.class)
  public static String toLowerCase(String text) {
    return text.toLowerCase(LOCALE);
  }

  @Replaces(String.class)
  public static String toUpperCase(String text) {
    return text.toUpperCase(LOCALE);
  }

  @Replaces(String.class)
  public static byte[] getBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  @Replaces(DateTimeFormatter.class)
  public static DateTimeFormatter ofPattern(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, LOCALE);
  }

  @Replaces(Class.class)
  public static String getName(Class<?> type) {
    return asInTheJdk(type.getName());
  }

  @Replaces(Class.class)
  public static String getTypeName(Class<?> type) {
    return asInTheJdk(type.getTypeName());
  }

  @Replaces(Class.class)
  public static String getCanonicalName(Class<?> type) {
    return type.getCanonicalName() == null ? null : asInTheJdk(type.getCanonicalName());
  }

  @Replaces(Class.class)
  public static String getPackageName(Class<?> type) {
    return type.getPackageName().equals("baton.steps.util")
        ? asInTheJdk(type.getTypeName()).replaceFirst("\\.[^.]*$", "")
        : type.getPackageName();
  }

  /** A stand-in goes by the name of the class that it stands in for. */
  private static String asInTheJdk(String name) {
    return name.replace("baton.steps.util.StringBuilder", "java.lang.StringBuilder")
        .replace("baton.steps.util.", "java.util.");
  }
}
