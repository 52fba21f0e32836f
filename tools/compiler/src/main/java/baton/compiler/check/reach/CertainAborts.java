package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the methods of dependencies that can never complete, because every path meets an abort that
 * the compiler has inserted before it returns or throws.
 */
final class CertainAborts {
  private static final int DEEPEST_CALL = 100;

  private final Application application;
  private final Set<AbstractInsnNode> aborts;

  /** Null for a method that may end, or that is being searched. */
  private final Map<Method, CodeLocation> found = new HashMap<>();

  private final Map<CallTarget, Boolean> isOnlyTarget = new HashMap<>();
  private int depth;

  CertainAborts(Application application, Set<AbstractInsnNode> aborts) {
    this.application = application;
    this.aborts = aborts;
  }

  /** One of the aborts that the call must meet, or null if it may end. */
  CodeLocation behind(MethodInsnNode call) {
    if (call.getOpcode() == INVOKEINTERFACE
        || call.owner.startsWith("java/")
        || depth == DEEPEST_CALL) {
      return null;
    }
    Method target = application.hierarchy().resolve(call);
    if (target == null
        || !application.isDependency(target.owner())
        || !isOnlyTarget.computeIfAbsent(
            CallTarget.of(call),
            _ -> application.hierarchy().targets(call).equals(List.of(target)))) {
      return null;
    }
    if (!found.containsKey(target)) {
      found.put(target, null);
      depth++;
      found.put(target, search(target));
      depth--;
    }
    return found.get(target);
  }

  private CodeLocation search(Method method) {
    if (!method.node().tryCatchBlocks.isEmpty() || method.node().instructions.size() == 0) {
      return null;
    }
    CodeLocation first = null;
    Set<AbstractInsnNode> seen = new HashSet<>();
    Deque<AbstractInsnNode> open = new ArrayDeque<>(List.of(method.node().instructions.getFirst()));
    while (!open.isEmpty()) {
      AbstractInsnNode at = open.remove();
      int opcode = at.getOpcode();
      if (!seen.add(at)) {
        continue;
      }
      CodeLocation abort =
          aborts.contains(at)
              ? new CodeLocation(method, at)
              : at instanceof MethodInsnNode call ? behind(call) : null;
      if (abort != null) {
        first = first == null ? abort : first;
      } else if (opcode == ATHROW || (opcode >= IRETURN && opcode <= RETURN)) {
        return null;
      } else {
        open.addAll(Instructions.jumpTargets(at));
        if (opcode != GOTO && at.getNext() != null) {
          open.add(at.getNext());
        }
      }
    }
    return first;
  }
}
