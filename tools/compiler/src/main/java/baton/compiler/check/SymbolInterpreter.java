package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ASM9;

import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;
import org.objectweb.asm.tree.analysis.Value;

/** Runs one path of a method, and has one function make the result of every instruction. */
final class SymbolInterpreter<V extends Value> extends Interpreter<V> {
  interface Symbols<V> {
    /** The size is that of the result, in slots. */
    V resultOf(AbstractInsnNode instruction, List<V> operands, int size);
  }

  /** It works out the size of a result from the instruction alone. */
  private static final SourceInterpreter SIZES = new SourceInterpreter();

  private final Symbols<V> symbols;

  SymbolInterpreter(Symbols<V> symbols) {
    super(ASM9);
    this.symbols = symbols;
  }

  private V result(AbstractInsnNode instruction, List<V> operands, SourceValue sized) {
    return symbols.resultOf(instruction, operands, sized.getSize());
  }

  /** Only the second half of a long or a double is asked for. */
  @Override
  public V newValue(Type type) {
    return null;
  }

  @Override
  public V newOperation(AbstractInsnNode instruction) {
    return result(instruction, List.of(), SIZES.newOperation(instruction));
  }

  @Override
  public V copyOperation(AbstractInsnNode instruction, V value) {
    return value;
  }

  @Override
  public V unaryOperation(AbstractInsnNode instruction, V value) {
    return result(instruction, List.of(value), SIZES.unaryOperation(instruction, null));
  }

  @Override
  public V binaryOperation(AbstractInsnNode instruction, V first, V second) {
    return result(
        instruction, List.of(first, second), SIZES.binaryOperation(instruction, null, null));
  }

  @Override
  public V ternaryOperation(AbstractInsnNode instruction, V first, V second, V third) {
    return null;
  }

  @Override
  public V naryOperation(AbstractInsnNode instruction, List<? extends V> values) {
    return result(instruction, List.copyOf(values), SIZES.naryOperation(instruction, List.of()));
  }

  @Override
  public void returnOperation(AbstractInsnNode instruction, V value, V expected) {}

  @Override
  public V merge(V first, V second) {
    throw new UnsupportedOperationException("one path never merges with another");
  }
}
