package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IDIV;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IREM;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.LDIV;
import static org.objectweb.asm.Opcodes.LREM;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.CodeText;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.ReachingDefinitions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the slice by which one constructor gives a field its first value.
 *
 * <p>Whether there is an initialiser is decided as if nothing threw. There is none only if the
 * constructor can then return without an assignment, or the value depends on a parameter. Handlers
 * decide only whether the slice can be run alone. So code that is not understood refuses a deploy,
 * and never leaves a field empty.
 */
final class FirstAssignment {
  private static final List<Integer> ZEROS =
      List.of(ACONST_NULL, ICONST_0, LCONST_0, FCONST_0, DCONST_0);

  private final ConstructorCode code;
  private final MethodFlow flow;
  private final Statements statements;
  private final FieldNode field;
  private final CodeText text;
  private final BitSet assignments = new BitSet();

  /** Shared with those methods. One that is still being read is empty, which ends a recursion. */
  private final Map<Method, Optional<FirstAssignment>> callees;

  /** Null until it is needed. */
  private ReachingDefinitions origins;

  FirstAssignment(ConstructorCode code, FieldNode field, CodeText text) {
    this(code, field, text, new HashMap<>());
  }

  private FirstAssignment(
      ConstructorCode code,
      FieldNode field,
      CodeText text,
      Map<Method, Optional<FirstAssignment>> callees) {
    this.callees = callees;
    this.code = code;
    this.field = field;
    this.text = text;
    flow = code.flow;
    statements = code.statements;
    indexes().filter(index -> code.accesses(index, PUTFIELD, field)).forEach(assignments::set);
  }

  /**
   * Empty if the field has no initialiser. One that cannot be run gives a slice that does not
   * {@linkplain ConstructorCode#standsAlone stand alone}.
   *
   * @param mayUseParameters whether an initialiser can read parameters, as Kotlin's can
   * @param mayUseMethods whether a method that the constructor calls can give the first value
   */
  Optional<BitSet> slice(boolean mayUseParameters, boolean mayUseMethods) {
    if (mayUseMethods) {
      countCalls();
    }
    BitSet outer = sliceOf(statements, flow::targets);
    if (!isAlwaysMade()) {
      // A condition or a loop that stands alone comes out the same for every object.
      return Optional.of(outer)
          .filter(each -> !each.isEmpty() && code.standsAlone(each, field) && !mayBeCutShort(each));
    }
    Optional<BitSet> common = commonStatement().map(statements::withUsersOfItsObjects);
    if (common.isPresent() || !code.readsDeclaredParameter(outer) || callsForAFixedValue()) {
      return Optional.of(common.orElse(outer));
    }
    Statements inner = statements.withoutExceptions();
    return (mayUseParameters
            ? Optional.of(sliceOf(inner, flow::successors))
            : upToAParameter(inner))
        .map(each -> isOnNormalPaths(each) && !mayBeCutShort(each) ? each : outer);
  }

  /** An object that meets a parameter only once it is in the field counts as it was until then. */
  private Optional<BitSet> upToAParameter(Statements division) {
    BitSet first = division.feeding(firstAssignments(flow::successors));
    return IntStream.rangeClosed(first.length(), flow.instructions().size())
        .mapToObj(end -> division.withUsersBefore(end, first))
        .takeWhile(each -> !code.readsDeclaredParameter(each))
        .reduce((_, longer) -> longer);
  }

  private IntStream indexes() {
    return IntStream.range(0, flow.instructions().size());
  }

  private boolean isAlwaysMade() {
    return !firstAssignments(flow::successors).isEmpty()
        && !holdsAReturn(upToAssignment(flow::successors));
  }

  /** Counts a call as an assignment if its method always makes one, itself or through others. */
  private void countCalls() {
    if (!isAlwaysMade()) {
      indexes()
          .filter(
              index -> inMethodCalledAt(index).filter(FirstAssignment::isAlwaysMade).isPresent())
          .filter(index -> !onlyEmpties(index))
          .forEach(assignments::set);
    }
  }

  private Optional<FirstAssignment> inMethodCalledAt(int index) {
    return code.writerCalledAt(index, field).flatMap(this::in);
  }

  private Optional<FirstAssignment> in(Method callee) {
    if (!callees.containsKey(callee)) {
      callees.put(callee, Optional.empty());
      FirstAssignment inner = new FirstAssignment(code.into(callee), field, text, callees);
      inner.countCalls();
      callees.put(callee, Optional.of(inner));
    }
    return callees.get(callee);
  }

  /** Whether methods give the first value, and no parameter of this code decides it. */
  private boolean callsForAFixedValue() {
    BitSet first = firstAssignments(flow::successors);
    return first.stream()
        .allMatch(
            index ->
                inMethodCalledAt(index).orElse(null) instanceof FirstAssignment callee
                    && (callee.isFixed()
                        || (first.cardinality() == 1
                            && makerOf(index).filter(this::needsNoParameter).isPresent())));
  }

  /** Whether the method makes the value by itself, whatever its arguments are. */
  private boolean isFixed() {
    return callsForAFixedValue()
        || slice(false, false)
            .filter(
                slice ->
                    code.standsAlone(slice, field)
                        && slice.stream().noneMatch(index -> code.accesses(index, GETFIELD, field)))
            .isPresent();
  }

  /** Whether that assignment gives only zero or null, which stored objects have in any case. */
  private boolean onlyEmpties(int index) {
    return makerOf(index).filter(maker -> ZEROS.contains(maker.getOpcode())).isPresent()
        || inMethodCalledAt(index)
            .filter(callee -> callee.assignments.stream().allMatch(callee::onlyEmpties))
            .isPresent();
  }

  /** What alone makes that assignment's value in this code. A setter only passes its value on. */
  private Optional<AbstractInsnNode> makerOf(int index) {
    return (code.accesses(index, PUTFIELD, field)
            ? Optional.of(0)
            : inMethodCalledAt(index).flatMap(FirstAssignment::depthOfCopiedArgument))
        .flatMap(depth -> makerOf(statements.at(index), depth));
  }

  private Optional<AbstractInsnNode> makerOf(AbstractInsnNode user, int depth) {
    Set<AbstractInsnNode> makers = origins().ofOperand(user, depth);
    return makers.stream()
        .findFirst()
        .filter(maker -> makers.size() == 1 && !beginsACounter(maker));
  }

  /** The origins take no notice of {@code ++}, so a counter would pass for its first value. */
  private boolean beginsACounter(AbstractInsnNode maker) {
    return Instructions.of(code.method.node(), IincInsnNode.class).stream()
        .anyMatch(
            step -> flow.before(step) != null && origins().ofLocal(step, step.var).contains(maker));
  }

  /** The number of arguments after the one that the method's only assignment stores. */
  private Optional<Integer> depthOfCopiedArgument() {
    if (assignments.cardinality() != 1) {
      return Optional.empty();
    }
    AbstractInsnNode maker = makerOf(assignments.nextSetBit(0)).orElse(null);
    Type[] types = Type.getArgumentTypes(code.method.node().desc);
    return IntStream.range(0, types.length)
        .filter(i -> origins().parameters().get(1 + Code.slotOf(types, i)) == maker)
        .mapToObj(i -> types.length - 1 - i)
        .findFirst();
  }

  /** Whether it is a constant, or a static method or a constructor makes it of such values. */
  private boolean needsNoParameter(AbstractInsnNode maker) {
    return switch (maker.getOpcode()) {
      case ACONST_NULL, GETSTATIC -> true;
      case INVOKESTATIC -> isGivenNoParameter((MethodInsnNode) maker);
      case NEW ->
          Instructions.calls(code.method.node()).stream()
              .filter(call -> call.name.equals("<init>"))
              .filter(
                  call ->
                      origins().ofOperand(call, Type.getArgumentCount(call.desc)).contains(maker))
              .allMatch(this::isGivenNoParameter);
      default -> Instructions.literalOf(maker).isPresent();
    };
  }

  private boolean isGivenNoParameter(MethodInsnNode call) {
    return IntStream.range(0, Type.getArgumentCount(call.desc))
        .allMatch(depth -> makerOf(call, depth).filter(this::needsNoParameter).isPresent());
  }

  private ReachingDefinitions origins() {
    if (origins == null) {
      origins = new ReachingDefinitions(code.method, true);
    }
    return origins;
  }

  private BitSet sliceOf(Statements division, IntFunction<List<Integer>> edges) {
    return division.withUsersOfItsObjects(division.feeding(firstAssignments(edges)));
  }

  /** If all are alike and no handler passes them by, the blocks around them choose nothing. */
  private Optional<BitSet> commonStatement() {
    BitSet first = firstAssignments(flow::targets);
    List<BitSet> copies =
        first.stream().mapToObj(statements::innermostAt).flatMap(Optional::stream).toList();
    BitSet all = new BitSet();
    copies.forEach(all::or);
    return copies.size() == first.cardinality()
            && copies.stream().map(each -> text.of(code.instructionsOf(each))).distinct().count()
                == 1
            && !holdsAReturn(upToAssignment(index -> targetsOutside(all, index)))
        ? Optional.of(copies.getFirst())
        : Optional.empty();
  }

  private boolean isOnNormalPaths(BitSet slice) {
    return slice.stream()
        .allMatch(
            index ->
                statements.isOnANormalPath(index)
                    && flow.successors(index).stream().allMatch(statements::isOnANormalPath));
  }

  /** Whether code outside the slice can lead to a return past one of its parts. */
  private boolean mayBeCutShort(BitSet slice) {
    return slice.stream()
        .filter(start -> start > 0 && !slice.get(start - 1))
        .anyMatch(
            start ->
                holdsAReturn(
                    MethodFlow.reachedFrom(
                        List.of(0),
                        index -> index == start ? List.of() : targetsOutside(slice, index))));
  }

  /** If the slice itself throws, the deploy finds that out as it runs the copy. */
  private List<Integer> targetsOutside(BitSet slice, int index) {
    List<Integer> targets = new ArrayList<>(flow.successors(index));
    if (!slice.get(index) && mayThrow(statements.at(index))) {
      for (TryCatchBlockNode block : code.method.node().tryCatchBlocks) {
        if (flow.indexOf(block.start) <= index && index < flow.indexOf(block.end)) {
          targets.add(flow.indexOf(block.handler));
          if (block.type == null) {
            break; // A finally takes every exception, so later handlers get none from here.
          }
        }
      }
    }
    return targets;
  }

  private boolean mayThrow(AbstractInsnNode instruction) {
    return switch (instruction.getOpcode()) {
      case GETFIELD -> !flow.operand(instruction, 0).isThis();
      case PUTFIELD -> !flow.operand(instruction, 1).isThis();
      case IFNULL, IFNONNULL -> false;
      case IDIV, LDIV, IREM, LREM -> true;
      // From POP to GETSTATIC lie the stack's operations, arithmetic, comparisons and jumps.
      default ->
          instruction.getOpcode() > LDC
              && !(instruction instanceof VarInsnNode)
              && !(POP <= instruction.getOpcode() && instruction.getOpcode() <= GETSTATIC);
    };
  }

  private BitSet firstAssignments(IntFunction<List<Integer>> edges) {
    BitSet first = upToAssignment(edges);
    first.and(assignments);
    return first;
  }

  /** The instructions that those edges lead to while the field has not been assigned. */
  private BitSet upToAssignment(IntFunction<List<Integer>> edges) {
    return MethodFlow.reachedFrom(
        List.of(0), index -> assignments.get(index) ? List.of() : edges.apply(index));
  }

  private boolean holdsAReturn(BitSet instructions) {
    return statements.returns().stream().anyMatch(instructions::get);
  }
}
