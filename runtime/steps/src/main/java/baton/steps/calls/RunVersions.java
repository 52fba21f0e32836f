package baton.steps.calls;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How names tell the versions of a {@code run()} apart. A version is a digest of the code that
 * waits, and is part of the name of each class that this code may store. So two versions can share
 * a jar, and stored state says which one it belongs to.
 */
public final class RunVersions {
  /** The version of all code from before 0.4.0, whose stored classes have no mark. */
  public static final String UNMARKED = "";

  private static final int DIGITS = 12;

  private static final Pattern MARK =
      Pattern.compile("\\$\\$v([0-9a-f]{%d}(?:m[0-9]+)?|)(?=\\$|$)".formatted(DIGITS));

  private RunVersions() {}

  /** {@code migration} is the highest number among the migrations beside that code, or 0. */
  public static String versionOf(long digest, int migration) {
    return HexFormat.of().toHexDigits(digest).substring(0, DIGITS)
        + (migration > 0 ? "m" + migration : "");
  }

  public static int migrationIn(String version) {
    return version.length() > DIGITS ? Integer.parseInt(version.substring(DIGITS + 1)) : 0;
  }

  public static String markOf(String version) {
    return "$$v" + version;
  }

  public static boolean isMarked(String name) {
    return MARK.matcher(name).find();
  }

  /** The version in the name of a class or a method. */
  public static String of(String name) {
    Matcher mark = MARK.matcher(name);
    return mark.find() ? mark.group(1) : UNMARKED;
  }

  public static String withoutMark(String name) {
    return MARK.matcher(name).replaceFirst("");
  }

  /**
   * The entry of a deployed jar that has the class files which a kept version was compiled from.
   */
  public static String resourceOf(String version) {
    return "META-INF/baton/kept-runs/" + display(version) + ".jar";
  }

  public static String display(String version) {
    return version.equals(UNMARKED) ? "0.3" : version;
  }
}
