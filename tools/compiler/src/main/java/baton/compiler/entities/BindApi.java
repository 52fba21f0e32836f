package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.*;

import baton.abi.run.Entities;
import baton.abi.run.Requests;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.ReachingDefinitions;
import baton.compiler.code.Types;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * Replaces look-ups, calls of {@code Request} and {@code ==} on entities with calls to the
 * runtime's versions of them.
 */
public final class BindApi {
  private BindApi() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    for (Method method : application.methods()) {
      compareByName(method, hierarchy);
      ReachingDefinitions origins = null;
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        if (call.owner.equals("baton/Request")) {
          Instructions.replace(method.node(), call, new Code().call(Requests.class, call.name));
        } else if (isLookup(call, hierarchy)) {
          origins = origins != null ? origins : new ReachingDefinitions(method, true);
          divertFailingCast(method, call, origins.ofOperand(call, 1), hierarchy);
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

  /**
   * Later stages assume that the cast after a look-up succeeds, which lets them treat the look-up
   * as a tail call or fuse it. If the class that is looked up is not a constant, this adds a branch
   * of its own for a class that would fail the cast.
   */
  private static void divertFailingCast(
      Method method,
      MethodInsnNode lookup,
      Set<AbstractInsnNode> classOrigins,
      Hierarchy hierarchy) {
    if (lookup.getNext() instanceof TypeInsnNode cast
        && cast.getOpcode() == CHECKCAST
        && lookup.name.equals("get")
        && !classOrigins.stream().allMatch(origin -> namesSubtype(origin, cast.desc, hierarchy))) {
      Type wanted = Type.getObjectType(cast.desc);
      LabelNode fits = new LabelNode();
      Code code = new Code().op(DUP2, POP).constant(wanted).op(SWAP);
      code.call(Class.class, "isAssignableFrom").jump(IFNE, fits);
      code.call(Entities.class, "get").op(DUP).cast(wanted).op(ACONST_NULL, ATHROW).add(fits);
      method.node().instructions.insertBefore(lookup, code.instructions());
    }
  }

  private static boolean namesSubtype(AbstractInsnNode origin, String of, Hierarchy hierarchy) {
    return origin instanceof LdcInsnNode literal
        && literal.cst instanceof Type type
        && hierarchy.isSubtype(type.getInternalName(), of);
  }

  private static void compareByName(Method method, Hierarchy hierarchy) {
    List<JumpInsnNode> comparisons = Instructions.identityTests(method.node());
    MethodFlow flow = comparisons.isEmpty() ? null : new MethodFlow(method, hierarchy);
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
