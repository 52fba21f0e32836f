package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Flow;
import baton.compiler.code.Instructions;
import baton.compiler.code.Types;
import baton.steps.run.Entities;
import baton.steps.run.Requests;
import java.util.List;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Points look-ups, {@code Request} and {@code ==} on entities at their compiled meaning. */
public final class BindApi {
  private BindApi() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    for (Method method : application.methods()) {
      compareByName(method, hierarchy);
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        if (call.owner.equals("baton/Request")) {
          Instructions.replace(method.node(), call, new Code().call(Requests.class, call.name));
        } else if (isLookup(call, hierarchy)) {
          Instructions.replace(method.node(), call, new Code().call(Entities.class, call.name));
        }
      }
    }
  }

  /** Inside an entity, javac names that class as the owner of the inherited static method. */
  private static boolean isLookup(MethodInsnNode call, Hierarchy hierarchy) {
    if (call.getOpcode() != INVOKESTATIC || !hierarchy.isEntity(call.owner)) {
      return false;
    }
    Method resolved = hierarchy.resolve(call);
    return resolved != null && resolved.owner().name.equals(Hierarchy.ENTITY);
  }

  private static void compareByName(Method method, Hierarchy hierarchy) {
    List<JumpInsnNode> comparisons = Instructions.identityTests(method.node());
    Flow flow = comparisons.isEmpty() ? null : new Flow(method, hierarchy);
    for (JumpInsnNode jump : comparisons) {
      if (Types.isEntity(flow.operand(jump, 0).type(), hierarchy)
          || Types.isEntity(flow.operand(jump, 1).type(), hierarchy)) {
        Code same = new Code().call(Entities.class, "same");
        same.jump(jump.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ, jump.label);
        Instructions.replace(method.node(), jump, same);
      }
    }
  }
}
