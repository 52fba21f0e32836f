package baton.abi.codec;

import java.util.regex.Pattern;

/**
 * The JDK's classes that a static may hold although Baton can neither store nor freeze them,
 * because no method of theirs changes them. Any class that is not listed is taken to be mutable.
 */
public final class Immutables {
  private static final Pattern NAMES =
      Pattern.compile(
          "java\\.time\\.(?!format\\.DateTimeFormatterBuilder$|zone\\.\\w*Provider).*"
              + "|java\\.lang\\.Character\\$(Subset|UnicodeBlock)"
              + "|java\\.util\\.logging\\.Level|java\\.net\\.URI|java\\.nio\\.ByteOrder|java\\.nio\\.charset\\.(Charset|CodingErrorAction)"
              + "|java\\.util\\.(HexFormat|Base64\\$(En|De)coder|Locale\\$LanguageRange)"
              + "|java\\.util\\.regex\\.(Pattern|Matcher\\$ImmutableMatchResult)"
              + "|java\\.util\\.Collections\\$Empty(Iterator|ListIterator|Enumeration)"
              + "|java\\.util\\.AbstractMap\\$SimpleImmutableEntry");

  private Immutables() {}

  /** The name is a binary one, such as {@code java.util.Base64$Encoder}. */
  public static boolean includes(String className) {
    return NAMES.matcher(className).matches();
  }
}
