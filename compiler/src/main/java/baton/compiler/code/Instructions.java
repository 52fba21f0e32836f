package baton.compiler.code;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Small ways to read and change a method's instructions. */
public final class Instructions {
  private Instructions() {}

  /** A copy of the list of a method's instructions of one kind, so the method may be changed. */
  public static <T extends AbstractInsnNode> List<T> of(MethodNode method, Class<T> kind) {
    List<T> found = new ArrayList<>();
    for (AbstractInsnNode instruction : method.instructions) {
      if (kind.isInstance(instruction)) {
        found.add(kind.cast(instruction));
      }
    }
    return found;
  }

  public static List<MethodInsnNode> calls(MethodNode method) {
    return of(method, MethodInsnNode.class);
  }

  /** The jumps that test two references with {@code ==}. */
  public static List<JumpInsnNode> identityTests(MethodNode method) {
    return of(method, JumpInsnNode.class).stream()
        .filter(
            jump -> jump.getOpcode() == Opcodes.IF_ACMPEQ || jump.getOpcode() == Opcodes.IF_ACMPNE)
        .toList();
  }

  public static void replace(MethodNode method, AbstractInsnNode old, Code replacement) {
    method.instructions.insertBefore(old, replacement.instructions());
    method.instructions.remove(old);
  }

  /** The source line of an instruction, or 0. */
  public static int lineOf(AbstractInsnNode instruction) {
    for (AbstractInsnNode at = instruction; at != null; at = at.getPrevious()) {
      if (at instanceof LineNumberNode number) {
        return number.line;
      }
    }
    return 0;
  }

  /** The first local variable slot that the method does not use. */
  public static int freeSlot(MethodNode method) {
    int free = Type.getArgumentsAndReturnSizes(method.desc) >> 2;
    for (VarInsnNode variable : of(method, VarInsnNode.class)) {
      free = Math.max(free, variable.var + 2);
    }
    return free;
  }
}
