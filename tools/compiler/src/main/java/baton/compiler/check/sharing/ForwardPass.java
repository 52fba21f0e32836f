package baton.compiler.check.sharing;

import static org.objectweb.asm.Opcodes.ATHROW;

import baton.compiler.check.sharing.Origin.Kind;
import baton.compiler.check.sharing.Origin.Made;
import baton.compiler.code.Instructions;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Carries a state through a method from top to bottom, which is the order that javac's code runs
 * in. One pass learns what comes back around each loop, and the next takes that into account.
 */
final class ForwardPass {
  private final MethodNode code;
  private final Map<LabelNode, AbstractState> aroundLoops = new HashMap<>();
  private final Map<LabelNode, AbstractState> ahead = new HashMap<>();

  ForwardPass(MethodNode code) {
    this.code = code;
  }

  boolean hasLoops() {
    for (AbstractInsnNode instruction : code.instructions) {
      if (Instructions.jumpTargets(instruction).stream()
          .anyMatch(label -> isBehind(label, instruction))) {
        return true;
      }
    }
    return false;
  }

  /** {@code execute} changes the state as the instruction does. */
  void pass(AbstractState start, BiConsumer<AbstractInsnNode, AbstractState> execute) {
    ahead.clear();
    AbstractState state = start;
    for (AbstractInsnNode instruction : code.instructions) {
      if (instruction instanceof LabelNode label) {
        state = arrive(label, state);
      } else if (state != null && instruction.getOpcode() >= 0) {
        offerToHandlers(instruction, state);
        execute.accept(instruction, state);
        for (LabelNode target : Instructions.jumpTargets(instruction)) {
          offer(isBehind(target, instruction) ? aroundLoops : ahead, target, state);
        }
        state = Instructions.fallsThrough(instruction) ? state : null;
      }
    }
  }

  private AbstractState arrive(LabelNode label, AbstractState fromAbove) {
    if (fromAbove != null && ahead.containsKey(label)) {
      offer(ahead, label, fromAbove);
    }
    AbstractState state = ahead.containsKey(label) ? ahead.remove(label) : fromAbove;
    AbstractState returning = aroundLoops.remove(label);
    if (state != null && returning != null) {
      state.join(returning, label, true);
    }
    return state;
  }

  /** A handler sees the state at the start of its range, and before anything that is called. */
  private void offerToHandlers(AbstractInsnNode instruction, AbstractState state) {
    if (instruction instanceof MethodInsnNode
        || instruction.getOpcode() == ATHROW
        || instruction.getPrevious() == null
        || instruction.getPrevious().getOpcode() < 0) {
      for (TryCatchBlockNode block : code.tryCatchBlocks) {
        if (isBehind(block.start, instruction)
            && !isBehind(block.end, instruction)
            && !isBehind(block.handler, instruction)) {
          AbstractState thrown = state.copy();
          thrown.frame.clearStack();
          thrown.frame.push(new Reference(new Made(block.handler, null, Kind.UNKNOWN)));
          offer(ahead, block.handler, thrown);
        }
      }
    }
  }

  private static void offer(
      Map<LabelNode, AbstractState> waiting, LabelNode target, AbstractState state) {
    if (waiting.containsKey(target)) {
      waiting.get(target).join(state, target, false);
    } else {
      waiting.put(target, state.copy());
    }
  }

  private boolean isBehind(LabelNode label, AbstractInsnNode instruction) {
    return code.instructions.indexOf(label) < code.instructions.indexOf(instruction);
  }
}
