package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.CHECKCAST;

import baton.compiler.code.Code;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Value;

/**
 * How to make a value again after a wait, from constants, the run and its named variables. Only
 * those variables are stored, since a migration could not tell what a value without a name is for.
 *
 * @param code pushes the value, and is empty if there is no way to
 */
record Recipe(int size, List<AbstractInsnNode> code) implements Value {
  static Recipe none(int size) {
    return new Recipe(size, List.of());
  }

  @Override
  public int getSize() {
    return size;
  }

  boolean exists() {
    return !code.isEmpty();
  }

  boolean isThis() {
    return exists()
        && code.stream().skip(1).allMatch(instruction -> instruction.getOpcode() == CHECKCAST)
        && code.getFirst() instanceof VarInsnNode load
        && load.getOpcode() == ALOAD
        && load.var == 0;
  }

  /** Null unless it is a constant string. */
  String literal() {
    return code.size() == 1
            && code.getFirst() instanceof LdcInsnNode constant
            && constant.cst instanceof String text
        ? text
        : null;
  }

  /** The slots of the variables that it reads. */
  IntStream slots() {
    return code.stream()
        .filter(VarInsnNode.class::isInstance)
        .mapToInt(load -> ((VarInsnNode) load).var);
  }

  /** The recipe for what that instruction makes of this value. */
  Recipe then(AbstractInsnNode instruction, int resultSize) {
    return exists()
        ? new Recipe(resultSize, Stream.concat(code.stream(), Stream.of(instruction)).toList())
        : none(resultSize);
  }

  /** The instructions are the method's own, so the copies follow any renumbering of its slots. */
  Code push(Code to) {
    code.forEach(instruction -> to.add(instruction.clone(Map.of())));
    return to;
  }
}
