package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.LeanAnalyzer;
import java.util.*;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.objectweb.asm.tree.*;
import org.objectweb.asm.tree.analysis.*;

/** Computes backward slices of one method: the instructions on which some others depend. */
final class Slicer {
  private final InsnList code;
  private final Map<AbstractInsnNode, Set<AbstractInsnNode>> inputs = new HashMap<>();
  private final Map<AbstractInsnNode, List<SourceValue>> operands = new HashMap<>();

  Slicer(Method method) {
    code = method.node().instructions;
    try {
      new LeanAnalyzer<>(new Recorder()).analyzeAndComputeMaxs(method.owner().name, method.node());
    } catch (AnalyzerException unverifiable) {
      throw new IllegalStateException(method + " cannot be analysed", unverifiable);
    }
    // A loop may keep its place on a stack or in a queue, instead of in a variable.
    callsOnQueues(method, "pop|poll.*|remove(First|Last)?")
        .forEach(take -> inputsOf(take).addAll(callsOnQueues(method, "push|offer.*|add.*")));
    Instructions.of(method.node(), FieldInsnNode.class).stream()
        .collect(Collectors.groupingBy(access -> access.owner + "." + access.name))
        .values()
        .stream()
        .filter(this::isCursor)
        .toList()
        .forEach(
            accesses ->
                with(GETFIELD, accesses)
                    .forEach(read -> inputsOf(read).addAll(with(PUTFIELD, accesses))));
  }

  /**
   * Whether these accesses to one field move it along either of two links of its own value. Such a
   * field is followed like a variable. The head of a queue has only one way to go.
   */
  private boolean isCursor(List<FieldInsnNode> accesses) {
    String type = accesses.getFirst().desc;
    return with(PUTFIELD, accesses).stream()
            .flatMap(write -> originsOf(write).stream())
            .filter(link -> !Collections.disjoint(originsOf(link), accesses))
            .map(
                link ->
                    switch (link) {
                      case FieldInsnNode read when read.desc.equals(type) -> read.name;
                      case MethodInsnNode call when call.desc.equals("()" + type) -> call.name;
                      default -> null;
                    })
            .filter(Objects::nonNull)
            .distinct()
            .count()
        > 1;
  }

  private static List<FieldInsnNode> with(int opcode, List<FieldInsnNode> accesses) {
    return accesses.stream().filter(access -> access.getOpcode() == opcode).toList();
  }

  /** Whether two of its operands vary. A comparison with a constant tests a limit, and no key. */
  boolean combinesVariables(AbstractInsnNode instruction) {
    return operands.getOrDefault(instruction, List.of()).stream().filter(this::varies).count() > 1;
  }

  /** A call's receiver has the index 0. */
  boolean hasVariableOperand(MethodInsnNode call, int index) {
    return operands.containsKey(call) && varies(operands.get(call).get(index));
  }

  /** The size of a collection counts as a constant, since it only bounds an index. */
  private boolean varies(SourceValue operand) {
    return operand.insns.stream()
        .anyMatch(
            each ->
                each.getOpcode() > LDC
                    && each.getOpcode() != GETSTATIC
                    && each.getOpcode() != ARRAYLENGTH
                    && !(each instanceof MethodInsnNode call
                        && call.name.equals("size")
                        && call.owner.startsWith("java/")));
  }

  private static List<MethodInsnNode> callsOnQueues(Method method, String names) {
    return Instructions.calls(method.node()).stream()
        .filter(
            call ->
                call.name.matches(names) && call.owner.matches(".*(Deque|Queue|Stack|LinkedList)"))
        .toList();
  }

  /** All that goes into its operands. That includes itself only if a loop feeds its result back. */
  Set<AbstractInsnNode> dataOf(AbstractInsnNode instruction) {
    return closure(inputsOf(instruction), this::inputsOf);
  }

  /** What made its operands, with the copies and casts on the way. */
  Set<AbstractInsnNode> originsOf(AbstractInsnNode instruction) {
    return originsOf(inputsOf(instruction));
  }

  Set<AbstractInsnNode> originsOfReceiver(MethodInsnNode call) {
    return operands.containsKey(call) ? originsOf(operands.get(call).getFirst().insns) : Set.of();
  }

  private Set<AbstractInsnNode> originsOf(Set<AbstractInsnNode> values) {
    return closure(
        values,
        each ->
            each instanceof VarInsnNode
                    || each.getOpcode() == DUP
                    || each.getOpcode() == CHECKCAST
                    || (each.getOpcode() >= I2L && each.getOpcode() <= I2S)
                ? inputsOf(each)
                : Set.of());
  }

  /** Those instructions, their data, and each branch that decides which of all these run. */
  Set<AbstractInsnNode> sliceOf(Collection<AbstractInsnNode> instructions) {
    Map<AbstractInsnNode, Set<AbstractInsnNode>> needs = new HashMap<>();
    code.forEach(each -> needs.put(each, new HashSet<>(inputsOf(each))));
    for (AbstractInsnNode branch : code) {
      if (successorsOf(branch).size() > 1) {
        List<Set<AbstractInsnNode>> arms =
            successorsOf(branch).stream()
                .map(to -> closure(List.of(to), at -> at == branch ? List.of() : successorsOf(at)))
                .toList();
        arms.stream()
            .flatMap(Set::stream)
            .filter(each -> !arms.stream().allMatch(arm -> arm.contains(each)))
            .forEach(each -> needs.get(each).add(branch));
      }
    }
    return closure(instructions, needs::get);
  }

  private Set<AbstractInsnNode> inputsOf(AbstractInsnNode instruction) {
    return inputs.computeIfAbsent(instruction, _ -> new HashSet<>());
  }

  /** An arm that only throws is left out, since a check of the arguments steers nothing. */
  private static List<AbstractInsnNode> successorsOf(AbstractInsnNode instruction) {
    List<AbstractInsnNode> successors = new ArrayList<>(Instructions.jumpTargets(instruction));
    if (Instructions.fallsThrough(instruction) && instruction.getNext() != null) {
      successors.add(instruction.getNext());
    }
    if (successors.size() > 1) {
      successors.removeIf(Slicer::onlyThrows);
    }
    return successors;
  }

  private static boolean onlyThrows(AbstractInsnNode start) {
    AbstractInsnNode at = start;
    while (Instructions.fallsThrough(at) && !(at instanceof JumpInsnNode)) {
      at = at.getNext();
    }
    return at.getOpcode() == ATHROW;
  }

  /** The roots, and all that the edges lead to from them. */
  static <T> Set<T> closure(Collection<T> roots, Function<T, Collection<T>> edges) {
    Set<T> found = new HashSet<>();
    Deque<T> open = new ArrayDeque<>(roots);
    for (T each = open.poll(); each != null; each = open.poll()) {
      if (found.add(each)) {
        open.addAll(edges.apply(each));
      }
    }
    return found;
  }

  private final class Recorder extends SourceInterpreter {
    Recorder() {
      super(ASM9);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode at, SourceValue value) {
      inputsOf(at).addAll(value.insns);
      return super.copyOperation(at, value);
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode at, SourceValue value) {
      inputsOf(at).addAll(value.insns);
      return super.unaryOperation(at, value);
    }

    @Override
    public SourceValue binaryOperation(AbstractInsnNode at, SourceValue left, SourceValue right) {
      inputsOf(at).addAll(left.insns);
      inputsOf(at).addAll(right.insns);
      operands.put(at, List.of(left, right));
      return super.binaryOperation(at, left, right);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode at, List<? extends SourceValue> values) {
      operands.put(at, List.copyOf(values));
      values.forEach(value -> inputsOf(at).addAll(value.insns));
      if (at instanceof MethodInsnNode call && call.name.equals("<init>")) {
        // A new object depends on its constructor's call, whose receiver is a copy of it.
        closure(values.getFirst().insns, Slicer.this::inputsOf).stream()
            .filter(
                each -> each.getOpcode() == NEW && ((TypeInsnNode) each).desc.equals(call.owner))
            .filter(made -> inputsOf(made).isEmpty())
            .forEach(made -> inputsOf(made).add(at));
      }
      return super.naryOperation(at, values);
    }
  }
}
