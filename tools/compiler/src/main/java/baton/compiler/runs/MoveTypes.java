package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ASM9;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.KotlinSignatures;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.runs.WaitingMethod.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.objectweb.asm.Type;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.signature.SignatureWriter;
import org.objectweb.asm.tree.ClassNode;

/**
 * Refuses the types in a migration of runs that nothing can check. Kotlin records neither the type
 * arguments of a variable, nor whether it may be null. A wrong one would show only as the run goes
 * on, or not at all for a number, which Kotlin converts.
 */
final class MoveTypes {
  /** What is wrong, and how to mend it. */
  record Problem(String what, String fix) {}

  private MoveTypes() {}

  static boolean isGeneric(Type type, Hierarchy hierarchy) {
    Type element = type.getSort() == Type.ARRAY ? type.getElementType() : type;
    return element.getSort() == Type.OBJECT
        && hierarchy.find(element.getInternalName()) instanceof ClassNode found
        && found.signature != null
        && found.signature.startsWith("<");
  }

  /** With the getter by which a migration's result sets that variable of the new wait. */
  static Optional<Problem> ofSetting(
      String name, Variable variable, WaitLayout next, Method getter, Hierarchy hierarchy) {
    boolean mayBeNull =
        KotlinSignatures.resultOf(getter.owner(), getter.node().name, getter.node().desc)
            .filter(KotlinSignatures.Parameter::isNullable)
            .isPresent();
    return Optional.of(
            new Problem(
                "sets %s to a value that has type arguments or may be null, but Kotlin does not record what that variable allows"
                    .formatted(name),
                "Make it a property of the run, and assign that in the migration."))
        .filter(_ -> KotlinSignatures.isKotlin(next.run().owner()))
        .filter(_ -> mayBeNull || isGeneric(variable.type(), hierarchy));
  }

  /** With the parameters by which a migration takes the variables of the old wait. */
  static List<Problem> ofTaking(
      Method migration, WaitLayout old, OptIns optIns, Hierarchy hierarchy) {
    List<String> signatures = parameterSignatures(migration.node().signature);
    List<Problem> problems = new ArrayList<>();
    for (int i = 0; i < signatures.size(); i++) {
      String name = migration.parameters().get(i).name;
      Variable variable = old.variablesByName().get(name);
      if (variable.isAnswer()) {
        String taken = optIns.argumentOf(OptIns.ANSWER, signatures.get(i));
        // Kept code cannot be edited, so where it declares no type, the parameter's is believed.
        if (!AnswerTypes.fits(old.answerType(), taken, hierarchy)
            && (old.point().answerType() != null
                || !AnswerTypes.fits(taken, old.answerType(), hierarchy))) {
          problems.add(ofAnswer(taken, old));
        }
      } else if (variable.node().signature == null
          && !signatures.get(i).matches("[^<]*(<\\*+>;)?")) {
        problems.add(
            new Problem(
                "takes %s with type arguments, which its variable does not record".formatted(name),
                "Take it as in List<*>, and cast each element, which the deploy then tries."));
      }
    }
    return problems;
  }

  /** With the answer that a migration's result has. A raw one counts as that of the old wait. */
  static Optional<Problem> ofGivingAnswer(
      RunMigration migration, WaitLayout old, WaitLayout next, OptIns optIns, Hierarchy hierarchy) {
    for (Map.Entry<String, Variable> each : next.variablesByName().entrySet()) {
      if (each.getValue().isAnswer()
          && migration.getterOf(each.getKey(), each.getValue().node(), hierarchy)
              instanceof Method getter) {
        String result = Objects.requireNonNullElse(getter.node().signature, getter.node().desc);
        String declared = optIns.argumentOf(OptIns.ANSWER, result.substring("()".length()));
        String given = declared.equals(OptIns.OBJECT) ? old.answerType() : declared;
        if (!next.takesAnswerOf(given, hierarchy)) {
          return Optional.of(
              next.hidesTypeArguments()
                  ? new Problem(
                      "hands an answer to the wait \"%s\", whose code does not show the type arguments that it expects"
                          .formatted(next.point().name()),
                      "Have that wait take its answer from a method whose result declares them.")
                  : ofAnswer(given, next));
        }
      }
    }
    return Optional.empty();
  }

  private static Problem ofAnswer(String type, WaitLayout wait) {
    return new Problem(
        "has an answer of the type %s, but the code at the wait \"%s\" uses it as %s"
            .formatted(
                RunMigration.nameOf(type),
                wait.point().name(),
                RunMigration.nameOf(wait.answerType())),
        "An answer keeps its effect's type, so declare that, and move the runs to a wait for it.");
  }

  /** Empty if the method has no generic signature. */
  private static List<String> parameterSignatures(String signature) {
    List<SignatureWriter> parameters = new ArrayList<>();
    if (signature != null) {
      new SignatureReader(signature)
          .accept(
              new SignatureVisitor(ASM9) {
                @Override
                public SignatureVisitor visitParameterType() {
                  parameters.add(new SignatureWriter());
                  return parameters.getLast();
                }
              });
    }
    return parameters.stream().map(SignatureWriter::toString).toList();
  }
}
