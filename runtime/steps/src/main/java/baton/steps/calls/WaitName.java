package baton.steps.calls;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A wait in one version of the code of one concrete class of runs. The name of the class that is
 * stored there follows from this alone.
 *
 * @param run the simple name of the run's class
 * @param version one of the {@link RunVersions}
 */
public record WaitName(String run, String name, String version) {
  private static final Pattern CLASS_NAME = Pattern.compile("baton\\.waits\\.(.+)\\$Wait_(\\w*)");
  private static final Pattern ESCAPED = Pattern.compile("_(\\p{XDigit}{4})");
  private static final Pattern PLAIN = Pattern.compile("[A-Za-z0-9]");

  /** Empty unless that is the binary name of a class that is stored at a wait. */
  public static Optional<WaitName> ofClass(String className) {
    Matcher parts = CLASS_NAME.matcher(RunVersions.withoutMark(className));
    if (!parts.matches()) {
      return Optional.empty();
    }
    String name =
        ESCAPED
            .matcher(parts.group(2))
            .replaceAll(
                hex -> Matcher.quoteReplacement("" + (char) HexFormat.fromHexDigits(hex.group(1))));
    return Optional.of(new WaitName(parts.group(1), name, RunVersions.of(className)));
  }

  /** Any name of a wait as the end of a class's name. Different names stay different. */
  public static String classSuffixOf(String name, String version) {
    StringBuilder suffix = new StringBuilder("$Wait_");
    for (char c : name.toCharArray()) {
      suffix.append(PLAIN.matcher("" + c).matches() ? c : "_" + HexFormat.of().toHexDigits(c));
    }
    return suffix + (version.equals(RunVersions.UNMARKED) ? "" : RunVersions.markOf(version));
  }

  /** The binary name. */
  public String className() {
    return "baton.waits." + run + classSuffixOf(name, version);
  }

  /** As {@code --drop-wait} takes it. */
  @Override
  public String toString() {
    return run + "." + name;
  }
}
