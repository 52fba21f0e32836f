package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.H_INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Names;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The method that an instruction calls, or that a lambda or method reference will call. */
public record CallTarget(int opcode, String owner, String name, String descriptor) {
  private static final Set<String> CALL_AT_ONCE =
      Set.of(
          "forEach",
          "forEachRemaining",
          "removeIf",
          "replaceAll",
          "sort",
          "setAll",
          "merge",
          "compute",
          "computeIfAbsent",
          "computeIfPresent");

  /** Null if the instruction is neither. */
  public static CallTarget of(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return new CallTarget(call.getOpcode(), call.owner, call.name, call.desc);
    }
    if (instruction instanceof InvokeDynamicInsnNode lambda
        && lambda.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
      Handle body = (Handle) lambda.bsmArgs[1];
      int opcode =
          switch (body.getTag()) {
            case H_INVOKESTATIC -> INVOKESTATIC;
            case H_INVOKEVIRTUAL -> INVOKEVIRTUAL;
            case H_INVOKEINTERFACE -> INVOKEINTERFACE;
            default -> INVOKESPECIAL;
          };
      return new CallTarget(opcode, body.getOwner(), body.getName(), body.getDesc());
    }
    return null;
  }

  public Method resolve(Hierarchy hierarchy) {
    return hierarchy.resolveMethod(owner, name, descriptor);
  }

  public List<Method> targets(Hierarchy hierarchy) {
    return hierarchy.targets(opcode, owner, name, descriptor);
  }

  /** Whether this is a JDK method that runs the lambdas it is given, and does not keep them. */
  public boolean runsLambdasAtOnce() {
    return owner.startsWith("java/util/stream/")
        || owner.startsWith("java/util/Optional")
        || (owner.startsWith("java/") && CALL_AT_ONCE.contains(name));
  }

  @Override
  public String toString() {
    return name.equals("<init>") ? "new " + Names.simple(owner) : Names.simple(owner) + "." + name;
  }
}
