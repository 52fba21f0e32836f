package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
  private final Map<Method, Walk> walks = new LinkedHashMap<>();
  private final StrongComponents<Method> graph = new StrongComponents<>(this::calleesOf);
  private final Predicate<AbstractInsnNode> runsARead = running(Walks::isRead);
  private final Predicate<AbstractInsnNode> runsALookup = running(Walks::isLookup);
  private final Predicate<AbstractInsnNode> runsATestOfOrder = running(Walks::testsOrder);
  private final Predicate<AbstractInsnNode> runsAReadOfSorted = running(this::readsSorted);
  private final Predicate<AbstractInsnNode> runsABinarySearch =
      running(Walks::searchesByAComparator);
  private final Predicate<AbstractInsnNode> callsToCompareKeys = calling(this::comparesKeys);
  private final Predicate<AbstractInsnNode> callsToCompareElement =
      calling(this::comparesAnElement);
  private final Predicate<AbstractInsnNode> runsAReadOfComparator =
      running(Walks::mayBeAComparatorsField);

  /** It must not be asked until all walks have been found. */
  private final Predicate<AbstractInsnNode> callsAWalk = calling(walks::containsKey);

  Walks(Originals originals) {
    this.originals = originals;
    List<Method> methods = originals.ownMethods();
    sortedLists = SortedLists.in(originals, this::slicerOf);
    List<Method> iterated = methods.stream().flatMap(this::lambdasIteratedBy).toList();
    methods.forEach(method -> addWalkOf(method, iterated.contains(method)));
    Set<Method> comparators =
        methods.stream()
            .flatMap(method -> Instructions.of(method.node(), InvokeDynamicInsnNode.class).stream())
            .filter(site -> site.name.equals("compare"))
            .flatMap(site -> targetsOf(site).stream())
            .collect(Collectors.toSet());
    for (Method method : methods) {
      addChoicesOf(
          method, comparators.contains(method) || method.node().name.matches("compare(To)?"));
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

  /** Whether the call may run a walk, or a binary search by a comparator. */
  boolean maySearch(MethodInsnNode call) {
    return callsAWalk.test(call) || runsABinarySearch.test(call);
  }

  static boolean searchesByAComparator(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.name.startsWith("binarySearch")
        && call.desc.contains("Ljava/util/Comparator;");
  }

  static boolean callsAComparator(MethodInsnNode call) {
    return call.owner.equals("java/util/Comparator") && call.name.equals("compare");
  }

  /**
   * Adds the searches that have no loop of the application's to the method's walk. An order that
   * calls another chooses nothing by itself.
   */
  private void addChoicesOf(Method method, boolean isAnOrder) {
    Set<AbstractInsnNode> slice = new HashSet<>();
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (scansInALibrary(call, method)) {
        slice.add(call);
        slice.addAll(slicerOf(method).dataOf(call));
      } else if (!isAnOrder && callsAStoredComparator(call, method)) {
        slice.add(call);
      }
    }
    if (!slice.isEmpty()) {
      Walk walk = walks.getOrDefault(method, new Walk(method, Set.of(), List.of(), Set.of()));
      slice.addAll(walk.slice());
      add(method, slice, walk.nodeClasses());
    }
  }

  /** Whether a stream, or the like, stops in a sorted list by the order of an element and a key. */
  private boolean scansInALibrary(MethodInsnNode call, Method method) {
    boolean stops =
        call.name.matches("(take|drop)(Last)?While|first(OrNull)?|indexOfFirst")
            || (call.name.equals("filter")
                && Instructions.calls(method.node()).stream()
                    .filter(end -> end.name.matches("findFirst|findAny"))
                    .anyMatch(end -> slicerOf(method).dataOf(end).contains(call)));
    return stops
        && !Collections.disjoint(slicerOf(method).originsOf(call), sortedLists)
        && slicerOf(method).originsOf(call).stream()
            .filter(origin -> !sortedLists.contains(origin))
            .anyMatch(test -> runsATestOfOrder.test(test) && mayCompareKeys(test, method));
  }

  /** One that is kept in a field may have placed stored values, as on either side of a pivot. */
  private boolean callsAStoredComparator(MethodInsnNode call, Method method) {
    return callsAComparator(call)
        && walks.values().stream().noneMatch(walk -> walk.calls().contains(call))
        && slicerOf(method).originsOfReceiver(call).stream().anyMatch(this::mayReadAComparator);
  }

  /** Whether it gives an object, and reads a field that may hold a comparator for that. */
  boolean mayReadAComparator(AbstractInsnNode instruction) {
    return !(instruction instanceof InvokeDynamicInsnNode)
        && !givesANumber(instruction)
        && runsAReadOfComparator.test(instruction);
  }

  private static boolean mayBeAComparatorsField(AbstractInsnNode instruction) {
    return instruction.getOpcode() == GETFIELD
        && !((FieldInsnNode) instruction).desc.matches(".|Ljava/(lang/(?!Object)|math/|time/).*");
  }

  private void add(Method method, Set<AbstractInsnNode> slice, Set<String> nodeClasses) {
    List<MethodInsnNode> calls =
        slice.stream()
            .flatMap(this::codeRunBy)
            .filter(MethodInsnNode.class::isInstance)
            .map(MethodInsnNode.class::cast)
            .distinct()
            .toList();
    walks.put(method, new Walk(method, slice, calls, nodeClasses));
  }

  private void addWalkOf(Method method, boolean isIterated) {
    List<AbstractInsnNode> recursions =
        codeOf(method)
            .filter(
                each ->
                    (isIterated && Instructions.isReturn(each))
                        || targetsOf(each).stream()
                            .anyMatch(target -> graph.areJoined(target, method)))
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
      add(method, slice, nodeClassesOf(steps));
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
        && onTheWay.stream().noneMatch(runsATestOfOrder)) {
      return false; // A scan that tests only equality finds its key in any order.
    }
    // A number that selects no element is only arithmetic, as in a checksum or a back-off.
    boolean isByIndex = steps.stream().allMatch(Walks::givesANumber);
    Predicate<AbstractInsnNode> getsAKey = isByIndex ? runsALookup : runsARead;
    Predicate<AbstractInsnNode> readsAKey =
        each -> scansSorted(each, method) || (!steps.contains(each) && getsAKey.test(each));
    return onTheWay.stream()
        .filter(each -> mayCompareKeys(each, method))
        .anyMatch(
            each ->
                slicer.dataOf(each).stream().filter(input -> input != each).anyMatch(readsAKey)
                    || (isByIndex ? callsToCompareElement.test(each) : getsAKey.test(each)));
  }

  private boolean comparesAnElement(Method method) {
    return codeOf(method)
        .filter(each -> mayCompareKeys(each, method))
        .flatMap(each -> slicerOf(method).dataOf(each).stream())
        .anyMatch(runsALookup);
  }

  private boolean mayCompareKeys(AbstractInsnNode instruction, Method method) {
    return comparesKeys(instruction, method) || callsToCompareKeys.test(instruction);
  }

  private boolean scansSorted(AbstractInsnNode instruction, Method method) {
    Slicer slicer = slicerOf(method);
    if (takesTheNextElement(instruction, slicer)
        && slicer.dataOf(instruction).stream()
            .anyMatch(each -> sortedLists.contains(each) || runsAReadOfSorted.test(each))) {
      return true;
    }
    // A helper may take the index, and know the list itself.
    return slicer.originsOf(instruction).stream().anyMatch(IincInsnNode.class::isInstance)
        && runsAReadOfSorted.test(instruction)
        && runsALookup.test(instruction);
  }

  static boolean takesTheNextElement(AbstractInsnNode instruction, Slicer slicer) {
    return isLookup(instruction)
        ? slicer.dataOf(instruction).stream().anyMatch(IincInsnNode.class::isInstance)
        : instruction instanceof MethodInsnNode call && call.name.matches("next|previous");
  }

  private boolean readsSorted(AbstractInsnNode instruction) {
    return instruction.getOpcode() == GETFIELD && sortedLists.contains(instruction);
  }

  /** Its caller may hold the loop. */
  private static boolean mayMoveACursor(Method method) {
    return codeOf(method).anyMatch(each -> each.getOpcode() == PUTFIELD)
        && codeOf(method).anyMatch(JumpInsnNode.class::isInstance);
  }

  static boolean hasLoop(Method method) {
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

  private static boolean givesANumber(AbstractInsnNode step) {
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

  /** Tests whether an instruction passes that test, or may run one that does. */
  private Predicate<AbstractInsnNode> running(Predicate<AbstractInsnNode> test) {
    return test.or(calling(method -> codeOf(method).anyMatch(test)));
  }

  /** Tests whether an instruction may run a method that passes that test. */
  private Predicate<AbstractInsnNode> calling(Predicate<Method> test) {
    Predicate<Method> leadsThere = graph.leadingTo(test);
    return instruction -> targetsOf(instruction).stream().anyMatch(leadsThere);
  }

  Stream<AbstractInsnNode> codeRunBy(AbstractInsnNode instruction) {
    Set<Method> methods = Slicer.closure(targetsOf(instruction), this::calleesOf);
    return Stream.concat(Stream.of(instruction), methods.stream().flatMap(Walks::codeOf));
  }

  private Collection<Method> calleesOf(Method method) {
    return codeOf(method).flatMap(each -> targetsOf(each).stream()).toList();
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

  Slicer slicerOf(Method method) {
    return slicers.computeIfAbsent(method, Slicer::new);
  }

  private static Stream<AbstractInsnNode> codeOf(Method method) {
    return Arrays.stream(method.node().instructions.toArray());
  }
}
