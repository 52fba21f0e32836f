package baton.abi.jdk;

import baton.abi.JdkNames;
import baton.abi.Replaces;
import baton.abi.util.Views;
import baton.abi.values.Context;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/**
 * Replaces the JDK's methods that use the machine's locale, charset or line separator, which may
 * differ between workers. Here they are always US English, UTF-8 and a line feed.
 */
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
    return JdkNames.nameForPeople(requireNamed(type));
  }

  @Replaces(Class.class)
  public static String getTypeName(Class<?> type) {
    return JdkNames.asInTheJdk(requireNamed(type).getTypeName());
  }

  @Replaces(Class.class)
  public static String getCanonicalName(Class<?> type) {
    return type.getCanonicalName() == null
        ? null
        : JdkNames.asInTheJdk(requireNamed(type).getCanonicalName());
  }

  @Replaces(Class.class)
  public static String getPackageName(Class<?> type) {
    return type.getPackageName().matches("baton\\.(abi\\.util|library)")
        ? JdkNames.asInTheJdk(type.getTypeName()).replaceFirst("\\.[^.]*$", "")
        : type.getPackageName();
  }

  @Replaces(Class.class)
  public static String getSimpleName(Class<?> type) {
    return requireNamed(type).getSimpleName();
  }

  /** What printing a class gives, or null if there is none. */
  public static String textOf(Class<?> type) {
    return type == null ? null : JdkNames.asInTheJdk(requireNamed(type).toString());
  }

  private static Class<?> requireNamed(Class<?> type) {
    if (JdkNames.isLambda(type)) {
      throw Context.current()
          .meter
          .unsupported("the name of the class of a lambda, which differs on every worker");
    } else if (Views.isNameless(type)) {
      throw Context.current()
          .meter
          .unsupported(
              "the name of the class of a view, an entry or an immutable set or map, which is the JDK's own affair");
    }
    return type;
  }
}
