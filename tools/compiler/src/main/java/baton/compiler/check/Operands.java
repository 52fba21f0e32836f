package baton.compiler.check;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.LeanAnalyzer;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/** What is known of the references on one method's operand stack. */
final class Operands {
  /**
   * {@code type} is an internal name. {@code slot} is the parameter's variable if the value is
   * surely that parameter as it came in, and else -1. {@code exact} means that it was just made.
   */
  record Known(String type, int slot, boolean exact) {
    static final Known NOTHING = new Known(Hierarchy.OBJECT, -1, false);
  }

  private final Method method;
  private final Frame<BasicValue>[] frames;

  Operands(Method method, Hierarchy hierarchy) {
    this.method = method;
    try {
      frames =
          new LeanAnalyzer<>(new Tracker(hierarchy)).analyze(method.owner().name, method.node());
    } catch (AnalyzerException e) {
      throw new IllegalArgumentException(method + " is not valid bytecode", e);
    }
  }

  /** The operand that lies this far below the top before the instruction runs. */
  Known at(AbstractInsnNode instruction, int depth) {
    Frame<BasicValue> frame = frames[method.node().instructions.indexOf(instruction)];
    return frame != null && frame.getStack(frame.getStackSize() - 1 - depth) instanceof Typed typed
        ? typed.known
        : Known.NOTHING;
  }

  private static final class Typed extends BasicValue {
    private final Known known;

    Typed(String type, int slot, boolean exact) {
      super(Type.getObjectType(Hierarchy.OBJECT));
      this.known = new Known(type, slot, exact);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Typed that && known.equals(that.known);
    }

    @Override
    public int hashCode() {
      return known.hashCode();
    }
  }

  private static final class Tracker extends BasicInterpreter {
    private final Hierarchy hierarchy;

    Tracker(Hierarchy hierarchy) {
      super(ASM9);
      this.hierarchy = hierarchy;
    }

    @Override
    public BasicValue newValue(Type type) {
      BasicValue value = super.newValue(type);
      return value != null && value.isReference()
          ? new Typed(type.getInternalName(), -1, false)
          : value;
    }

    @Override
    public BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return newValue(type) instanceof Typed typed
          ? new Typed(typed.known.type(), local, false)
          : newValue(type);
    }

    @Override
    public BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
      BasicValue value = super.newOperation(instruction);
      return instruction.getOpcode() == NEW
          ? new Typed(((Typed) value).known.type(), -1, true)
          : value;
    }

    @Override
    public BasicValue binaryOperation(AbstractInsnNode instruction, BasicValue array, BasicValue at)
        throws AnalyzerException {
      if (instruction.getOpcode() != AALOAD) {
        return super.binaryOperation(instruction, array, at);
      }
      String type = array instanceof Typed typed ? typed.known.type() : "";
      return newValue(
          type.startsWith("[") ? Type.getType(type.substring(1)) : Type.getType(Object.class));
    }

    @Override
    public BasicValue naryOperation(AbstractInsnNode instruction, List<? extends BasicValue> values)
        throws AnalyzerException {
      BasicValue value = super.naryOperation(instruction, values);
      boolean isLambda =
          instruction.getOpcode() == INVOKEDYNAMIC && CallTarget.of(instruction) != null;
      return isLambda ? new Typed(((Typed) value).known.type(), -1, true) : value;
    }

    @Override
    public BasicValue merge(BasicValue first, BasicValue second) {
      if (first instanceof Typed one && second instanceof Typed other && !one.equals(other)) {
        String type = hierarchy.commonSuperclass(one.known.type(), other.known.type());
        return new Typed(type, -1, false);
      }
      return super.merge(first, second);
    }
  }
}
