package baton.compiler.exceptions;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.IFEQ;

import baton.abi.run.Execution;
import baton.compiler.application.Application;
import baton.compiler.code.Code;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;

/** Makes the application's exceptions skip their stack traces, unless the program is tracing. */
public final class OmitStackTraces {
  private static final String NAME = "fillInStackTrace";
  private static final String DESCRIPTOR = "()Ljava/lang/Throwable;";

  private OmitStackTraces() {}

  public static void run(Application application) {
    for (ClassNode type : application.hierarchy().subtypes("java/lang/Throwable")) {
      if (!application.contains(type.superName)
          && type.methods.stream().noneMatch(method -> method.name.equals(NAME))) {
        LabelNode skip = new LabelNode();
        Code code = new Code().call(Execution.class, "wantsStackTraces").jump(IFEQ, skip);
        code.self().invokeSuper(type, NAME, DESCRIPTOR);
        code.op(ARETURN).add(skip).self().op(ARETURN);
        code.define(type, ACC_PUBLIC | ACC_SYNTHETIC, NAME, DESCRIPTOR);
      }
    }
  }
}
