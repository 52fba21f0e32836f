package baton.compiler.liveness;

import static org.objectweb.asm.Opcodes.ISTORE;

import baton.compiler.code.MethodFlow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** What the rest of a method may still need, on its normal paths or in its exception handlers. */
public final class Liveness {
  private final MethodFlow flow;
  private final BitSet[] neededBefore;

  /** The transfer turns what is needed after an instruction into what is needed before it. */
  private Liveness(MethodFlow flow, BiConsumer<AbstractInsnNode, BitSet> transfer) {
    this.flow = flow;
    neededBefore = new BitSet[flow.instructions().size()];
    Arrays.setAll(neededBefore, _ -> new BitSet());
    boolean changed = true;
    while (changed) {
      changed = false;
      for (int index = neededBefore.length - 1; index >= 0; index--) {
        BitSet needed = new BitSet();
        flow.successors(index).forEach(next -> needed.or(neededBefore[next]));
        transfer.accept(flow.instructions().get(index), needed);
        flow.handlers(index).forEach(handler -> needed.or(neededBefore[handler]));
        changed |= !needed.equals(neededBefore[index]);
        neededBefore[index] = needed;
      }
    }
  }

  /** The bits are the slots of local variables that may be read before they are written. */
  public static Liveness ofLocals(MethodFlow flow) {
    return new Liveness(
        flow,
        (instruction, live) -> {
          if (instruction instanceof VarInsnNode variable) {
            live.set(variable.var, variable.getOpcode() < ISTORE);
          } else if (instruction instanceof IincInsnNode increment) {
            live.set(increment.var);
          }
        });
  }

  /** The bits are those that any instruction still to come has in its mask. */
  public static Liveness ofMasks(MethodFlow flow, ToLongFunction<AbstractInsnNode> maskOf) {
    return new Liveness(
        flow,
        (instruction, needed) -> {
          long mask = maskOf.applyAsLong(instruction);
          if (mask != 0) {
            needed.or(BitSet.valueOf(new long[] {mask}));
          }
        });
  }

  /** What is needed once the instruction has returned or thrown. */
  public BitSet after(AbstractInsnNode instruction) {
    BitSet needed = inHandlersOf(instruction);
    flow.successors(flow.indexOf(instruction)).forEach(next -> needed.or(neededBefore[next]));
    return needed;
  }

  /** What is needed if the instruction throws. */
  public BitSet inHandlersOf(AbstractInsnNode instruction) {
    BitSet needed = new BitSet();
    flow.handlers(flow.indexOf(instruction)).forEach(handler -> needed.or(neededBefore[handler]));
    return needed;
  }
}
