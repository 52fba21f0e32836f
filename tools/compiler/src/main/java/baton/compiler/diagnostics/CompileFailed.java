package baton.compiler.diagnostics;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The application was refused. The message is the whole report, ready for standard error. */
public final class CompileFailed extends RuntimeException {
  private final transient List<Diagnostic> errors;

  /** For failures before there are classes to check: a wrong path, or javac's own errors. */
  public CompileFailed(String report) {
    super(report);
    this.errors = List.of();
  }

  /** The last resort, for input that no check foresaw. The cause is kept for Baton's own tests. */
  private CompileFailed(Throwable cause) {
    super(
        """
        Baton cannot compile this application: %s
        If its class files are undamaged and run as plain Java, this is a fault in Baton. Please report it.\
        """
            .formatted(summary(cause)),
        cause);
    this.errors = List.of();
  }

  /** Runs a part of the compiler, so that it can fail in no other way than with a report. */
  public static <T> T guarding(Supplier<T> work) {
    try {
      return work.get();
    } catch (CompileFailed report) {
      throw report;
    } catch (OutOfMemoryError _) {
      throw new CompileFailed(
          "The compiler has run out of memory, with a heap of %d MB. Give it more by -Xmx, in BATON_JAVA_OPTS or in your build's options for its JVM."
              .formatted(Runtime.getRuntime().maxMemory() >> 20));
    } catch (RuntimeException | LinkageError | AssertionError | VirtualMachineError unforeseen) {
      throw new CompileFailed(unforeseen);
    }
  }

  private static String summary(Throwable cause) {
    String message = Objects.toString(cause.getMessage(), "").lines().findFirst().orElse("");
    return (message + " (" + cause.getClass().getSimpleName() + ").").strip();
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
