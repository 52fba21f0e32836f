package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import baton.compiler.values.FieldChanges.Change;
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
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Says whether a method surely clears one cache whenever it runs a certain instruction. */
final class CacheClearing {
  /**
   * An instruction that changes an input of the cache, or calls something that does.
   *
   * @param object the sources of the object whose cache must be cleared. Empty if that is unknown,
   *     and then any will do
   * @param isInCaller whether it calls a method that was found not to clear for this change
   * @param mayThrow whether the instruction may throw once it has made the change
   */
  record Site(
      Method method,
      AbstractInsnNode at,
      Set<AbstractInsnNode> object,
      boolean isInCaller,
      boolean mayThrow) {}

  private record Callee(Method method, boolean isForItsReceiver) {}

  private final Hierarchy hierarchy;
  private final Throwing throwing;
  private final Method filler;
  private final Field cache;
  private final Map<Callee, Boolean> alwaysClears = new HashMap<>();
  private final Map<Method, OperandSources> sources = new HashMap<>();

  CacheClearing(Hierarchy hierarchy, Throwing throwing, Method filler, Field cache) {
    this.hierarchy = hierarchy;
    this.throwing = throwing;
    this.filler = filler;
    this.cache = cache;
  }

  /**
   * The object is known if the field is one of the cache's own class, and is read or assigned here.
   */
  Site siteOf(Change change) {
    Method method = change.method();
    Set<AbstractInsnNode> seen = new HashSet<>();
    AbstractInsnNode at = isOfCachingClass(change.field().owner().name) ? change.at() : null;
    while (at != null && seen.add(at)) {
      Set<AbstractInsnNode> receiver = sourcesOf(method).receiverOf(at);
      if (at instanceof FieldInsnNode access && change.field().equals(hierarchy.resolve(access))) {
        return new Site(method, change.at(), receiver, false, false);
      }
      at = receiver.size() == 1 ? receiver.iterator().next() : null;
    }
    return new Site(method, change.at(), Set.of(), false, false);
  }

  /** The same change, as a caller of the site's method sees it. */
  Site siteIn(Method caller, AbstractInsnNode call, Site site) {
    Set<AbstractInsnNode> object =
        call instanceof MethodInsnNode
                && site.object.size() == 1
                && site.object.iterator().next() instanceof VarInsnNode parameter
            ? sourcesOf(caller).of(call, parameter.var)
            : Set.of();
    boolean mayThrow = reaches(site.at, each -> throwsAfter(site, each), _ -> false);
    return new Site(caller, call, object, true, mayThrow);
  }

  /**
   * It may clear before or after. A call's result may say that it changed nothing, as in {@code if
   * (lines.remove(line)) total = null}. So one path is enough after a boolean, and one branch of a
   * test of any other result.
   */
  boolean clearsAround(Site site) {
    Method method = site.method;
    AbstractInsnNode at = site.at;
    Predicate<AbstractInsnNode> clears =
        instruction ->
            !(site.isInCaller && instruction == at) && clears(method, instruction, site.object);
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
        || ((!reaches(at, CacheClearing::isExit, clears.or(clearsOnOneBranch))
                || (isBooleanUsed && reaches(at, clears, _ -> false)))
            && !reaches(at, each -> skipsClearing(site, each, clears), clears));
  }

  /**
   * Whether it may throw on the way to the clearing, and the request may then go on without that.
   */
  private boolean skipsClearing(
      Site site, AbstractInsnNode instruction, Predicate<AbstractInsnNode> clears) {
    List<TryCatchBlockNode> handlers = Throwing.handlersOf(site.method, instruction);
    return handlers.stream()
            .noneMatch(
                each -> each.type == null && !reaches(each.handler, CacheClearing::isExit, clears))
        && (throwing.mayBeCaught(site.method)
            || handlers.stream()
                .anyMatch(each -> reaches(each.handler, Instructions::isReturn, clears)))
        && throwsAfter(site, instruction)
        && reaches(instruction, clears, _ -> false);
  }

  private boolean throwsAfter(Site site, AbstractInsnNode instruction) {
    return instruction == site.at ? site.mayThrow : throwing.mayThrow(instruction);
  }

  /** A caller may catch what is thrown, and keep the change. */
  private static boolean isExit(AbstractInsnNode instruction) {
    return Instructions.isReturn(instruction) || instruction.getOpcode() == ATHROW;
  }

  private boolean testsResultOf(Method method, AbstractInsnNode call, JumpInsnNode test) {
    return call instanceof MethodInsnNode
        && test.getOpcode() != GOTO
        && sourcesOf(method).of(test, 0).contains(call);
  }

  private boolean clears(
      Method method, AbstractInsnNode instruction, Set<AbstractInsnNode> object) {
    if (instruction instanceof MethodInsnNode call) {
      boolean isOnOne =
          !object.isEmpty() && call.getOpcode() != INVOKESTATIC && isOfCachingClass(call.owner);
      List<Method> targets = CallTarget.of(call).targets(hierarchy);
      return !targets.isEmpty()
          && targets.stream().allMatch(target -> alwaysClears(new Callee(target, isOnOne)))
          && (!isOnOne || sourcesOf(method).isOn(call, object));
    }
    return instruction.getOpcode() == PUTFIELD
        && !method.equals(filler)
        && cache.equals(hierarchy.resolve((FieldInsnNode) instruction))
        && (object.isEmpty() || sourcesOf(method).isOn(instruction, object));
  }

  private boolean alwaysClears(Callee callee) {
    if (!alwaysClears.containsKey(callee)) {
      alwaysClears.put(callee, false); // For recursion.
      Method method = callee.method;
      AbstractInsnNode first = method.node().instructions.getFirst();
      Set<AbstractInsnNode> object =
          callee.isForItsReceiver && first != null ? sourcesOf(method).self() : Set.of();
      Predicate<AbstractInsnNode> clears = instruction -> clears(method, instruction, object);
      alwaysClears.put(
          callee,
          !method.isConstructor()
              && first != null
              && reaches(first, clears, _ -> false)
              && !reaches(first, Instructions::isReturn, clears));
    }
    return alwaysClears.get(callee);
  }

  private boolean isOfCachingClass(String name) {
    return hierarchy.isSubtype(name, cache.owner().name)
        || hierarchy.isSubtype(cache.owner().name, name);
  }

  private OperandSources sourcesOf(Method method) {
    return sources.computeIfAbsent(method, OperandSources::new);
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
