package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.*;

/**
 * Finds the application's own searches, as of a tree, a skip list, a heap or a sorted array. Each
 * is a loop or a recursion that takes steps, and chooses them by comparing what it reads on the
 * way. A step follows a link, or halves, doubles or wraps an index, and its result feeds the next
 * step.
 */
final class Walks {
  private final Originals originals;
  private final Hierarchy hierarchy;
  private final Map<Method, Slicer> slicers = new HashMap<>();
  private final Map<String, List<Method>> targets = new HashMap<>();
  private final Map<Method, Set<Method>> reached = new HashMap<>();
  private final Map<Method, Walk> walks = new LinkedHashMap<>();

  Walks(Originals originals) {
    this.originals = originals;
    hierarchy = originals.application.hierarchy();
    for (ClassNode type : originals.ownClasses()) {
      List<Method> methods = type.methods.stream().map(node -> new Method(type, node)).toList();
      List<Method> iterated = methods.stream().flatMap(this::lambdasIteratedBy).toList();
      methods.forEach(method -> addWalkOf(method, iterated.contains(method)));
    }
  }

  /** A library gives such a lambda its own result again, so its return is like a recursive call. */
  private Stream<Method> lambdasIteratedBy(Method method) {
    return Instructions.calls(method.node()).stream()
        .filter(call -> call.name.matches("iterate|generateSequence"))
        .flatMap(call -> slicerOf(method).originsOf(call).stream())
        .filter(InvokeDynamicInsnNode.class::isInstance)
        .flatMap(site -> targetsOf(site).stream());
  }

  Collection<Walk> all() {
    return walks.values();
  }

  boolean mayRunOne(MethodInsnNode call) {
    return methodsRunBy(call).anyMatch(walks::containsKey);
  }

  private void addWalkOf(Method method, boolean isIterated) {
    List<AbstractInsnNode> recursions =
        codeOf(method)
            .filter(
                each ->
                    (isIterated && Instructions.isReturn(each))
                        || methodsRunBy(each).anyMatch(method::equals))
            .toList();
    if (recursions.isEmpty() && !hasLoop(method)) {
      return;
    }
    Slicer slicer = slicerOf(method);
    Set<AbstractInsnNode> passedOn = new HashSet<>();
    recursions.forEach(call -> passedOn.addAll(slicer.dataOf(call)));
    List<AbstractInsnNode> steps =
        codeOf(method)
            .filter(each -> isStep(each, new HashSet<>()))
            .filter(each -> passedOn.contains(each) || slicer.dataOf(each).contains(each))
            .filter(each -> !recursions.contains(each))
            .toList();
    if (steps.isEmpty()) {
      return;
    }
    // A recursion may take every step first, and then choose which result to pass on.
    passedOn.removeIf(each -> Collections.disjoint(slicer.dataOf(each), steps));
    Set<AbstractInsnNode> slice =
        slicer.sliceOf(Stream.concat(steps.stream(), passedOn.stream()).toList());
    recursions.forEach(slice::remove); // They would bring in the rest of the method.
    Predicate<AbstractInsnNode> readsAKey =
        each -> !steps.contains(each) && runs(each, Walks::isRead);
    if (slice.stream()
        .filter(each -> runs(each, Walks::isComparison))
        .anyMatch(
            each ->
                runs(each, Walks::isRead) || slicer.dataOf(each).stream().anyMatch(readsAKey))) {
      List<MethodInsnNode> calls =
          slice.stream()
              .flatMap(this::codeRunBy)
              .filter(MethodInsnNode.class::isInstance)
              .map(MethodInsnNode.class::cast)
              .distinct()
              .toList();
      walks.put(method, new Walk(method, slice, calls, nodeClassesOf(steps)));
    }
  }

  private static boolean hasLoop(Method method) {
    InsnList code = method.node().instructions;
    return Instructions.of(method.node(), JumpInsnNode.class).stream()
        .anyMatch(jump -> code.indexOf(jump.label) < code.indexOf(jump));
  }

  /** A call of the application's counts if it returns the result of a step, as a getter does. */
  private boolean isStep(AbstractInsnNode instruction, Set<Method> entered) {
    for (Method callee : targetsOf(instruction)) {
      if (entered.add(callee)
          && codeOf(callee)
              .filter(Instructions::isReturn)
              .anyMatch(exit -> returnsAStep(slicerOf(callee), exit, entered))) {
        return true;
      }
    }
    return isRead(instruction) || movesAnIndex(instruction);
  }

  private boolean returnsAStep(Slicer slicer, AbstractInsnNode exit, Set<Method> entered) {
    return slicer.originsOf(exit).stream().anyMatch(origin -> isStep(origin, entered))
        || (exit.getOpcode() == IRETURN
            && slicer.dataOf(exit).stream().anyMatch(Walks::movesAnIndex));
  }

  private static boolean isRead(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return opcode == GETFIELD
        || (opcode >= IALOAD && opcode <= SALOAD)
        || (instruction instanceof MethodInsnNode call && call.name.matches("get|find|orElse.*"));
  }

  private static boolean movesAnIndex(AbstractInsnNode instruction) {
    AbstractInsnNode last = instruction.getPrevious();
    return switch (instruction.getOpcode()) {
      case ISHL, ISHR, IUSHR, IREM, IAND -> true;
      case IDIV, IMUL -> last.getOpcode() == ICONST_2 || last.getPrevious().getOpcode() == ICONST_2;
      default -> false;
    };
  }

  private static boolean isComparison(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return instruction instanceof MethodInsnNode call
        ? call.name.matches("compare.*|equals.*|areEqual|is(Before|After)|signum|test")
        : (opcode >= LCMP && opcode <= DCMPG) || (opcode >= IFLT && opcode <= IF_ICMPLE);
  }

  /** The application's classes whose links are followed. */
  private Set<String> nodeClassesOf(List<AbstractInsnNode> steps) {
    Set<String> owners = new TreeSet<>();
    for (AbstractInsnNode each : steps.stream().flatMap(this::codeRunBy).toList()) {
      if (each.getOpcode() == GETFIELD) {
        owners.add(((FieldInsnNode) each).owner);
      }
    }
    owners.removeIf(owner -> !originals.application.contains(owner));
    return owners;
  }

  private boolean runs(AbstractInsnNode instruction, Predicate<AbstractInsnNode> test) {
    return codeRunBy(instruction).anyMatch(test);
  }

  private Stream<AbstractInsnNode> codeRunBy(AbstractInsnNode instruction) {
    return Stream.concat(Stream.of(instruction), methodsRunBy(instruction).flatMap(Walks::codeOf));
  }

  private Stream<Method> methodsRunBy(AbstractInsnNode instruction) {
    return targetsOf(instruction).stream()
        .flatMap(target -> reached.computeIfAbsent(target, this::reachedFrom).stream());
  }

  private Set<Method> reachedFrom(Method root) {
    return Slicer.closure(
        List.of(root), method -> codeOf(method).flatMap(each -> targetsOf(each).stream()).toList());
  }

  /** The application's own methods that a call may run, or that a lambda consists of. */
  private List<Method> targetsOf(AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode site
        && site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
        && site.bsmArgs[1] instanceof Handle body) {
      return targetsOf(new MethodInsnNode(0, body.getOwner(), body.getName(), body.getDesc()));
    }
    return instruction instanceof MethodInsnNode call && originals.application.contains(call.owner)
        ? targets.computeIfAbsent(call.owner + "." + call.name + call.desc, _ -> dispatch(call))
        : List.of();
  }

  private List<Method> dispatch(MethodInsnNode call) {
    return hierarchy.subtypes(call.owner).stream()
        .map(type -> originals.resolve(new MethodInsnNode(0, type.name, call.name, call.desc)))
        .filter(target -> target != null && !originals.isDependency(target.owner()))
        .distinct()
        .toList();
  }

  private Slicer slicerOf(Method method) {
    return slicers.computeIfAbsent(method, Slicer::new);
  }

  private static Stream<AbstractInsnNode> codeOf(Method method) {
    return Arrays.stream(method.node().instructions.toArray());
  }
}
