package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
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
import baton.compiler.values.CacheGaps.Gap;
import baton.compiler.values.FieldChanges.Change;
import baton.compiler.values.InputChanges.InputChange;
import baton.compiler.values.InputChanges.Sign;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
   * @param inCallee the same change in the method that it calls, which does not clear; or null
   */
  record Site(Method method, AbstractInsnNode at, Set<AbstractInsnNode> object, Site inCallee) {}

  private record Callee(Method method, boolean isForItsReceiver) {}

  private final Hierarchy hierarchy;
  private final Catches catches;
  private final InputChanges inputs;
  private final CacheGaps gaps;
  private final Method filler;
  private final Field cache;
  private final Map<Callee, Boolean> alwaysClears = new HashMap<>();
  private final Map<Method, OperandSources> sources = new HashMap<>();

  CacheClearing(
      Hierarchy hierarchy,
      Catches catches,
      InputChanges inputs,
      CacheGaps gaps,
      Method filler,
      Field cache) {
    this.hierarchy = hierarchy;
    this.catches = catches;
    this.inputs = inputs;
    this.gaps = gaps;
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
        return new Site(method, change.at(), receiver, null);
      }
      at = receiver.size() == 1 ? receiver.iterator().next() : null;
    }
    return new Site(method, change.at(), Set.of(), null);
  }

  /** The same change, as a caller of the site's method sees it. */
  Site siteIn(Method caller, AbstractInsnNode call, Site site) {
    Set<AbstractInsnNode> object =
        call instanceof MethodInsnNode
                && site.object.size() == 1
                && site.object.iterator().next() instanceof VarInsnNode parameter
            ? sourcesOf(caller).of(call, parameter.var)
            : Set.of();
    return new Site(caller, call, object, site);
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
            !(site.inCallee != null && instruction == at)
                && clears(method, instruction, site.object);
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
    if (reaches(first, at::equals, _ -> false) && !reaches(first, at::equals, clears)) {
      return true;
    } else if (reaches(at, CacheClearing::isExit, clears.or(clearsOnOneBranch))
        && !(isBooleanUsed && reaches(at, clears, _ -> false))) {
      return false;
    }
    return noteGap(site, clears);
  }

  /**
   * Notes the gap between the change and the clearing that follows it. False if the program expects
   * an exception there, in callees too, which is then a way out like any other.
   */
  private boolean noteGap(Site site, Predicate<AbstractInsnNode> clears) {
    Method method = site.method;
    if (!catches.mayBeCaught(method) && method.node().tryCatchBlocks.isEmpty()) {
      return true;
    }
    Predicate<AbstractInsnNode> goesOnToClear =
        handler -> !reaches(handler, CacheClearing::isExit, clears);
    for (AbstractInsnNode each : after(site.at, clears)) {
      if (reaches(each, clears, _ -> false)
          && expects(method, each, catches.thrownBy(method, each), goesOnToClear)) {
        return false;
      }
    }
    Set<String> thrown = new HashSet<>();
    Site innermost = site;
    while (innermost.inCallee != null) {
      innermost = innermost.inCallee;
      for (AbstractInsnNode each : after(innermost.at, _ -> false)) {
        thrown.addAll(catches.thrownBy(innermost.method, each));
      }
    }
    if (expects(method, site.at, thrown, goesOnToClear)) {
      return false;
    }
    InputChange change = inputs.of(innermost.method, innermost.at, gaps::count);
    if (innermost != site) {
      if (change.sign() != Sign.COUNT) {
        gaps.count(change);
      }
      change = InputChanges.ofCall(method, site.at);
    }
    gaps.add(gapAfter(site, clears, goesOnToClear), change);
    return true;
  }

  /**
   * A handler may go on to clear on only some of its paths. Unless the object is the receiver, that
   * clearing might be the next one's in a loop.
   */
  private Gap gapAfter(
      Site site, Predicate<AbstractInsnNode> clears, Predicate<AbstractInsnNode> goesOnToClear) {
    Method method = site.method;
    Gap gap = new Gap(method, new HashSet<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
    boolean mayNotClear = reaches(site.at, Instructions::isReturn, clears);
    for (AbstractInsnNode each : method.node().instructions) {
      if (clears.test(each)) {
        (clearsAtOnce(each, new HashSet<>()) ? gap.leftBefore() : gap.leftAfter()).add(each);
      } else if (mayNotClear && Instructions.isReturn(each)) {
        gap.excusedAt().add(each);
      }
    }
    if (method.is(ACC_STATIC) || !site.object.equals(sourcesOf(method).self())) {
      method.node().tryCatchBlocks.stream()
          .map(block -> block.handler)
          .filter(goesOnToClear.negate())
          .forEach(gap.lostAt()::add);
    }
    return gap;
  }

  /** Whether an instruction that clears does so before it calls or throws anything else. */
  private boolean clearsAtOnce(AbstractInsnNode clearing, Set<Method> callers) {
    if (!(clearing instanceof MethodInsnNode call)) {
      return true;
    }
    return CallTarget.of(call).targets(hierarchy).stream()
        .allMatch(
            callee ->
                callers.add(callee)
                    && !reaches(
                        callee.node().instructions.getFirst(),
                        at -> at instanceof MethodInsnNode || at.getOpcode() == ATHROW,
                        at -> clears(callee, at, Set.of()) && clearsAtOnce(at, callers)));
  }

  /** Whether a handler that does not clear names one of the classes that the instruction throws. */
  private boolean expects(
      Method method,
      AbstractInsnNode at,
      Set<String> thrown,
      Predicate<AbstractInsnNode> goesOnToClear) {
    List<TryCatchBlockNode> blocks = Catches.handlersOf(method, at);
    return blocks.stream().noneMatch(block -> goesOnToClear.test(block.handler))
        && thrown.stream()
            .anyMatch(
                type ->
                    catches.mayBeCaught(method, type)
                        || blocks.stream().anyMatch(block -> type.equals(block.type)));
  }

  private static List<AbstractInsnNode> after(
      AbstractInsnNode at, Predicate<AbstractInsnNode> isObstacle) {
    List<AbstractInsnNode> reached = new ArrayList<>();
    reaches(at.getNext(), each -> !reached.add(each), isObstacle);
    return reached;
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
