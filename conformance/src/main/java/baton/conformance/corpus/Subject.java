package baton.conformance.corpus;

import baton.compiler.application.Application;
import baton.compiler.application.ClassPath;
import baton.testkit.Call;
import java.util.List;

/** An application as javac compiled it, with its requests. */
public record Subject(Draft draft, ClassPath classPath) {
  public String name() {
    return draft.name();
  }

  /** A fresh copy each time, because compiling changes it. */
  public Application application() {
    return new Application(classPath, draft.sources());
  }

  /** Whether Baton must accept it, and every request must give exactly the plain result. */
  public boolean isOrdinary() {
    return !draft.mayBeRefused()
        && draft.trials().stream().allMatch(trial -> trial.expectation().equalsThePlainRun());
  }

  /** The first sets the application up. The rest may come in any order, and more than once. */
  public List<Call> calls() {
    return draft.trials().stream().map(Trial::call).toList();
  }
}
