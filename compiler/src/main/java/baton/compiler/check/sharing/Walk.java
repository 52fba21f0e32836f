package baton.compiler.check.sharing;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.compiler.check.sharing.Origin.Kind;
import baton.compiler.check.sharing.Origin.Made;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Carries a state through a method from top to bottom, which is the order that javac's code runs
 * in. One pass learns what comes back around each loop, and the next takes that into account.
 */
final class Walk {
  private final MethodNode code;
  private final Map<LabelNode, State> aroundLoops = new HashMap<>();
  private final Map<LabelNode, State> ahead = new HashMap<>();

  Walk(MethodNode code) {
    this.code = code;
  }

  boolean hasLoops() {
    for (AbstractInsnNode instruction : code.instructions) {
      if (targetsOf(instruction).stream().anyMatch(label -> isBehind(label, instruction))) {
        return true;
      }
    }
    return false;
  }

  /** {@code execute} changes the state as the instruction does. */
  void pass(State start, BiConsumer<AbstractInsnNode, State> execute) {
    ahead.clear();
    State state = start;
    for (AbstractInsnNode instruction : code.instructions) {
      if (instruction instanceof LabelNode label) {
        state = arrive(label, state);
      } else if (state != null && instruction.getOpcode() >= 0) {
        offerToHandlers(instruction, state);
        execute.accept(instruction, state);
        for (LabelNode target : targetsOf(instruction)) {
          offer(isBehind(target, instruction) ? aroundLoops : ahead, target, state);
        }
        state = fallsThrough(instruction) ? state : null;
      }
    }
  }

  private State arrive(LabelNode label, State fromAbove) {
    if (fromAbove != null && ahead.containsKey(label)) {
      offer(ahead, label, fromAbove);
    }
    State state = ahead.containsKey(label) ? ahead.remove(label) : fromAbove;
    State returning = aroundLoops.remove(label);
    if (state != null && returning != null) {
      state.join(returning, label, true);
    }
    return state;
  }

  /** A handler sees the state at the start of its range, and before anything that is called. */
  private void offerToHandlers(AbstractInsnNode instruction, State state) {
    if (instruction instanceof MethodInsnNode
        || instruction.getOpcode() == ATHROW
        || instruction.getPrevious() == null
        || instruction.getPrevious().getOpcode() < 0) {
      for (TryCatchBlockNode block : code.tryCatchBlocks) {
        if (isBehind(block.start, instruction)
            && !isBehind(block.end, instruction)
            && !isBehind(block.handler, instruction)) {
          State thrown = state.copy();
          thrown.frame.clearStack();
          thrown.frame.push(new Reference(new Made(block.handler, null, Kind.UNKNOWN)));
          offer(ahead, block.handler, thrown);
        }
      }
    }
  }

  private static void offer(Map<LabelNode, State> waiting, LabelNode target, State state) {
    if (waiting.containsKey(target)) {
      waiting.get(target).join(state, target, false);
    } else {
      waiting.put(target, state.copy());
    }
  }

  private boolean isBehind(LabelNode label, AbstractInsnNode instruction) {
    return code.instructions.indexOf(label) < code.instructions.indexOf(instruction);
  }

  private static boolean fallsThrough(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    boolean isSwitch =
        instruction instanceof TableSwitchInsnNode || instruction instanceof LookupSwitchInsnNode;
    return !isSwitch && opcode != GOTO && opcode != ATHROW && (opcode < IRETURN || opcode > RETURN);
  }

  private static List<LabelNode> targetsOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case JumpInsnNode jump -> List.of(jump.label);
      case TableSwitchInsnNode table -> with(table.labels, table.dflt);
      case LookupSwitchInsnNode lookup -> with(lookup.labels, lookup.dflt);
      default -> List.of();
    };
  }

  private static List<LabelNode> with(List<LabelNode> cases, LabelNode otherwise) {
    List<LabelNode> all = new ArrayList<>(cases);
    all.add(otherwise);
    return all;
  }
}
