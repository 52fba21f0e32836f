package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.ISTORE;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** One instruction that is being metered, and the scratch variables that hold its operands. */
final class MeteredInstruction {
  record Scratch(Type type, int slot) {
    VarInsnNode load() {
      return new VarInsnNode(type.getOpcode(ILOAD), slot);
    }

    VarInsnNode store() {
      return new VarInsnNode(type.getOpcode(ISTORE), slot);
    }
  }

  private final MethodNode code;
  private final AbstractInsnNode instruction;
  private int nextSlot;

  MeteredInstruction(MethodNode code, AbstractInsnNode instruction, int firstScratchSlot) {
    this.code = code;
    this.instruction = instruction;
    this.nextSlot = firstScratchSlot;
  }

  boolean isInHashCode() {
    return code.name.equals("hashCode") && code.desc.equals("()I");
  }

  Scratch scratch(Type type) {
    Scratch scratch = new Scratch(type, nextSlot);
    nextSlot += type.getSize();
    code.maxLocals = Math.max(code.maxLocals, nextSlot);
    return scratch;
  }

  /** Moves the topmost operands to scratch variables. {@link #reload} must follow. */
  List<Scratch> spill(List<Type> types) {
    List<Scratch> spilled = new ArrayList<>();
    types.forEach(type -> spilled.add(scratch(type)));
    spilled.reversed().forEach(scratch -> before(scratch.store()));
    return spilled;
  }

  void reload(List<Scratch> spilled) {
    spilled.forEach(scratch -> before(scratch.load()));
  }

  void before(AbstractInsnNode added) {
    code.instructions.insertBefore(instruction, added);
  }

  void before(InsnList added) {
    code.instructions.insertBefore(instruction, added);
  }

  void after(InsnList added) {
    code.instructions.insert(instruction, added);
  }
}
