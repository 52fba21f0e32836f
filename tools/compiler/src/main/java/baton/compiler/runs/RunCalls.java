package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import baton.compiler.code.MethodFlow;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Writes calls of the methods that {@code CompiledRun} has for generated code. */
public record RunCalls(Hierarchy hierarchy) {
  public Code add(Code code, String name) {
    return code.invoke(INVOKEVIRTUAL, hierarchy.find(OptIns.RUN), name, descriptorOf(name));
  }

  /** Overrides one of them with that code. If the code does not return, the inherited one runs. */
  void override(ClassNode owner, String name, Code code) {
    String descriptor = descriptorOf(name);
    code.self().loadAll(Type.getArgumentTypes(descriptor), 1).invokeSuper(owner, name, descriptor);
    MethodNode method = code.op(ARETURN).define(owner, ACC_PROTECTED, name, descriptor);
    var _ =
        new MethodFlow(new Method(owner, method), hierarchy); // This counts its locals and stack.
  }

  public String descriptorOf(String name) {
    ClassNode run = hierarchy.find(OptIns.RUN);
    MethodNode method =
        run.methods.stream().filter(each -> each.name.equals(name)).findFirst().orElseThrow();
    return method.desc;
  }
}
