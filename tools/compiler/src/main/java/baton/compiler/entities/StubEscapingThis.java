package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.run.Entities;
import baton.abi.run.FieldCaches;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Names;
import baton.compiler.code.ReachingDefinitions;
import baton.compiler.code.Slot;
import baton.compiler.code.Types;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Replaces {@code this} by a stub wherever an entity's method uses it as a value. It is the
 * instance that has the state, so whoever stored it would keep that state in memory, uncounted,
 * long after the entity had left the worker. Any reference may be a stub already, so no result
 * changes.
 */
final class StubEscapingThis {
  private StubEscapingThis() {}

  /** The method's calls on {@code this} must bypass their gates by now. */
  static void in(Method method, Hierarchy hierarchy) {
    MethodFlow flow = new MethodFlow(method, hierarchy);
    Set<AbstractInsnNode> needingState = originsThatNeedState(method, flow);
    List<VarInsnNode> variables = Instructions.of(method.node(), VarInsnNode.class);
    // Neither javac nor kotlinc reuses the slot of `this`, which the rewriting relies on.
    if (variables.stream().anyMatch(each -> each.getOpcode() == ASTORE && each.var == 0)) {
      return;
    }
    for (VarInsnNode load : variables) {
      if (load.getOpcode() == ALOAD
          && flow.before(load) != null
          && flow.before(load).getLocal(load.var) instanceof Slot value
          && value.isThis()) {
        load.var = 0; // Any other variable now holds a stub.
        boolean escapes = !needingState.contains(load);
        Code code = escapes ? new Code().call(Entities.class, "referenceTo") : new Code();
        if (escapes || !value.type().equals(Types.of(method.owner()))) {
          method.node().instructions.insert(load, code.cast(value.type()).instructions());
        }
      }
    }
  }

  private static Set<AbstractInsnNode> originsThatNeedState(Method method, MethodFlow flow) {
    ReachingDefinitions definitions = ReachingDefinitions.throughTheStack(method);
    Set<AbstractInsnNode> origins = new HashSet<>();
    for (AbstractInsnNode use : flow.instructions()) {
      operandsThatNeedState(use)
          .filter(depth -> flow.operand(use, depth).isThis())
          .forEach(depth -> origins.addAll(definitions.ofOperand(use, depth)));
    }
    return origins;
  }

  /** Their depths on the stack. A stub would do for {@code key()} too, but would be wasted. */
  private static IntStream operandsThatNeedState(AbstractInsnNode use) {
    if (use.getOpcode() == GETFIELD || use.getOpcode() == PUTFIELD) {
      return IntStream.of(use.getOpcode() == GETFIELD ? 0 : 1);
    } else if (use instanceof MethodInsnNode call) {
      int argumentCount = Type.getArgumentCount(call.desc);
      if (call.owner.equals(Type.getInternalName(FieldCaches.class))) {
        return IntStream.range(0, argumentCount);
      } else if (call.getOpcode() != INVOKESTATIC
          && (call.name.endsWith(Names.BODY)
              || call.name.equals("<init>")
              || (call.name.equals("key") && argumentCount == 0))) {
        return IntStream.of(argumentCount);
      }
    }
    return IntStream.empty();
  }
}
