package baton.compiler.code;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.NEW;

import baton.compiler.application.Hierarchy;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Interpreter;

/** Gives each instruction's result as a {@link Slot}, without loading any class. */
final class SlotInterpreter extends Interpreter<Slot> {
  /** ASM knows the type of every result, but by default forgets the classes. */
  private static final BasicInterpreter RESULT_TYPES =
      new BasicInterpreter(ASM9) {
        @Override
        public BasicValue newValue(Type type) {
          boolean isClass = type != null && Types.isReference(type);
          return isClass ? new BasicValue(type) : super.newValue(type);
        }
      };

  private final Hierarchy hierarchy;

  SlotInterpreter(Hierarchy hierarchy) {
    super(ASM9);
    this.hierarchy = hierarchy;
  }

  @Override
  public Slot newValue(Type type) {
    return slot(RESULT_TYPES.newValue(type));
  }

  @Override
  public Slot newParameterValue(boolean isInstanceMethod, int local, Type type) {
    return isInstanceMethod && local == 0 ? new Slot(type, true, null) : newValue(type);
  }

  @Override
  public Slot newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    Type type = RESULT_TYPES.newOperation(instruction).getType();
    return new Slot(type, false, instruction.getOpcode() == NEW ? instruction : null);
  }

  @Override
  public Slot copyOperation(AbstractInsnNode instruction, Slot value) {
    return value;
  }

  @Override
  public Slot unaryOperation(AbstractInsnNode instruction, Slot value) throws AnalyzerException {
    Slot result = slot(RESULT_TYPES.unaryOperation(instruction, null));
    boolean staysThis = instruction.getOpcode() == CHECKCAST && value.isThis();
    return staysThis ? new Slot(result.type(), true, null) : result;
  }

  @Override
  public Slot binaryOperation(AbstractInsnNode instruction, Slot first, Slot second)
      throws AnalyzerException {
    if (instruction.getOpcode() != AALOAD) {
      return slot(RESULT_TYPES.binaryOperation(instruction, null, null));
    }
    boolean isArray = first.type() != null && first.type().getSort() == Type.ARRAY;
    return Slot.of(isArray ? Type.getType(first.type().getDescriptor().substring(1)) : Slot.NULL);
  }

  @Override
  public Slot ternaryOperation(AbstractInsnNode instruction, Slot array, Slot index, Slot value) {
    return null;
  }

  @Override
  public Slot naryOperation(AbstractInsnNode instruction, List<? extends Slot> values)
      throws AnalyzerException {
    return slot(RESULT_TYPES.naryOperation(instruction, List.of()));
  }

  @Override
  public void returnOperation(AbstractInsnNode instruction, Slot value, Slot expected) {}

  @Override
  public Slot merge(Slot first, Slot second) {
    if (first.equals(second)) {
      return first;
    } else if (!holdsObject(first) || !holdsObject(second)) {
      return Slot.of(null);
    } else if (first.isNull() || second.isNull()) {
      return Slot.of(first.isNull() ? second.type() : first.type());
    }
    String common =
        hierarchy.commonSuperclass(first.type().getInternalName(), second.type().getInternalName());
    return new Slot(Type.getObjectType(common), first.isThis() && second.isThis(), null);
  }

  private static boolean holdsObject(Slot slot) {
    return slot.type() != null && Types.isReference(slot.type()) && slot.allocation() == null;
  }

  private static Slot slot(BasicValue value) {
    return value == null ? null : Slot.of(value.getType());
  }
}
