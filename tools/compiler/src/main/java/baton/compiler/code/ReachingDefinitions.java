package baton.compiler.code;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DSTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IINC;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.SWAP;

import baton.compiler.application.Method;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** The instructions that may have made each value of a method. */
public final class ReachingDefinitions {
  /** Stands for the origin of every caught exception. */
  public final AbstractInsnNode caught = new InsnNode(NOP);

  private final Map<Integer, AbstractInsnNode> parameters = new HashMap<>();
  private final Map<AbstractInsnNode, Frame<SourceValue>> frames = new IdentityHashMap<>();

  /** Without {@code throughLocals}, loading a variable counts as making its value. */
  public ReachingDefinitions(Method method, boolean throughLocals) {
    this(method, throughLocals, DUP);
  }

  /** Likewise without it, but no instruction that only rearranges the stack counts as an origin. */
  public static ReachingDefinitions throughTheStack(Method method) {
    return new ReachingDefinitions(method, false, SWAP);
  }

  /** Values are followed through the instructions from {@code DUP} to that one. */
  private ReachingDefinitions(Method method, boolean throughLocals, int lastFollowedOpcode) {
    try {
      Frame<SourceValue>[] found =
          new LeanAnalyzer<>(new Tracer(throughLocals, lastFollowedOpcode))
              .analyzeAndComputeMaxs(method.owner().name, method.node());
      int index = 0;
      for (AbstractInsnNode instruction : method.node().instructions) {
        frames.put(instruction, found[index++]);
      }
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
  }

  /** The stand-in origin of each parameter, by its slot. */
  public Map<Integer, AbstractInsnNode> parameters() {
    return parameters;
  }

  /** Of the operand with {@code depth} others above it. Empty if there is none, as in dead code. */
  public Set<AbstractInsnNode> ofOperand(AbstractInsnNode instruction, int depth) {
    Frame<SourceValue> frame = frames.get(instruction);
    return frame == null || depth >= frame.getStackSize()
        ? Set.of()
        : frame.getStack(frame.getStackSize() - 1 - depth).insns;
  }

  public Set<AbstractInsnNode> ofLocal(AbstractInsnNode instruction, int slot) {
    return frames.get(instruction).getLocal(slot).insns;
  }

  private final class Tracer extends SourceInterpreter {
    private final boolean throughLocals;
    private final int lastFollowedOpcode;

    /** A slot that some path leaves unset. No code may read it, so it need not collect origins. */
    private final SourceValue unset = new SourceValue(1);

    Tracer(boolean throughLocals, int lastFollowedOpcode) {
      super(ASM9);
      this.lastFollowedOpcode = lastFollowedOpcode;
      this.throughLocals = throughLocals;
    }

    @Override
    public SourceValue newEmptyValue(int local) {
      return unset;
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(
          type.getSize(), parameters.computeIfAbsent(local, _ -> new InsnNode(NOP)));
    }

    @Override
    public SourceValue newExceptionValue(
        TryCatchBlockNode block, Frame<SourceValue> handler, Type type) {
      return new SourceValue(1, caught);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      int opcode = instruction.getOpcode();
      if (opcode >= ISTORE && opcode <= (throughLocals ? DSTORE : ASTORE)) {
        return new SourceValue(
            value.size); // The origin of this value is never asked for, so it is not tracked.
      }
      return throughLocals || (opcode >= DUP && opcode <= lastFollowedOpcode)
          ? value
          : super.copyOperation(instruction, value);
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      return instruction.getOpcode() == CHECKCAST || instruction.getOpcode() == IINC
          ? value
          : super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue merge(SourceValue first, SourceValue second) {
      if (first == second || first == unset) {
        return first;
      } else if (second == unset) {
        return unset;
      } else if (first.size <= second.size && first.insns.containsAll(second.insns)) {
        return first;
      }
      Set<AbstractInsnNode> both = new LinkedHashSet<>(first.insns);
      both.addAll(second.insns);
      return new SourceValue(Math.min(first.size, second.size), both);
    }
  }
}
