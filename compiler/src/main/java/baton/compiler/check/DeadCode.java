package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.NEW;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.check.reach.Reach;
import java.util.Collection;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodNode;

/**
 * An application may hold a {@code main} method or a tool that no request reaches. Those may do
 * anything, so the later stages must not see them, and their classes must not be initialised.
 */
final class DeadCode {
  private static final String UNSUPPORTED = "baton/Unsupported";

  private DeadCode() {}

  static void disarm(Application application, Reach reach, Collection<Method> refused) {
    for (Method method : application.methods()) {
      if (method.isStaticInitialiser() && !reach.contains(method)) {
        method.owner().methods.remove(method.node());
      } else if (refused.contains(method)) {
        replaceWithAbort(method);
      }
    }
  }

  private static void replaceWithAbort(Method method) {
    MethodNode code = method.node();
    code.access &= ~(ACC_NATIVE | ACC_SYNCHRONIZED);
    code.instructions.clear();
    code.tryCatchBlocks.clear();
    code.localVariables = null;
    code.visibleLocalVariableAnnotations = null;
    code.invisibleLocalVariableAnnotations = null;
    code.visitTypeInsn(NEW, UNSUPPORTED);
    code.visitInsn(DUP);
    code.visitLdcInsn(method + " does what a request may not");
    code.visitMethodInsn(INVOKESPECIAL, UNSUPPORTED, "<init>", "(Ljava/lang/String;)V", false);
    code.visitInsn(ATHROW);
    code.visitMaxs(3, Type.getArgumentsAndReturnSizes(code.desc) >> 2);
  }
}
