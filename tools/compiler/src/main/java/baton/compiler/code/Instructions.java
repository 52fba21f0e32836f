package baton.compiler.code;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Small ways to read and change a method's instructions. */
public final class Instructions {
  /** What the opcodes from {@code ICONST_M1} on push. */
  private static final List<Object> SMALL =
      List.of(-1, 0, 1, 2, 3, 4, 5, 0L, 1L, 0f, 1f, 2f, 0d, 1d);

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

  /** The constant that the instruction pushes, unless that is null. */
  public static Optional<Object> literalOf(AbstractInsnNode instruction) {
    int small = instruction.getOpcode() - Opcodes.ICONST_M1;
    return Optional.ofNullable(
        switch (instruction) {
          case LdcInsnNode constant -> constant.cst;
          case IntInsnNode number when number.getOpcode() != Opcodes.NEWARRAY -> number.operand;
          default -> small >= 0 && small < SMALL.size() ? SMALL.get(small) : null;
        });
  }

  public static boolean isReturn(AbstractInsnNode instruction) {
    return instruction.getOpcode() >= Opcodes.IRETURN && instruction.getOpcode() <= Opcodes.RETURN;
  }

  /** Whether control may go on to the next instruction. */
  public static boolean fallsThrough(AbstractInsnNode instruction) {
    return switch (instruction.getOpcode()) {
      case Opcodes.GOTO, Opcodes.ATHROW, Opcodes.TABLESWITCH, Opcodes.LOOKUPSWITCH -> false;
      default -> !isReturn(instruction);
    };
  }

  /** Where a jump or a switch may go. Empty for any other instruction. */
  public static List<LabelNode> jumpTargets(AbstractInsnNode instruction) {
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

  /** The call's arguments, and its receiver if it has one. */
  public static int operandCount(MethodInsnNode call) {
    return Type.getArgumentCount(call.desc) + (call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1);
  }

  /** A new label for each of the method's, as copying its instructions needs. */
  public static Map<LabelNode, LabelNode> newLabels(MethodNode method) {
    Map<LabelNode, LabelNode> labels = new IdentityHashMap<>();
    of(method, LabelNode.class).forEach(label -> labels.put(label, new LabelNode()));
    return labels;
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
