package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.abi.charges.Allocation;
import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;

/** A static method of {@code baton.abi.charges}. If it takes the meter, it takes it last. */
record Charge(Method method) {
  static final String PACKAGE = Allocation.class.getPackageName().replace('.', '/') + "/";

  /**
   * The most operand stack that a charge needs: three longs and the meter, on top of a call's
   * result.
   */
  static final int MOST_STACK_SLOTS = 9;

  static final Charge FLOW_TURN = named("ControlFlow.turn", 1);
  static final Charge FLOW_LEAVE_LOOP = named("ControlFlow.leaveLoop", 1);
  static final Charge FLOW_ENTER_METHOD = named("ControlFlow.enterMethod", 0);
  static final Charge FLOW_CAUGHT = named("ControlFlow.caught", 1);

  /** Finds {@code Class.method}, so that a wrong name fails here and not in compiled code. */
  static Charge named(String name, int operandCount) {
    String[] parts = name.split("\\.");
    try {
      return Arrays.stream(Class.forName(PACKAGE.replace('/', '.') + parts[0]).getMethods())
          .filter(method -> method.getName().equals(parts[1]))
          .map(Charge::new)
          .filter(charge -> charge.operandTypes().size() == operandCount)
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("no charge " + name + "/" + operandCount));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("no charge " + name, e);
    }
  }

  List<Type> operandTypes() {
    return Arrays.stream(method.getParameterTypes())
        .filter(type -> type != Meter.class)
        .map(Type::getType)
        .toList();
  }

  /** The code that follows the operands. */
  InsnList call() {
    InsnList code = new InsnList();
    if (operandTypes().size() < method.getParameterCount()) {
      String context = Type.getInternalName(Context.class);
      code.add(new MethodInsnNode(INVOKESTATIC, context, "current", "()L" + context + ";"));
      code.add(new FieldInsnNode(GETFIELD, context, "meter", Type.getDescriptor(Meter.class)));
    }
    String owner = Type.getInternalName(method.getDeclaringClass());
    code.add(
        new MethodInsnNode(
            INVOKESTATIC, owner, method.getName(), Type.getMethodDescriptor(method)));
    return code;
  }
}
