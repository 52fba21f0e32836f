package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DMUL;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.INEG;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.LXOR;

import baton.compiler.Pass;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Flow;
import baton.compiler.code.Instructions;
import baton.compiler.code.Slot;
import baton.compiler.code.Types;
import baton.compiler.liveness.Liveness;
import baton.compiler.remote.RemoteCalls;
import baton.steps.run.Entities;
import baton.steps.run.Requests;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Drops the visit of an {@code Entity.get} whose result is called at once. The call throws the same
 * {@code NotFound} into the same handlers, and nothing that can be observed happens in between.
 */
public final class FuseLookups implements Pass {
  private static final String REQUESTS = Type.getInternalName(Requests.class);

  @Override
  public void run(Application application) {
    for (Method method : application.methods()) {
      List<MethodInsnNode> lookups =
          Instructions.calls(method.node()).stream()
              .filter(call -> RemoteCalls.isLookup(call) && call.name.equals("get"))
              .filter(call -> call.getNext().getOpcode() == CHECKCAST)
              .toList();
      if (lookups.isEmpty()) {
        continue;
      }
      Flow flow = new Flow(method, application.hierarchy());
      Liveness locals = Liveness.ofLocals(flow);
      for (MethodInsnNode lookup :
          lookups.stream()
              .filter(each -> isCalledAtOnce(each, flow, locals, application))
              .toList()) {
        Instructions.replace(method.node(), lookup, new Code().call(Entities.class, "unchecked"));
      }
    }
  }

  private static boolean isCalledAtOnce(
      MethodInsnNode lookup, Flow flow, Liveness locals, Application application) {
    AbstractInsnNode next = lookup.getNext().getNext();
    if (flow.before(next) == null) {
      return false;
    }
    // Follows the result through the stack and the locals, by a slot that is like no other.
    Frame<Slot> frame = new Frame<>(flow.before(next));
    Slot found = new Slot(frame.pop().type(), false, lookup);
    frame.push(found);
    for (; isHarmless(next, frame, locals.inHandlersOf(lookup)); next = next.getNext()) {
      flow.execute(next, frame);
    }
    return next instanceof MethodInsnNode call
        && call.getOpcode() == INVOKEVIRTUAL
        && frame.getStack(frame.getStackSize() - 1 - Type.getArgumentCount(call.desc)) == found
        && flow.handlers(flow.indexOf(call)).equals(flow.handlers(flow.indexOf(lookup)))
        && isGateTakingValues(call, application);
  }

  /** Passing anything but a value has an effect of its own, which is to freeze it. */
  private static boolean isGateTakingValues(MethodInsnNode call, Application application) {
    Hierarchy hierarchy = application.hierarchy();
    Method callee = hierarchy.resolveMethod(call.owner, call.name, call.desc);
    return callee != null
        && application.contains(callee.owner().name)
        && hierarchy.isEntity(callee.owner().name)
        && Arrays.stream(Type.getArgumentTypes(call.desc))
            .allMatch(type -> Types.isAlwaysValue(type, hierarchy));
  }

  /** Whether it neither throws nor jumps, and changes nothing that a handler could see. */
  private static boolean isHarmless(
      AbstractInsnNode instruction, Frame<Slot> frame, BitSet liveInHandlers) {
    int opcode = instruction.getOpcode();
    return switch (instruction) {
      case VarInsnNode variable -> opcode < ISTORE || !liveInHandlers.get(variable.var);
      case MethodInsnNode call -> call.owner.equals(REQUESTS);
      case FieldInsnNode _ ->
          opcode == GETFIELD && frame.getStack(frame.getStackSize() - 1).isThis();
      default ->
          opcode <= LDC
              || (opcode >= IADD && opcode <= DMUL)
              || (opcode >= INEG && opcode <= LXOR)
              || (opcode >= I2L && opcode <= I2S);
    };
  }
}
