package baton.conformance.corpus;

import baton.compiler.application.Application;
import baton.compiler.application.ClassPath;
import baton.testkit.Call;
import java.util.List;

/** An application as javac compiled it, with its requests. */
public record CorpusApplication(SourceApplication source, ClassPath classPath) {
  public String name() {
    return source.name();
  }

  /** A fresh copy each time, because compiling changes it. */
  public Application application() {
    return new Application(classPath, source.sources());
  }

  /** Whether Baton must accept it, and every request must give exactly the plain result. */
  public boolean isOrdinary() {
    return !source.mayBeRefused()
        && source.requests().stream()
            .allMatch(request -> request.expectation().equalsThePlainRun());
  }

  /** The first sets the application up. The rest may come in any order, and more than once. */
  public List<Call> calls() {
    return source.requests().stream().map(TestRequest::call).toList();
  }
}
