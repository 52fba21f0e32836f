package baton.compiler.code;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;

/**
 * A method's control flow, and the slots before each instruction. It describes the method as it was
 * when analysed, and may be consulted while the method is being changed.
 */
public final class MethodFlow {
  private final List<AbstractInsnNode> instructions;
  private final Map<AbstractInsnNode, Integer> indexes = new IdentityHashMap<>();
  private final List<List<Integer>> successors = new ArrayList<>();
  private final List<List<Integer>> handlers = new ArrayList<>();
  private final Frame<Slot>[] frames;
  private final SlotInterpreter interpreter;

  public MethodFlow(Method method, Hierarchy hierarchy) {
    interpreter = new SlotInterpreter(hierarchy);
    instructions = List.of(method.node().instructions.toArray());
    for (AbstractInsnNode instruction : instructions) {
      indexes.put(instruction, indexes.size());
      successors.add(new ArrayList<>(1));
      handlers.add(new ArrayList<>(0));
    }
    try {
      frames = new EdgeAnalyzer().analyzeAndComputeMaxs(method.owner().name, method.node());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
  }

  public List<AbstractInsnNode> instructions() {
    return instructions;
  }

  public int indexOf(AbstractInsnNode instruction) {
    return indexes.get(instruction);
  }

  public List<Integer> successors(int index) {
    return successors.get(index);
  }

  /** Where control may go if the instruction throws. */
  public List<Integer> handlers(int index) {
    return handlers.get(index);
  }

  /** Where control may go next, whether or not the instruction throws. */
  public List<Integer> targets(int index) {
    return Stream.concat(successors(index).stream(), handlers(index).stream()).toList();
  }

  /** Those instructions, and all that the edges lead to from them. */
  public static BitSet reachedFrom(List<Integer> first, IntFunction<List<Integer>> edges) {
    BitSet reached = new BitSet();
    Deque<Integer> open = new ArrayDeque<>(first);
    while (!open.isEmpty()) {
      int index = open.remove();
      if (!reached.get(index)) {
        reached.set(index);
        open.addAll(edges.apply(index));
      }
    }
    return reached;
  }

  /** Null if the instruction cannot be reached. */
  public Frame<Slot> before(AbstractInsnNode instruction) {
    return frames[indexOf(instruction)];
  }

  /** The operand with {@code depth} others above it. In dead code, nothing is known about it. */
  public Slot operand(AbstractInsnNode instruction, int depth) {
    Frame<Slot> frame = before(instruction);
    return frame == null ? Slot.of(Slot.NULL) : frame.getStack(frame.getStackSize() - 1 - depth);
  }

  public Slot receiver(MethodInsnNode call) {
    return operand(call, Type.getArgumentCount(call.desc));
  }

  /** The operands that wait beneath a call's receiver and arguments, lowest first. */
  public List<Slot> pending(MethodInsnNode call) {
    Frame<Slot> frame = before(call);
    int consumed = Instructions.operandCount(call);
    List<Slot> pending = new ArrayList<>();
    for (int i = 0; i < frame.getStackSize() - consumed; i++) {
      pending.add(frame.getStack(i));
    }
    return pending;
  }

  /** Changes the slots as the instruction would. */
  public void execute(AbstractInsnNode instruction, Frame<Slot> frame) {
    try {
      if (instruction.getOpcode() >= 0) {
        frame.execute(instruction, interpreter);
      }
    } catch (AnalyzerException e) {
      throw new IllegalStateException("code that was analysed already is not valid", e);
    }
  }

  /** Changes the slots to what is true of them and of {@code other} alike. */
  public void merge(Frame<Slot> frame, Frame<Slot> other) {
    try {
      frame.merge(other, interpreter);
    } catch (AnalyzerException e) {
      throw new IllegalStateException("code that was analysed already is not valid", e);
    }
  }

  private final class EdgeAnalyzer extends LeanAnalyzer<Slot> {
    EdgeAnalyzer() {
      super(MethodFlow.this.interpreter);
    }

    @Override
    protected Frame<Slot> newFrame(int locals, int stack) {
      return new ConstructingFrame(locals, stack);
    }

    @Override
    protected Frame<Slot> newFrame(Frame<? extends Slot> frame) {
      return new ConstructingFrame(frame);
    }

    @Override
    protected void newControlFlowEdge(int from, int to) {
      addOnce(successors.get(from), to);
    }

    @Override
    protected boolean newControlFlowExceptionEdge(int from, int to) {
      addOnce(MethodFlow.this.handlers.get(from), to);
      return true;
    }

    private static void addOnce(List<Integer> edges, Integer target) {
      if (!edges.contains(target)) {
        edges.add(target);
      }
    }
  }

  /** Knows that a constructor call initialises every copy of its receiver. */
  private static final class ConstructingFrame extends Frame<Slot> {
    ConstructingFrame(int locals, int stack) {
      super(locals, stack);
    }

    ConstructingFrame(Frame<? extends Slot> frame) {
      super(frame);
    }

    @Override
    public void execute(AbstractInsnNode instruction, Interpreter<Slot> interpreter)
        throws AnalyzerException {
      Slot receiver =
          instruction instanceof MethodInsnNode call && call.name.equals("<init>")
              ? getStack(getStackSize() - 1 - Type.getArgumentCount(call.desc))
              : null;
      super.execute(instruction, interpreter);
      if (receiver == null || receiver.allocation() == null) {
        return;
      }
      for (int i = 0; i < getLocals(); i++) {
        if (getLocal(i).equals(receiver)) {
          setLocal(i, Slot.of(receiver.type()));
        }
      }
      for (int i = 0; i < getStackSize(); i++) {
        if (getStack(i).equals(receiver)) {
          setStack(i, Slot.of(receiver.type()));
        }
      }
    }
  }
}
