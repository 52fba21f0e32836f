package baton.compiler.runs;

import baton.compiler.code.Instructions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Where one value of a Kotlin method gets to, supposing that it is null. It is conditional constant
 * propagation, so a branch that a smart cast relies on is not taken, however its test is written.
 */
final class NullPaths {
  private static final String INTRINSICS = "kotlin/jvm/internal/Intrinsics";
  private static final int MOST_STATES = 100_000;
  private static final BasicValue FOLLOWED = constant("the followed null");
  private static final BasicValue OTHER_NULL = constant("another null");
  private static final BasicValue FALSE = constant("false");
  private static final BasicValue TRUE = constant("true");

  /** Paths are merged only if they have the followed value in the same slots. */
  private record State(AbstractInsnNode instruction, BitSet slots) {}

  private final MethodNode method;
  private final Map<State, Frame<BasicValue>> frames = new HashMap<>();
  private final Deque<State> open = new ArrayDeque<>();

  /** Of what those instructions give. */
  static NullPaths from(Set<AbstractInsnNode> makers, MethodNode method) {
    return new NullPaths(
        method,
        (instruction, after) -> {
          if (makers.contains(instruction)) {
            after.setStack(after.getStackSize() - 1, FOLLOWED);
          }
        });
  }

  /** Of what that variable holds after that instruction. */
  static NullPaths after(AbstractInsnNode start, int slot, MethodNode method) {
    return new NullPaths(
        method,
        (instruction, after) -> {
          if (instruction == start) {
            after.setLocal(slot, FOLLOWED);
          }
        });
  }

  private NullPaths(MethodNode method, BiConsumer<AbstractInsnNode, Frame<BasicValue>> assumption) {
    this.method = method;
    Frame<BasicValue> entry = new Frame<>(method.maxLocals, method.maxStack);
    IntStream.range(0, method.maxLocals)
        .forEach(slot -> entry.setLocal(slot, BasicValue.UNINITIALIZED_VALUE));
    reach(method.instructions.getFirst(), entry);
    while (!open.isEmpty() && frames.size() < MOST_STATES) {
      State state = open.remove();
      Frame<BasicValue> before = frames.get(state);
      Frame<BasicValue> after = execute(state.instruction, before);
      assumption.accept(state.instruction, after);
      successorsOf(state.instruction, before).forEach(next -> reach(next, after));
      if (state.instruction instanceof MethodInsnNode) {
        reachHandlers(state.instruction, before);
      }
    }
  }

  boolean reachesVariable(int slot, AbstractInsnNode instruction) {
    return frames.keySet().stream()
        .anyMatch(state -> state.instruction == instruction && state.slots.get(slot));
  }

  /** The test is given an instruction, and the depth of the value on the stack before it. */
  boolean reachesOperand(BiPredicate<AbstractInsnNode, Integer> test) {
    return frames.entrySet().stream()
        .anyMatch(
            each ->
                IntStream.range(0, each.getValue().getStackSize())
                    .anyMatch(
                        depth ->
                            operand(each.getValue(), depth).equals(FOLLOWED)
                                && test.test(each.getKey().instruction, depth)));
  }

  /** Whether the instruction throws if that operand is null, as {@code !!} does. */
  static boolean asserts(AbstractInsnNode instruction, int depth) {
    return isIntrinsic(instruction, "checkNotNull")
        && depth == Instructions.operandCount((MethodInsnNode) instruction) - 1;
  }

  private void reach(AbstractInsnNode instruction, Frame<BasicValue> frame) {
    State state = new State(instruction, new BitSet());
    int locals = frame.getLocals();
    for (int i = 0; i < locals + frame.getStackSize(); i++) {
      state.slots.set(
          i, FOLLOWED.equals(i < locals ? frame.getLocal(i) : frame.getStack(i - locals)));
    }
    Frame<BasicValue> known = frames.putIfAbsent(state, new Frame<>(frame));
    try {
      if (known == null || known.merge(frame, Constants.INSTANCE)) {
        open.add(state);
      }
    } catch (AnalyzerException e) {
      throw new IllegalStateException("paths with different stacks meet in " + method.name, e);
    }
  }

  private void reachHandlers(AbstractInsnNode instruction, Frame<BasicValue> before) {
    int index = method.instructions.indexOf(instruction);
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      if (method.instructions.indexOf(block.start) < index
          && index < method.instructions.indexOf(block.end)) {
        Frame<BasicValue> caught = new Frame<>(before);
        caught.clearStack();
        caught.push(BasicValue.REFERENCE_VALUE);
        reach(block.handler, caught);
      }
    }
  }

  private Frame<BasicValue> execute(AbstractInsnNode instruction, Frame<BasicValue> before) {
    Frame<BasicValue> after = new Frame<>(before);
    try {
      if (instruction.getOpcode() >= 0) {
        after.execute(instruction, Constants.INSTANCE);
      }
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method.name + " is not valid", e);
    }
    return after;
  }

  private static List<AbstractInsnNode> successorsOf(
      AbstractInsnNode instruction, Frame<BasicValue> before) {
    if (isIntrinsic(instruction, "throw")
        || IntStream.range(0, before.getStackSize())
            .anyMatch(depth -> isNull(operand(before, depth)) && asserts(instruction, depth))) {
      return List.of();
    } else if (instruction instanceof JumpInsnNode jump
        && isTaken(jump, before) instanceof Boolean isTaken) {
      return List.of(isTaken ? jump.label : jump.getNext());
    }
    List<AbstractInsnNode> successors = new ArrayList<>(Instructions.jumpTargets(instruction));
    if (Instructions.fallsThrough(instruction)) {
      successors.add(instruction.getNext());
    }
    return successors;
  }

  /** Null if it may go either way. */
  private static Boolean isTaken(JumpInsnNode jump, Frame<BasicValue> before) {
    int opcode = jump.getOpcode();
    BasicValue condition =
        switch (opcode) {
          case Opcodes.IFNE, Opcodes.IFEQ -> operand(before, 0);
          case Opcodes.IFNULL, Opcodes.IFNONNULL ->
              isNull(operand(before, 0)) ? TRUE : BasicValue.INT_VALUE;
          case Opcodes.IF_ACMPEQ, Opcodes.IF_ACMPNE ->
              equality(operand(before, 0), operand(before, 1));
          default -> BasicValue.INT_VALUE;
        };
    if (!condition.equals(TRUE) && !condition.equals(FALSE)) {
      return null;
    }
    return condition.equals(TRUE)
        == (opcode == Opcodes.IFNE || opcode == Opcodes.IFNULL || opcode == Opcodes.IF_ACMPEQ);
  }

  /** What a null is compared with counts as a value, since only that gives a smart cast. */
  private static BasicValue equality(BasicValue first, BasicValue second) {
    if (isNull(first) != isNull(second)) {
      return FALSE;
    }
    return isNull(first) ? TRUE : BasicValue.INT_VALUE;
  }

  private static boolean isNull(BasicValue value) {
    return value.equals(FOLLOWED) || value.equals(OTHER_NULL);
  }

  private static boolean isIntrinsic(AbstractInsnNode instruction, String prefix) {
    return instruction instanceof MethodInsnNode call
        && call.owner.equals(INTRINSICS)
        && call.name.startsWith(prefix);
  }

  private static BasicValue operand(Frame<BasicValue> frame, int depth) {
    return frame.getStack(frame.getStackSize() - 1 - depth);
  }

  /** ASM tells values apart by their types. */
  private static BasicValue constant(String name) {
    return new BasicValue(Type.getObjectType(name));
  }

  private static final class Constants extends BasicInterpreter {
    static final Constants INSTANCE = new Constants();

    Constants() {
      super(ASM9);
    }

    @Override
    public BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
      return switch (instruction.getOpcode()) {
        case ACONST_NULL -> OTHER_NULL;
        case ICONST_0 -> FALSE;
        case ICONST_1 -> TRUE;
        default -> super.newOperation(instruction);
      };
    }

    @Override
    public BasicValue copyOperation(AbstractInsnNode instruction, BasicValue value) {
      return switch (instruction.getOpcode()) {
        case LLOAD -> BasicValue.LONG_VALUE;
        case DLOAD -> BasicValue.DOUBLE_VALUE;
        default -> value;
      };
    }

    @Override
    public BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value)
        throws AnalyzerException {
      return switch (instruction.getOpcode()) {
        case CHECKCAST -> value;
        case INSTANCEOF -> isNull(value) ? FALSE : BasicValue.INT_VALUE;
        default -> super.unaryOperation(instruction, value);
      };
    }

    @Override
    public BasicValue naryOperation(AbstractInsnNode instruction, List<? extends BasicValue> values)
        throws AnalyzerException {
      return isIntrinsic(instruction, "areEqual")
          ? equality(values.get(0), values.get(1))
          : super.naryOperation(instruction, values);
    }
  }
}
