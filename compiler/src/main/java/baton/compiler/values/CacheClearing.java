package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GOTO;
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
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Says whether a method surely clears one cache whenever it runs a certain instruction. */
final class CacheClearing {
  private final Hierarchy hierarchy;
  private final Method filler;
  private final Field cache;
  private final Map<Method, Boolean> alwaysClears = new HashMap<>();
  private final Map<Method, OperandSources> sources = new HashMap<>();

  CacheClearing(Hierarchy hierarchy, Method filler, Field cache) {
    this.hierarchy = hierarchy;
    this.filler = filler;
    this.cache = cache;
  }

  /**
   * It may clear before or after. A call's result may say that it changed nothing, as in {@code if
   * (lines.remove(line)) total = null}. So one path is enough after a boolean, and one branch of a
   * test of any other result.
   */
  boolean clearsAround(Method method, AbstractInsnNode at) {
    Predicate<AbstractInsnNode> clears = instruction -> clears(method, instruction);
    boolean isBooleanUsed =
        at instanceof MethodInsnNode call
            && call.desc.endsWith(")Z")
            && at.getNext().getOpcode() != POP;
    Predicate<AbstractInsnNode> clearsOnOneBranch =
        instruction ->
            instruction instanceof JumpInsnNode test
                && testsResultOf(method, at, test)
                && !(reaches(test.label, CacheClearing::isExit, clears)
                    && reaches(test.getNext(), CacheClearing::isExit, clears));
    AbstractInsnNode first = method.node().instructions.getFirst();
    // Only a handler is not reached from the start at all.
    return (reaches(first, at::equals, _ -> false) && !reaches(first, at::equals, clears))
        || !reaches(at, CacheClearing::isExit, clears.or(clearsOnOneBranch))
        || (isBooleanUsed && reaches(at, clears, _ -> false));
  }

  /** A caller may catch what is thrown, and keep the change. */
  private static boolean isExit(AbstractInsnNode instruction) {
    return Instructions.isReturn(instruction) || instruction.getOpcode() == ATHROW;
  }

  private boolean testsResultOf(Method method, AbstractInsnNode call, JumpInsnNode test) {
    return call instanceof MethodInsnNode
        && test.getOpcode() != GOTO
        && sources.computeIfAbsent(method, OperandSources::new).of(test, 0).contains(call);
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
  static boolean reaches(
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
