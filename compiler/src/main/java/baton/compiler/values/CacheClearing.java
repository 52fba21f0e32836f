package baton.compiler.values;

import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Says whether a method surely clears one cache whenever it runs a certain instruction. */
final class CacheClearing {
  private final Hierarchy hierarchy;
  private final Method filler;
  private final Field cache;
  private final Map<Method, Boolean> alwaysClears = new HashMap<>();

  CacheClearing(Hierarchy hierarchy, Method filler, Field cache) {
    this.hierarchy = hierarchy;
    this.filler = filler;
    this.cache = cache;
  }

  /**
   * It may clear before or after. A call whose result is used may say that it changed nothing, as
   * in {@code if (lines.remove(line)) total = null}, so for that one path is enough.
   */
  boolean clearsAround(Method method, AbstractInsnNode at) {
    Predicate<AbstractInsnNode> clears = instruction -> clears(method, instruction);
    boolean isResultUsed =
        at instanceof MethodInsnNode call
            && !call.desc.endsWith(")V")
            && at.getNext().getOpcode() != POP;
    AbstractInsnNode first = method.node().instructions.getFirst();
    // Only a handler is not reached from the start at all.
    return (reaches(first, at::equals, _ -> false) && !reaches(first, at::equals, clears))
        || !reaches(at, Instructions::isReturn, clears)
        || (isResultUsed && reaches(at, clears, _ -> false));
  }

  private boolean clears(Method method, AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      List<Method> targets = CallTarget.of(call).targets(hierarchy);
      return !targets.isEmpty() && targets.stream().allMatch(this::alwaysClears);
    }
    return instruction.getOpcode() == PUTFIELD
        && !method.equals(filler)
        && cache.equals(hierarchy.resolve((FieldInsnNode) instruction));
  }

  private boolean alwaysClears(Method method) {
    if (!alwaysClears.containsKey(method)) {
      alwaysClears.put(method, false); // For recursion.
      AbstractInsnNode first = method.node().instructions.getFirst();
      Predicate<AbstractInsnNode> clears = instruction -> clears(method, instruction);
      alwaysClears.put(
          method,
          !method.isConstructor()
              && first != null
              && reaches(first, clears, _ -> false)
              && !reaches(first, Instructions::isReturn, clears));
    }
    return alwaysClears.get(method);
  }

  /** Whether control can get from there to a goal without passing an obstacle, or throwing. */
  private static boolean reaches(
      AbstractInsnNode from,
      Predicate<AbstractInsnNode> isGoal,
      Predicate<AbstractInsnNode> isObstacle) {
    Set<AbstractInsnNode> seen = new HashSet<>();
    ArrayDeque<AbstractInsnNode> pending = new ArrayDeque<>(List.of(from));
    while (!pending.isEmpty()) {
      AbstractInsnNode at = pending.pop();
      if (!seen.add(at) || isObstacle.test(at)) {
        continue;
      } else if (isGoal.test(at)) {
        return true;
      }
      pending.addAll(Instructions.jumpTargets(at));
      if (Instructions.fallsThrough(at) && at.getNext() != null) {
        pending.add(at.getNext());
      }
    }
    return false;
  }
}
