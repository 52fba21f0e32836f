package baton.compiler.check;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.application.Substitutes;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import java.util.List;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Checks the result of each class of runs, and the conditions of its waits, once it is lowered. */
final class RunCheck {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Locations locations;
  private final Diagnostics diagnostics;

  private RunCheck(Application application, Diagnostics diagnostics) {
    this.application = application;
    this.diagnostics = diagnostics;
    hierarchy = application.hierarchy();
    locations = new Locations(application);
  }

  /** {@code conditions} are the calls that test them. */
  static void run(Application application, List<CodeLocation> conditions, Diagnostics diagnostics) {
    RunCheck check = new RunCheck(application, diagnostics);
    new OptIns(application).implementing(OptIns.RUN).forEach(check::checkResult);
    conditions.forEach(check::checkCondition);
  }

  private void checkResult(ClassNode type) {
    TypeUse result = TypeUse.of(new OptIns(application).resultSignature(type));
    if (!result.name().matches("java/lang/(Void|Object)")) {
      JsonForms.toWrite(application)
          .obstacle(result)
          .map(
              why ->
                  "the result of %s has no JSON form (%s): %s"
                      .formatted(Names.simple(type.name), Rule.JSON_FORM.code(), why))
          .ifPresent(what -> diagnostics.error(Rule.WAIT, locations.of(type), what));
    }
  }

  /** A lambda's own code may not offend at all. A method reference is a call like any other. */
  private void checkCondition(CodeLocation site) {
    MethodInsnNode call = (MethodInsnNode) site.instruction();
    Offences offences =
        new Offences(application, instruction -> foreignRead(instruction, site.method().owner()));
    Iterable<AbstractInsnNode> code =
        hierarchy.resolve(call) instanceof Method body && body.node().name.contains("lambda$")
            ? body.node().instructions
            : List.of(call);
    for (AbstractInsnNode instruction : code) {
      if (offences.of(instruction) instanceof String offence) {
        diagnostics.error(
            Rule.WAIT, locations.of(site.method(), call), "the condition of this wait " + offence);
      }
    }
  }

  /** What a condition may not read, since no change to it would have the condition tested again. */
  private String foreignRead(AbstractInsnNode instruction, ClassNode run) {
    if (instruction instanceof FieldInsnNode read && read.getOpcode() == GETFIELD) {
      return isAnotherEntity(read.owner, run) ? "reads " + another(read.owner) : null;
    }
    if (!(instruction instanceof MethodInsnNode call
        && hierarchy.resolve(call) instanceof Method callee)) {
      return null;
    }
    String owner = callee.owner().name;
    if (Substitutes.isRequest(owner)) {
      return "uses Request." + call.name + "()";
    } else if (owner.equals(OptIns.RUN) && call.name.equals("waitingAt")) {
      return "uses waitingAt()";
    } else if (call.getOpcode() == INVOKESTATIC) {
      return owner.equals(Hierarchy.ENTITY) ? "looks up an entity" : null;
    }
    return application.contains(owner) && isAnotherEntity(call.owner, run)
        ? "calls " + another(call.owner)
        : null;
  }

  private boolean isAnotherEntity(String type, ClassNode run) {
    return hierarchy.isEntity(type)
        && !hierarchy.isSubtype(type, run.name)
        && !hierarchy.isSubtype(run.name, type);
  }

  private static String another(String type) {
    return "another entity, of the class " + Names.simple(type);
  }
}
