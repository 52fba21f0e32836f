package baton.compiler.emit;

import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNULL;

import java.util.IdentityHashMap;
import java.util.Map;
import org.objectweb.asm.commons.CodeSizeEvaluator;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites jumps that may span over 32 KB to use {@code goto_w}. ASM would do that itself, by
 * reading the class back, but that failed on a method of 61 KB. This must be the last pass, since
 * ASM's analyses do not know the opcode.
 */
final class WideJumps {
  private static final int GOTO_W = 200;

  private WideJumps() {}

  static void insert(MethodNode method) {
    CodeSizeEvaluator size = new CodeSizeEvaluator(null);
    Map<AbstractInsnNode, Integer> furthestOffsets = new IdentityHashMap<>();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof JumpInsnNode || instruction instanceof LabelNode) {
        furthestOffsets.put(instruction, size.getMaxSize());
      }
      instruction.accept(size);
    }
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof JumpInsnNode jump
          && Math.abs(furthestOffsets.get(jump) - furthestOffsets.get(jump.label))
              > Short.MAX_VALUE) {
        widen(method, jump);
      }
    }
  }

  private static void widen(MethodNode method, JumpInsnNode jump) {
    int opcode = jump.getOpcode();
    if (opcode != GOTO) {
      // Conditions come in opposite pairs of neighbouring opcodes.
      int opposite = opcode >= IFNULL ? opcode ^ 1 : IFEQ + ((opcode - IFEQ) ^ 1);
      LabelNode otherwise = new LabelNode();
      method.instructions.insertBefore(jump, new JumpInsnNode(opposite, otherwise));
      method.instructions.insert(jump, otherwise);
    }
    jump.setOpcode(GOTO_W);
  }
}
