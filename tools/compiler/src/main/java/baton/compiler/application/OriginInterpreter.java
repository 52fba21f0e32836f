package baton.compiler.application;

import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Follows each value through copies and casts, to the instructions that made it. No instruction
 * makes a parameter, so a subclass says what stands for one.
 */
public abstract class OriginInterpreter extends SourceInterpreter {
  protected OriginInterpreter() {
    super(ASM9);
  }

  @Override
  public final SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    return value;
  }

  @Override
  public final SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
    return instruction.getOpcode() == CHECKCAST ? value : super.unaryOperation(instruction, value);
  }
}
