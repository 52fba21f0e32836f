package baton.compiler.values;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFLE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.compiler.application.Method;
import baton.compiler.application.OriginInterpreter;
import baton.compiler.code.Instructions;
import java.util.Collections;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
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
          new Analyzer<>(new Sources()).analyzeAndComputeMaxs(method.owner().name, method.node());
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

  /** The sources of {@code this}. The method must have code, and not be static. */
  Set<AbstractInsnNode> self() {
    return frames[0].getLocal(0).insns;
  }

  /**
   * The first operand of a call, or of an access to a field or an array. Empty for anything else.
   */
  Set<AbstractInsnNode> receiverOf(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return instruction instanceof MethodInsnNode
            || opcode == GETFIELD
            || opcode == PUTFIELD
            || opcode == AALOAD
            || (opcode >= IASTORE && opcode <= SASTORE)
        ? of(instruction, 0)
        : Set.of();
  }

  /** Whether its receiver is that object, or is reached by the same fields and getters. */
  boolean isOn(AbstractInsnNode instruction, Set<AbstractInsnNode> object) {
    Set<AbstractInsnNode> receiver = receiverOf(instruction);
    if (receiver.equals(object) || receiver.size() != 1 || object.size() != 1) {
      return receiver.equals(object);
    }
    AbstractInsnNode one = receiver.iterator().next();
    AbstractInsnNode other = object.iterator().next();
    boolean areAlike =
        switch (one) {
          case FieldInsnNode read -> other instanceof FieldInsnNode o && read.name.equals(o.name);
          case MethodInsnNode call -> other instanceof MethodInsnNode o && call.name.equals(o.name);
          default -> one.getOpcode() == AALOAD && other.getOpcode() == AALOAD;
        };
    return areAlike && isOn(one, receiverOf(other));
  }

  boolean worksOnNewObject(AbstractInsnNode instruction) {
    return of(instruction, 0).stream().allMatch(source -> source.getOpcode() == NEW);
  }

  /** Whether it works on a new object that has not yet been passed or stored anywhere. */
  boolean worksOnUnseenObject(AbstractInsnNode instruction) {
    return worksOnNewObject(instruction) && !mayHandOnBefore(instruction, of(instruction, 0));
  }

  /**
   * Whether what those have made may be passed or stored by another instruction before this one
   * runs.
   */
  boolean mayHandOnBefore(AbstractInsnNode instruction, Set<AbstractInsnNode> made) {
    return Stream.of(method.node().instructions.toArray())
        .filter(other -> other != instruction && handsOn(other, made))
        .anyMatch(
            other ->
                CacheClearing.reaches(
                    other,
                    at -> at == instruction || !Catches.handlersOf(method, at).isEmpty(),
                    _ -> false));
  }

  private boolean handsOn(AbstractInsnNode instruction, Set<AbstractInsnNode> made) {
    int first =
        switch (instruction) {
          case MethodInsnNode call
              when call.owner.equals("java/lang/String") && call.desc.matches(".*\\)[VZIC]") ->
              -1;
          case MethodInsnNode call -> call.name.equals("<init>") ? 1 : 0;
          case InvokeDynamicInsnNode _ -> 0;
          default ->
              switch (instruction.getOpcode()) {
                case PUTFIELD, AASTORE -> 1;
                case PUTSTATIC -> 0;
                default -> -1;
              };
        };
    return first >= 0
        && IntStream.range(first, operandCount(instruction))
            .anyMatch(operand -> !Collections.disjoint(of(instruction, operand), made));
  }

  /**
   * Of a call, a return, a test, or an access to a variable, a field or an array. A lambda's are
   * what it captures.
   */
  static int operandCount(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return switch (instruction) {
      case MethodInsnNode call -> Instructions.operandCount(call);
      case InvokeDynamicInsnNode lambda -> Type.getArgumentCount(lambda.desc);
      default -> {
        boolean testsOne =
            (opcode >= IFEQ && opcode <= IFLE) || opcode == IFNULL || opcode == IFNONNULL;
        if (testsOne
            || opcode == ARETURN
            || opcode == ASTORE
            || opcode == GETFIELD
            || opcode == PUTSTATIC) {
          yield 1;
        }
        yield opcode >= IASTORE && opcode <= SASTORE ? 3 : 2;
      }
    };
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
