package baton.compiler.diagnostics;

import java.util.Comparator;

/** A line that compiles, but at which a request may abort with {@code baton.Unsupported}. */
public record Warning(Rule rule, Location location, String what) implements Comparable<Warning> {
  private static final Comparator<Warning> ORDER =
      Comparator.comparing((Warning warning) -> warning.location.sourcePath())
          .thenComparing(warning -> warning.location.line())
          .thenComparing(Warning::rule);

  @Override
  public int compareTo(Warning other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    String code =
        location.text().isBlank()
            ? ""
            : "\n%5d | %s".formatted(location.line(), location.text().strip());
    return "%s: warning[%s]: %s%s".formatted(location, rule.code(), what, code);
  }
}
