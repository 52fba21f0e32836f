package baton.compiler.application;

import static org.objectweb.asm.Opcodes.*;

import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The end of the getter of a lazy value, such as Kotlin's {@code lazy} or Guava's {@code memoize}.
 * It stores the value, assigns constants that say so, and returns without a further call or test.
 *
 * @param writes all the class's writes to its own fields, once an object has been made
 * @param exit the return that follows them
 */
public record LazyFill(MethodNode getter, List<FieldInsnNode> writes, AbstractInsnNode exit) {
  /** Null if the class's code has another shape. */
  public static LazyFill of(ClassNode type) {
    List<MethodNode> writers =
        type.methods.stream()
            .filter(method -> !method.name.matches("<init>|readObject"))
            .filter(method -> !writesOf(type, method).isEmpty())
            .toList();
    if (writers.size() != 1 || !writers.getFirst().desc.startsWith("()L")) {
      return null;
    }
    List<FieldInsnNode> writes = writesOf(type, writers.getFirst());
    for (int i = 1; i < writes.size(); i++) {
      if (!(after(writes.get(i - 1)) instanceof VarInsnNode self && self.var == 0)
          || !isConstant(after(self))
          || after(after(self)) != writes.get(i)) {
        return null;
      }
    }
    AbstractInsnNode exit = skipMoves(writers.getFirst(), writes.getLast());
    return writes.getFirst().desc.startsWith("L") && exit.getOpcode() == ARETURN
        ? new LazyFill(writers.getFirst(), writes, exit)
        : null;
  }

  private static List<FieldInsnNode> writesOf(ClassNode type, MethodNode method) {
    return Arrays.stream(method.instructions.toArray())
        .filter(each -> each.getOpcode() == PUTFIELD)
        .map(FieldInsnNode.class::cast)
        .filter(write -> write.owner.equals(type.name))
        .toList();
  }

  private static boolean isConstant(AbstractInsnNode instruction) {
    return instruction.getOpcode() <= ICONST_5 || instruction.getOpcode() == GETSTATIC;
  }

  private static AbstractInsnNode skipMoves(MethodNode method, AbstractInsnNode write) {
    List<Integer> moves = List.of(ALOAD, ASTORE, DUP, POP, CHECKCAST, GETFIELD, MONITOREXIT, GOTO);
    AbstractInsnNode at = after(write);
    for (int left = method.instructions.size();
        left > 0 && moves.contains(at.getOpcode());
        left--) {
      at = after(at instanceof JumpInsnNode jump ? jump.label : at);
    }
    return at;
  }

  private static AbstractInsnNode after(AbstractInsnNode instruction) {
    AbstractInsnNode next = instruction.getNext();
    return next.getOpcode() > NOP ? next : after(next);
  }
}
