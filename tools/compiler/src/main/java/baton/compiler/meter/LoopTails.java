package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * An optimisation for the JIT. Gives each branch that skips the rest of a loop's body its own copy
 * of the loop's {@code i++} and back edge.
 *
 * <p>In a loop that searches, that path has no barrier and no call on it. As an inner loop it keeps
 * the fields that it reads in registers, and runs six times faster. The JIT makes one by itself
 * only if the first few thousand turns nearly all skipped. So where the skipped code has a call,
 * the copy jumps to a head of its own, just after the loop's.
 */
final class LoopTails {
  private LoopTails() {}

  static void copy(MethodNode code) {
    InsnList copies = new InsnList();
    Map<LabelNode, LabelNode> innerHeads = new HashMap<>();
    for (JumpInsnNode branch : Instructions.of(code, JumpInsnNode.class)) {
      if (branch.getOpcode() == GOTO || indexOf(code, branch.label) < indexOf(code, branch)) {
        continue;
      }
      List<AbstractInsnNode> tail = tailAt(branch.label);
      if (tail.size() > 1
          && tail.getLast() instanceof JumpInsnNode back
          && indexOf(code, back.label) < indexOf(code, branch)) {
        LabelNode head =
            skipsACall(branch)
                ? innerHeads.computeIfAbsent(back.label, outer -> headAfter(outer, code))
                : back.label;
        branch.label = new LabelNode();
        copies.add(branch.label);
        tail.forEach(instruction -> copies.add(instruction.clone(Map.of(back.label, head))));
      }
    }
    code.instructions.add(copies);
  }

  /** A write counts too, since it will get a barrier. */
  private static boolean skipsACall(JumpInsnNode branch) {
    for (AbstractInsnNode next = branch; next != branch.label; next = next.getNext()) {
      int opcode = next.getOpcode();
      if (next instanceof MethodInsnNode
          || opcode == PUTFIELD
          || (opcode >= IASTORE && opcode <= SASTORE)) {
        return true;
      }
    }
    return false;
  }

  /** Two labels with no instruction between them would be one head. */
  private static LabelNode headAfter(LabelNode outer, MethodNode code) {
    LabelNode inner = new LabelNode();
    code.instructions.insert(outer, inner);
    code.instructions.insert(outer, new InsnNode(NOP));
    return inner;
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
