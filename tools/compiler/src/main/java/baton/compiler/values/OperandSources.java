package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ALOAD;

import baton.compiler.application.Method;
import baton.compiler.application.OriginInterpreter;
import baton.compiler.code.Instructions;
import baton.compiler.code.LeanAnalyzer;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Follows the values of one method through copies and casts, to the instructions that made them. A
 * parameter's source is a load, which is in no code, of its number. The receiver is number 0. A
 * caught exception's source is the label of its handler.
 */
final class OperandSources {
  private final Method method;
  private final Frame<SourceValue>[] frames;

  OperandSources(Method method) {
    this.method = method;
    try {
      // A method that the compiler added, such as a field's accessor, has no sizes yet.
      frames =
          new LeanAnalyzer<>(new Sources())
              .analyzeAndComputeMaxs(method.owner().name, method.node());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
  }

  /** Empty if the instruction is never reached, or has no such operand. */
  Set<AbstractInsnNode> of(AbstractInsnNode instruction, int operand) {
    Frame<SourceValue> frame = frames[method.node().instructions.indexOf(instruction)];
    int depth = operandCount(instruction) - operand;
    return frame == null || depth < 1 || operand < 0
        ? Set.of()
        : frame.getStack(frame.getStackSize() - depth).insns;
  }

  /** Of a call, or of an instruction that takes one value. */
  private static int operandCount(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call ? Instructions.operandCount(call) : 1;
  }

  private static final class Sources extends OriginInterpreter {
    private int parameterCount;

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), new VarInsnNode(ALOAD, parameterCount++));
    }

    @Override
    public SourceValue newExceptionValue(
        TryCatchBlockNode block, Frame<SourceValue> handlerFrame, Type exceptionType) {
      return new SourceValue(1, block.handler);
    }
  }
}
