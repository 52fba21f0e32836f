package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.NEW;

import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Removes the instructions that control cannot reach, for which later stages have no frames. */
public final class DeadCode {
  private DeadCode() {}

  public static void remove(MethodNode method) {
    Set<AbstractInsnNode> live = new HashSet<>();
    mark(method.instructions.getFirst(), live);
    for (int before = -1; before != live.size(); ) {
      before = live.size();
      method.tryCatchBlocks.stream()
          .filter(block -> !live.contains(block.handler) && coversAny(block, live))
          .forEach(block -> mark(block.handler, live));
    }
    method.tryCatchBlocks.removeIf(block -> !coversAny(block, live));
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (!live.contains(instruction) && !(instruction instanceof LabelNode)) {
        method.instructions.remove(instruction);
      }
    }
    if (method.localVariables != null) {
      method.localVariables.removeIf(variable -> !live.contains(variable.start));
    }
  }

  /**
   * Removes each {@code new} whose constructor call has become unreachable, because an abort was
   * inserted among its arguments. The uninitialised object could not be saved in a frame.
   */
  static void dropUnconstructed(Method method) {
    ReachingDefinitions origins = new ReachingDefinitions(method, true);
    Set<AbstractInsnNode> constructed = new HashSet<>();
    Instructions.calls(method.node()).stream()
        .filter(call -> call.name.equals("<init>"))
        .forEach(
            call -> constructed.addAll(origins.ofOperand(call, Type.getArgumentCount(call.desc))));
    for (TypeInsnNode allocation : Instructions.of(method.node(), TypeInsnNode.class)) {
      if (allocation.getOpcode() == NEW && !constructed.contains(allocation)) {
        method.node().instructions.set(allocation, new InsnNode(ACONST_NULL));
      }
    }
  }

  private static void mark(AbstractInsnNode start, Set<AbstractInsnNode> live) {
    Deque<AbstractInsnNode> open = new ArrayDeque<>(Stream.ofNullable(start).toList());
    while (!open.isEmpty()) {
      for (AbstractInsnNode at = open.pop();
          at != null && live.add(at);
          at = Instructions.fallsThrough(at) ? at.getNext() : null) {
        open.addAll(Instructions.jumpTargets(at));
      }
    }
  }

  private static boolean coversAny(TryCatchBlockNode block, Set<AbstractInsnNode> live) {
    for (AbstractInsnNode at = block.start; at != null && at != block.end; at = at.getNext()) {
      if (at.getOpcode() >= 0 && live.contains(at)) {
        return true;
      }
    }
    return false;
  }
}
