package baton.compiler.diagnostics;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Collects errors, so that one run reports them all: one for each place and rule. */
public final class Diagnostics {
  private final SortedSet<Diagnostic> errors =
      new TreeSet<>(
          Comparator.comparing((Diagnostic error) -> error.location().sourcePath())
              .thenComparing(error -> error.location().line())
              .thenComparing(Diagnostic::rule)
              .thenComparing(error -> error.location().within()));

  private final SortedSet<Warning> warnings = new TreeSet<>();

  private final Set<Rule> tolerated;

  public Diagnostics() {
    this(Set.of());
  }

  /** Breaking one of those rules is only a warning. The compiled code must enforce them itself. */
  public Diagnostics(Set<Rule> tolerated) {
    this.tolerated = tolerated;
  }

  public void add(Warning warning) {
    warnings.add(warning);
  }

  public List<Warning> warnings() {
    return List.copyOf(warnings);
  }

  public void add(Diagnostic error) {
    if (tolerated.contains(error.rule())) {
      add(new Warning(error.rule(), error.location(), error.what() + ". " + error.fix()));
    } else {
      errors.add(error);
    }
  }

  public void error(Rule rule, Location location, String what) {
    add(new Diagnostic(rule, location, what));
  }

  /** In order of file and line. */
  public List<Diagnostic> errors() {
    return List.copyOf(errors);
  }

  public void throwIfAny() {
    if (!errors.isEmpty()) {
      throw new CompileFailed(errors());
    }
  }
}
