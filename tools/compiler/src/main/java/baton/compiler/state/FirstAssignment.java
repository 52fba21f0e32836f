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
import static org.objectweb.asm.Opcodes.IREM;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.LDIV;
import static org.objectweb.asm.Opcodes.LREM;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.code.CodeText;
import baton.compiler.code.MethodFlow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldNode;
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

  FirstAssignment(ConstructorCode code, FieldNode field, CodeText text) {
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
    if (mayUseMethods && !isAlwaysMade()) {
      indexes().filter(this::callsAnAssigningMethod).forEach(assignments::set);
    }
    BitSet outer = sliceOf(statements, flow::targets);
    if (!isAlwaysMade()) {
      // A condition or a loop that stands alone comes out the same for every object.
      return Optional.of(outer)
          .filter(each -> !each.isEmpty() && code.standsAlone(each, field) && !mayBeCutShort(each));
    }
    Optional<BitSet> common = commonStatement().map(statements::withUsersOfItsObjects);
    if (common.isPresent()
        || !code.readsDeclaredParameter(outer)
        || firstAssignments(flow::successors).stream().allMatch(this::callsForAFixedValue)) {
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

  private boolean callsAnAssigningMethod(int index) {
    return inMethodCalledAt(index)
        .filter(callee -> callee.isAlwaysMade() && !callee.onlyEmpties())
        .isPresent();
  }

  /** Whether the method makes the value by itself, whatever its arguments are. */
  private boolean callsForAFixedValue(int index) {
    return inMethodCalledAt(index).filter(FirstAssignment::isFixed).isPresent();
  }

  private Optional<FirstAssignment> inMethodCalledAt(int index) {
    return code.writerCalledAt(index, field)
        .map(callee -> new FirstAssignment(callee, field, text));
  }

  private boolean isFixed() {
    return slice(false, false)
        .filter(
            slice ->
                code.standsAlone(slice, field)
                    && slice.stream().noneMatch(index -> code.accesses(index, GETFIELD, field)))
        .isPresent();
  }

  /** Whether it only assigns zero or null, which stored objects have in any case. */
  private boolean onlyEmpties() {
    return assignments.stream()
        .mapToObj(index -> statements.at(index).getPrevious())
        .allMatch(value -> ZEROS.contains(value.getOpcode()));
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
