package baton.compiler.exceptions;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * An exception can be constructed so that it ignores suppressed exceptions, and its copy must do
 * the same. The JDK has no way to ask whether it was. So a class that uses that constructor gets a
 * field that records it.
 */
public final class MarkSuppressionDisabled {
  private static final String CONSTRUCTOR = "(Ljava/lang/String;Ljava/lang/Throwable;ZZ)V";
  private static final String FIELD = "$ignoresSuppressed";

  private MarkSuppressionDisabled() {}

  public static void note(Application application) {
    for (ClassNode type : application.hierarchy().subtypes("java/lang/Throwable")) {
      boolean noted = false;
      for (MethodNode method : type.methods) {
        noted |= !application.contains(type.superName) && note(type, method);
      }
      if (noted) {
        type.fields.add(new FieldNode(ACC_PRIVATE | ACC_SYNTHETIC, FIELD, "Z", null, null));
        Code getter = new Code().self().field(GETFIELD, type.name, FIELD, Type.BOOLEAN_TYPE);
        getter
            .op(IRETURN)
            .define(type, ACC_PUBLIC | ACC_SYNTHETIC, "batonIgnoresSuppressed", "()Z");
      }
    }
  }

  private static boolean note(ClassNode type, MethodNode method) {
    List<MethodInsnNode> calls =
        Instructions.calls(method).stream()
            .filter(call -> call.owner.equals(type.superName) && call.name.equals("<init>"))
            .filter(call -> call.desc.equals(CONSTRUCTOR))
            .toList();
    for (MethodInsnNode call : calls) {
      Code code = new Code().op(DUP2, POP, ICONST_1, IXOR).self().op(SWAP);
      code.field(PUTFIELD, type.name, FIELD, Type.BOOLEAN_TYPE);
      method.instructions.insertBefore(call, code.instructions());
    }
    return !calls.isEmpty();
  }
}
