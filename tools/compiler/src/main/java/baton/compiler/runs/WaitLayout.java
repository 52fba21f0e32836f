package baton.compiler.runs;

import baton.compiler.application.Method;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.compiler.runs.WaitingMethod.Wait;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What is stored at one wait of a {@code run()}: the variables of every method on the way to it.
 */
record WaitLayout(Method run, Wait point, int line, List<Variable> variables) {
  /** Of the class that declares the variables. It is in the package of their types. */
  String className() {
    return run.owner().name + "$$" + asClassName(point.name());
  }

  /** Different names of waits give different names of classes. */
  static String asClassName(String waitName) {
    return waitName
        .chars()
        .mapToObj(
            c ->
                c < 128 && Character.isLetterOrDigit(c)
                    ? Character.toString(c)
                    : "_" + Integer.toHexString(c) + "_")
        .collect(Collectors.joining("", "Wait_", ""));
  }
}
