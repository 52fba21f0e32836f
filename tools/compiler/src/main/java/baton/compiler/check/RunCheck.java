package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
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
  private final ViolationReporter findings;

  RunCheck(Application application, ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.findings = findings;
  }

  void run() {
    for (ClassNode type : new OptIns(application).implementing(OptIns.RUN)) {
      checkResult(type);
      Offences offences = new Offences(application, instruction -> foreignRead(instruction, type));
      for (Method method : type.methods.stream().map(node -> new Method(type, node)).toList()) {
        Instructions.calls(method.node()).stream()
            .filter(call -> call.name.equals("batonPollCondition"))
            .forEach(
                poll -> checkCondition(new CodeLocation(method, poll.getPrevious()), offences));
      }
    }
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
          .ifPresent(what -> findings.declaration(Rule.WAIT, findings.locations().of(type), what));
    }
  }

  /** A lambda's own code may not offend at all. A method reference is a call like any other. */
  private void checkCondition(CodeLocation lambda, Offences offences) {
    CallTarget target = CallTarget.of(lambda.instruction());
    if (target == null) {
      return; // The library check has put an abort in its place.
    }
    Iterable<AbstractInsnNode> code =
        target.resolve(hierarchy) instanceof Method body && body.is(ACC_SYNTHETIC)
            ? body.node().instructions
            : List.of(
                new MethodInsnNode(
                    target.opcode(), target.owner(), target.name(), target.descriptor()));
    for (AbstractInsnNode instruction : code) {
      if (offences.of(instruction) instanceof String offence) {
        findings.declaration(
            Rule.WAIT, findings.locate(lambda), "the condition of this wait " + offence);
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
    if (owner.equals("baton/Request")) {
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
