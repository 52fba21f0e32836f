package baton.compiler.digests;

import baton.compiler.application.Method;
import baton.compiler.code.LeanAnalyzer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds what may have made each operand in one method, looking through its variables. It stops at a
 * cast, whose type may rule out a list.
 */
final class OperandRecorder extends SourceInterpreter {
  /** The source is an instruction outside the method's code, which stands for the argument. */
  record Parameter(AbstractInsnNode source, Type type) {}

  /** The receiver comes first. */
  final List<Parameter> parameters = new ArrayList<>();

  final Map<AbstractInsnNode, List<Set<?>>> byInstruction = new HashMap<>();

  OperandRecorder(Method method) {
    super(ASM9);
    try {
      new LeanAnalyzer<>(this).analyzeAndComputeMaxs(method.owner().name, method.node());
    } catch (AnalyzerException unverifiable) {
      throw new IllegalStateException(method + " cannot be analysed", unverifiable);
    }
  }

  @Override
  public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    parameters.add(new Parameter(new InsnNode(NOP), type));
    return new SourceValue(type.getSize(), parameters.getLast().source);
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode at, SourceValue value) {
    byInstruction.put(at, List.of(value.insns));
    return value;
  }

  @Override
  public SourceValue newOperation(AbstractInsnNode at) {
    byInstruction.put(at, List.of());
    return super.newOperation(at);
  }

  @Override
  public SourceValue unaryOperation(AbstractInsnNode at, SourceValue value) {
    byInstruction.put(at, List.of(value.insns));
    return super.unaryOperation(at, value);
  }

  @Override
  public SourceValue binaryOperation(AbstractInsnNode at, SourceValue left, SourceValue right) {
    byInstruction.put(at, List.of(left.insns, right.insns));
    return super.binaryOperation(at, left, right);
  }

  @Override
  public SourceValue ternaryOperation(
      AbstractInsnNode at, SourceValue array, SourceValue index, SourceValue element) {
    byInstruction.put(at, List.of(array.insns, index.insns, element.insns));
    return super.ternaryOperation(at, array, index, element);
  }

  @Override
  public SourceValue naryOperation(AbstractInsnNode at, List<? extends SourceValue> values) {
    byInstruction.put(at, values.stream().<Set<?>>map(value -> value.insns).toList());
    return super.naryOperation(at, values);
  }
}
