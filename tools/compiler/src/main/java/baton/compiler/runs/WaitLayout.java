package baton.compiler.runs;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.compiler.runs.WaitingMethod.Wait;
import baton.steps.calls.WaitName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * What is stored at one wait of one version of a {@code run()}: the variables of every method on
 * the way to it.
 *
 * @param number tells it from all other waits of the application
 * @param resultClass what the code casts the result of the wait to, or null
 * @param isResultGeneric whether that class has type arguments, which a cast does not show
 * @param usesResult false if the code discards it
 */
record WaitLayout(
    Method run,
    String version,
    int number,
    Wait point,
    int line,
    List<Variable> variables,
    String resultClass,
    boolean isResultGeneric,
    boolean usesResult) {
  /** Of the class that declares the variables. It is in the package of their types. */
  String className() {
    return run.owner().name + "$" + WaitName.classSuffixOf(point.name(), version);
  }

  /** Whether both wait for an answer, and this one can take that of the other. */
  boolean takesAnswerOf(WaitLayout old, Hierarchy hierarchy) {
    return point.kind() == WaitKind.ANSWER
        && old.point.kind() == WaitKind.ANSWER
        && takesAnswerOf(old.answerType(), hierarchy);
  }

  /** The generic signature is Object's if the type is unknown. */
  boolean takesAnswerOf(String type, Hierarchy hierarchy) {
    return !usesResult
        || (!hidesTypeArguments() && AnswerTypes.fits(type, answerType(), hierarchy));
  }

  /** Whether the code relies on type arguments of the answer that no declaration shows. */
  boolean hidesTypeArguments() {
    return isResultGeneric && point.answerType() == null;
  }

  /** The generic signature of the answer, as far as a declaration or else a cast shows it. */
  String answerType() {
    return point.answerType() != null
        ? point.answerType()
        : resultClass == null ? OptIns.OBJECT : Type.getObjectType(resultClass).getDescriptor();
  }

  /** Of the subclass that the runs of that concrete class store. */
  String classNameFor(ClassNode concrete) {
    return new WaitName(Application.simpleName(concrete), point.name(), version)
        .className()
        .replace('.', '/');
  }

  /**
   * The variables by the names that a migration has for them. One that shares its name with another
   * has its method's in front, as in {@code pay_amount}.
   */
  SequencedMap<String, Variable> variablesByName() {
    SequencedMap<String, Variable> named = new LinkedHashMap<>();
    for (Variable variable : variables) {
      String name = variable.node().name;
      boolean isUnique =
          variables.stream().filter(each -> each.node().name.equals(name)).count() == 1;
      named.put(
          isUnique ? name : variable.fieldName().replaceAll("[^\\p{javaJavaIdentifierPart}]", "_"),
          variable);
    }
    return named;
  }
}
