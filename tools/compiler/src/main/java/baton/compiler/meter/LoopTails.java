package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.GOTO;

import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * An optimisation for the JIT. Gives each branch that skips the rest of a loop's body its own copy
 * of the loop's {@code i++} and back edge.
 *
 * <p>The JIT makes an inner loop of the most frequent back edge. In a loop that searches, that path
 * has no barrier and no call on it, so the fields that it reads can stay in registers.
 */
final class LoopTails {
  private LoopTails() {}

  static void copy(MethodNode code) {
    InsnList copies = new InsnList();
    for (JumpInsnNode branch : Instructions.of(code, JumpInsnNode.class)) {
      if (branch.getOpcode() == GOTO || indexOf(code, branch.label) < indexOf(code, branch)) {
        continue;
      }
      List<AbstractInsnNode> tail = tailAt(branch.label);
      if (tail.size() > 1
          && tail.getLast() instanceof JumpInsnNode back
          && indexOf(code, back.label) < indexOf(code, branch)) {
        branch.label = new LabelNode();
        copies.add(branch.label);
        tail.forEach(instruction -> copies.add(instruction.clone(Map.of(back.label, back.label))));
      }
    }
    code.instructions.add(copies);
  }

  /** The increments from there on and the jump that ends them, or nothing if there is more. */
  private static List<AbstractInsnNode> tailAt(LabelNode label) {
    List<AbstractInsnNode> tail = new ArrayList<>();
    AbstractInsnNode next = label;
    for (; next instanceof IincInsnNode || next.getOpcode() < 0; next = next.getNext()) {
      if (next instanceof IincInsnNode) {
        tail.add(next);
      }
    }
    tail.add(next);
    return next.getOpcode() == GOTO ? tail : List.of();
  }

  private static int indexOf(MethodNode code, AbstractInsnNode instruction) {
    return code.instructions.indexOf(instruction);
  }
}
