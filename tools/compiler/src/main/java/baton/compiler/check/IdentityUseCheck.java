package baton.compiler.check;

import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.Operands.Known;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Code;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import baton.compiler.diagnostics.Rule;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Refuses calls of {@code hashCode} and {@code toString} that are certain to be those of {@code
 * Object}, whose results differ between workers. Using such an object as a key is fine, since no
 * table's order depends on hashes.
 */
final class IdentityUseCheck {
  private static final String CLASS = "java/lang/Class";
  private static final String HASH_CODE = "hashCode";
  private static final String TO_STRING = "toString";

  /** An instruction calls that method of Object on the operand at this depth of the stack. */
  private record Use(String method, int depth) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final ViolationReporter findings;

  IdentityUseCheck(Application application, ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.findings = findings;
  }

  void run() {
    for (Method method : application.methods()) {
      Operands operands = null;
      for (AbstractInsnNode instruction : method.node().instructions) {
        for (Use use : usesIn(instruction)) {
          operands = operands == null ? new Operands(method, hierarchy) : operands;
          check(
              new CodeLocation(method, instruction),
              use.method(),
              operands.at(instruction, use.depth()));
        }
      }
    }
  }

  private void check(CodeLocation site, String used, Known operand) {
    boolean refused;
    if (site.instruction() instanceof MethodInsnNode call
        && call.getOpcode() == INVOKESPECIAL
        && call.name.equals(used)) {
      refused =
          isObjects(call.owner, used)
              && (used.equals(HASH_CODE)
                  || hierarchy.concreteSubtypes(operand.type()).stream()
                      .anyMatch(type -> isObjects(type.name, HASH_CODE)));
    } else if (operand.type().equals(CLASS) && site.method().node().name.equals(HASH_CODE)) {
      // A common way to write hashCode, and a class hashes as its name does.
      refused = false;
    } else {
      List<String> classes = possibleClasses(operand);
      refused =
          !classes.isEmpty()
              && classes.stream().allMatch(c -> isObjects(c, used) && isObjects(c, HASH_CODE));
    }
    if (refused) {
      String what = "the default %s of %s shows its identity hash";
      String fix =
          operand.type().startsWith("[") ? "Use Arrays." + used + "(...)." : Rule.IDENTITY.fix();
      findings.code(
          Rule.IDENTITY, List.of(site), what.formatted(used, Names.simple(operand.type())), fix);
    }
  }

  /** Empty if unknown. */
  private List<String> possibleClasses(Known operand) {
    String type = operand.type();
    if (operand.exact() && hierarchy.isInterface(type)) {
      return List.of(Hierarchy.OBJECT);
    }
    if (operand.exact() || type.startsWith("[") || type.equals(CLASS)) {
      return List.of(type);
    }
    ClassNode declared = application.find(type);
    return declared == null
        ? List.of()
        : hierarchy.concreteSubtypes(type).stream().map(each -> each.name).toList();
  }

  private boolean isObjects(String type, String method) {
    String descriptor = method.equals(HASH_CODE) ? "()I" : "()Ljava/lang/String;";
    Method resolved = hierarchy.resolveMethod(type, method, descriptor);
    return resolved != null && resolved.owner().name.equals(Hierarchy.OBJECT);
  }

  private static List<Use> usesIn(AbstractInsnNode instruction) {
    List<Use> uses = new ArrayList<>();
    if (instruction instanceof MethodInsnNode call) {
      boolean isOwn = call.getOpcode() != INVOKESTATIC && call.desc.startsWith("()");
      boolean takesObject = call.desc.startsWith("(Ljava/lang/Object;)");
      boolean isHelper = takesObject && call.owner.equals("java/util/Objects");
      if ((isOwn || isHelper) && (call.name.equals(HASH_CODE) || call.name.equals(TO_STRING))) {
        uses.add(new Use(call.name, 0));
      } else if (takesObject
          && call.owner.startsWith("java/lang/String")
          && (call.name.equals("valueOf") || call.name.equals("append"))) {
        uses.add(new Use(TO_STRING, 0));
      }
    } else if (instruction instanceof InvokeDynamicInsnNode call
        && call.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory")) {
      Type[] parts = Type.getArgumentTypes(call.desc);
      for (int index = 0; index < parts.length; index++) {
        if (Types.isReference(parts[index]) && !parts[index].equals(Code.STRING)) {
          uses.add(new Use(TO_STRING, parts.length - 1 - index));
        }
      }
    }
    return uses;
  }
}
