package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.tree.*;

/**
 * Finds the application's own searches, as of a tree, a skip list, a heap or a sorted array. Each
 * is a loop or a recursion that takes steps, and chooses them by comparing a key with what it reads
 * on the way. A step follows a link, or halves, doubles or wraps an index, and its result feeds the
 * next step. Or else it takes the next element of one of the {@link SortedLists}.
 */
final class Walks {
  private final Originals originals;
  private final Set<AbstractInsnNode> sortedLists;
  private final Map<Method, Slicer> slicers = new HashMap<>();
  private final Map<Method, Set<Method>> reached = new HashMap<>();
  private final Map<Method, Walk> walks = new LinkedHashMap<>();

  Walks(Originals originals) {
    this.originals = originals;
    List<Method> methods =
        originals.ownClasses().stream()
            .flatMap(type -> type.methods.stream().map(node -> new Method(type, node)))
            .toList();
    sortedLists = SortedLists.in(methods, originals, this::slicerOf);
    List<Method> iterated = methods.stream().flatMap(this::lambdasIteratedBy).toList();
    methods.forEach(method -> addWalkOf(method, iterated.contains(method)));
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

  /** Whether the call may run a walk, or a binary search by a comparator. */
  boolean maySearch(MethodInsnNode call) {
    return methodsRunBy(call).anyMatch(walks::containsKey)
        || runs(
            call,
            each ->
                each instanceof MethodInsnNode inner
                    && inner.name.startsWith("binarySearch")
                    && inner.desc.contains("Ljava/util/Comparator;"));
  }

  private void addWalkOf(Method method, boolean isIterated) {
    List<AbstractInsnNode> recursions =
        codeOf(method)
            .filter(
                each ->
                    (isIterated && Instructions.isReturn(each))
                        || methodsRunBy(each).anyMatch(method::equals))
            .toList();
    if (recursions.isEmpty() && !hasLoop(method) && !mayMoveACursor(method)) {
      return;
    }
    Slicer slicer = slicerOf(method);
    Set<AbstractInsnNode> passedOn = new HashSet<>();
    recursions.forEach(call -> passedOn.addAll(slicer.dataOf(call)));
    List<AbstractInsnNode> steps =
        codeOf(method)
            .filter(
                each ->
                    scansSorted(each, method)
                        || (isStep(each, new HashSet<>())
                            && (passedOn.contains(each) || slicer.dataOf(each).contains(each))))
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
    if (isSteeredByKeys(method, steps, slice, !recursions.isEmpty())) {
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

  private boolean isSteeredByKeys(
      Method method, List<AbstractInsnNode> steps, Set<AbstractInsnNode> slice, boolean recurses) {
    Slicer slicer = slicerOf(method);
    // In a recursion, any parameter may come from a step.
    List<AbstractInsnNode> onTheWay =
        slice.stream()
            .filter(each -> recurses || !Collections.disjoint(slicer.dataOf(each), steps))
            .toList();
    if (steps.stream().allMatch(each -> scansSorted(each, method))
        && onTheWay.stream().noneMatch(each -> runs(each, Walks::testsOrder))) {
      return false; // A scan that tests only equality finds its key in any order.
    }
    // A number that selects no element is only arithmetic, as in a checksum or a back-off.
    boolean isByIndex = steps.stream().allMatch(Walks::givesANumber);
    Predicate<AbstractInsnNode> isKey = isByIndex ? Walks::isLookup : Walks::isRead;
    Predicate<AbstractInsnNode> readsAKey =
        each -> scansSorted(each, method) || (!steps.contains(each) && runs(each, isKey));
    return onTheWay.stream()
        .filter(each -> mayCompareKeys(each, method))
        .anyMatch(
            each ->
                slicer.dataOf(each).stream().filter(input -> input != each).anyMatch(readsAKey)
                    || (isByIndex
                        ? methodsRunBy(each).anyMatch(this::comparesAnElement)
                        : runs(each, isKey)));
  }

  private boolean comparesAnElement(Method method) {
    return codeOf(method)
        .filter(each -> mayCompareKeys(each, method))
        .flatMap(each -> slicerOf(method).dataOf(each).stream())
        .anyMatch(each -> runs(each, Walks::isLookup));
  }

  private boolean mayCompareKeys(AbstractInsnNode instruction, Method method) {
    return comparesKeys(instruction, method)
        || methodsRunBy(instruction).anyMatch(this::comparesKeys);
  }

  private boolean scansSorted(AbstractInsnNode instruction, Method method) {
    if (!(isLookup(instruction)
        || (instruction instanceof MethodInsnNode call && call.name.matches("next|previous")))) {
      return false;
    }
    Set<AbstractInsnNode> data = slicerOf(method).dataOf(instruction);
    return (!isLookup(instruction) || data.stream().anyMatch(IincInsnNode.class::isInstance))
        && data.stream()
            .anyMatch(each -> sortedLists.contains(each) || runs(each, this::readsSorted));
  }

  private boolean readsSorted(AbstractInsnNode instruction) {
    return instruction.getOpcode() == GETFIELD && sortedLists.contains(instruction);
  }

  /** Its caller may hold the loop. */
  private static boolean mayMoveACursor(Method method) {
    return codeOf(method).anyMatch(each -> each.getOpcode() == PUTFIELD)
        && codeOf(method).anyMatch(JumpInsnNode.class::isInstance);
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

  static boolean givesANumber(AbstractInsnNode step) {
    return switch (step) {
      case FieldInsnNode read -> read.desc.length() == 1;
      case MethodInsnNode call -> call.desc.matches(".*\\).");
      case InvokeDynamicInsnNode _ -> false;
      default -> step.getOpcode() != AALOAD;
    };
  }

  private static boolean isRead(AbstractInsnNode instruction) {
    return instruction.getOpcode() == GETFIELD || isLookup(instruction);
  }

  private static boolean isLookup(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (opcode >= IALOAD && opcode <= SALOAD)
        || (instruction instanceof MethodInsnNode call
            && call.name.matches("get|charAt|find|orElse.*"));
  }

  private static boolean movesAnIndex(AbstractInsnNode instruction) {
    AbstractInsnNode last = instruction.getPrevious();
    return switch (instruction.getOpcode()) {
      case ISHL, ISHR, IUSHR, IREM, IAND -> true;
      case IDIV, IMUL -> last.getOpcode() == ICONST_2 || last.getPrevious().getOpcode() == ICONST_2;
      default -> false;
    };
  }

  private boolean comparesKeys(Method method) {
    return codeOf(method).anyMatch(each -> comparesKeys(each, method));
  }

  /** The two keys may meet earlier, as in {@code a - b < 0}. */
  private boolean comparesKeys(AbstractInsnNode instruction, Method method) {
    boolean isComparison =
        testsOrder(instruction)
            || (instruction instanceof MethodInsnNode call
                && call.name.matches("equals.*|areEqual|test"));
    return isComparison
        && Stream.concat(Stream.of(instruction), slicerOf(method).originsOf(instruction).stream())
            .anyMatch(each -> !isLookup(each) && slicerOf(method).combinesVariables(each));
  }

  private static boolean testsOrder(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return instruction instanceof MethodInsnNode call
        ? call.name.matches("compare.*|is(Before|After)|signum")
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

  boolean runs(AbstractInsnNode instruction, Predicate<AbstractInsnNode> test) {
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
    return switch (instruction) {
      case InvokeDynamicInsnNode site when Originals.callOf(site) instanceof MethodInsnNode body ->
          targetsOf(body);
      case MethodInsnNode call when originals.application.contains(call.owner) ->
          originals.ownTargetsOf(call);
      default -> List.of();
    };
  }

  private Slicer slicerOf(Method method) {
    return slicers.computeIfAbsent(method, Slicer::new);
  }

  private static Stream<AbstractInsnNode> codeOf(Method method) {
    return Arrays.stream(method.node().instructions.toArray());
  }
}
