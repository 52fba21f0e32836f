package baton.compiler.diagnostics;

import java.util.List;

/** One error. {@code chain} has the calls that lead to it, from the nearest to the workflow. */
public record Diagnostic(
    Rule rule, Location location, String what, String why, String fix, List<Location> chain) {
  public Diagnostic {
    chain = List.copyOf(chain);
  }

  /** An error with its rule's usual reason and fix. */
  public Diagnostic(Rule rule, Location location, String what) {
    this(rule, location, what, rule.why(), rule.fix(), List.of());
  }

  public Diagnostic withFix(String fix) {
    return new Diagnostic(rule, location, what, why, fix, chain);
  }

  public Diagnostic withChain(List<Location> chain) {
    return new Diagnostic(rule, location, what, why, fix, chain);
  }

  @Override
  public String toString() {
    StringBuilder out = new StringBuilder();
    out.append("%s: error[%s]: %s\n".formatted(location, rule.code(), what));
    if (!location.text().isBlank()) {
      String code = location.text().strip();
      out.append("%5d | %s\n".formatted(location.line(), code));
      out.append("      | ").append("^".repeat(code.length())).append('\n');
    }
    out.append("   in: ").append(location.within()).append('\n');
    for (Location call : chain) {
      out.append("       reached from %s (%s)\n".formatted(call.within(), call));
    }
    return out.append("  why: %s\n  fix: %s\n".formatted(why, fix)).toString();
  }
}
