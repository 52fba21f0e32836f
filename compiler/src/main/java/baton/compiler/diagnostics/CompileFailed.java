package baton.compiler.diagnostics;

import java.util.List;
import java.util.stream.Collectors;

/** The application was refused. The message is the whole report, ready for standard error. */
public final class CompileFailed extends RuntimeException {
  private final transient List<Diagnostic> errors;

  /** For failures before there are classes to check: a wrong path, or javac's own errors. */
  public CompileFailed(String report) {
    super(report);
    this.errors = List.of();
  }

  CompileFailed(List<Diagnostic> errors) {
    super(
        errors.stream().map(Diagnostic::toString).collect(Collectors.joining("\n"))
            + "\n"
            + (errors.size() == 1 ? "1 error" : errors.size() + " errors"));
    this.errors = errors;
  }

  public List<Diagnostic> errors() {
    return errors;
  }
}
