package baton.compiler.check;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Locations;
import baton.compiler.application.OptIns;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Rule;
import baton.steps.calls.HiddenRun;
import java.util.List;
import java.util.function.Consumer;
import org.objectweb.asm.tree.ClassNode;

/** The variables that live across waits. They are fields by now, and are checked as fields are. */
final class WaitVariables {
  private WaitVariables() {}

  /** Those of the class's own {@code run()}, once for each wait that stores them. */
  static List<Field> declaredBy(ClassNode run, Application application) {
    return application.classesStartingWith(run.name + "$$").stream()
        .filter(type -> application.hierarchy().isSubtype(type.name, OptIns.WAIT))
        .flatMap(wait -> wait.fields.stream().map(node -> new Field(wait, node)))
        .toList();
  }

  static boolean isOne(Field field) {
    return OptIns.WAIT.equals(field.owner().superName);
  }

  /** {@code asAField} is the rule that a field of that type would break. */
  static void refuse(
      Field variable, String why, Rule asAField, Locations locations, Consumer<Diagnostic> errors) {
    String what =
        "the variable %s lives across this wait, but could not be a field (%s): %s"
            .formatted(HiddenRun.nameOfVariable(variable.node().name), asAField.code(), why);
    errors.accept(
        new Diagnostic(Rule.WAIT, locations.of(variable.owner()), what).withFix(asAField.fix()));
  }
}
