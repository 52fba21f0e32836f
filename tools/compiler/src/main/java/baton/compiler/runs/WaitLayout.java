package baton.compiler.runs;

import baton.compiler.application.Method;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.compiler.runs.WaitingMethod.Wait;
import baton.review.upgrade.Literals.Literal;
import baton.steps.calls.WaitName;
import java.util.List;
import java.util.Map;

/**
 * What is stored at one wait of a {@code run()}: the variables of every method on the way to it.
 */
record WaitLayout(
    Method run, Wait point, int line, List<Variable> variables, Map<String, Literal> literals) {
  /** Of the class that declares the variables. It is in the package of their types. */
  String className() {
    return run.owner().name + "$" + WaitName.classSuffixOf(point.name());
  }
}
