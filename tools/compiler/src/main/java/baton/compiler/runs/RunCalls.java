package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Writes calls of the methods that {@code CompiledRun} has for generated code. */
public record RunCalls(Hierarchy hierarchy) {
  public Code add(Code code, String name) {
    return code.invoke(INVOKEVIRTUAL, hierarchy.find(OptIns.RUN), name, descriptorOf(name));
  }

  public String descriptorOf(String name) {
    ClassNode run = hierarchy.find(OptIns.RUN);
    MethodNode method =
        run.methods.stream().filter(each -> each.name.equals(name)).findFirst().orElseThrow();
    return method.desc;
  }
}
