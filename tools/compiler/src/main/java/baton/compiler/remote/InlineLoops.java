package baton.compiler.remote;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.abi.LoweredLambda;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Where a lambda with remote calls is handed straight to a JDK method such as {@code forEach},
 * calls the version of that method in {@link Loops} instead. That can be split like the
 * application's own code, so the call needs no fiber.
 */
public final class InlineLoops {
  private final Application application;
  private final RemoteCalls remote;
  private final ClassNode loops =
      Types.newClass(Names.PACKAGE + "Loops", Hierarchy.OBJECT, List.of());
  private final List<MethodNode> versions = readVersions();

  private InlineLoops(Application application, RemoteCalls remote) {
    this.application = application;
    this.remote = remote;
  }

  public static void run(Application application, RemoteCalls remote) {
    InlineLoops inliner = new InlineLoops(application, remote);
    application.methods().forEach(inliner::inlineIn);
    if (!inliner.loops.methods.isEmpty()) {
      application.add(inliner.loops);
    }
  }

  private void inlineIn(Method method) {
    MethodFlow flow = null;
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      MethodNode version = versions.stream().filter(v -> standsFor(v, call)).findAny().orElse(null);
      if (version == null) {
        continue;
      }
      flow = flow != null ? flow : new MethodFlow(method, application.hierarchy());
      if (passesRemoteLambda(call, flow)) {
        if (!loops.methods.contains(version)) {
          loops.methods.add(version);
        }
        Code inlined = new Code().invoke(INVOKESTATIC, loops, version.name, version.desc);
        Instructions.replace(method.node(), call, inlined);
      }
    }
  }

  private boolean standsFor(MethodNode version, MethodInsnNode call) {
    if (!version.name.equals(call.name)
        || call.getOpcode() == INVOKESPECIAL
        || call.getOpcode() == INVOKESTATIC) {
      return false;
    }
    Type receiver = Type.getArgumentTypes(version.desc)[0];
    Type[] parameters = Types.prepend(receiver, Type.getArgumentTypes(call.desc));
    return version.desc.equals(Type.getMethodDescriptor(Type.getReturnType(call.desc), parameters))
        && application.hierarchy().isSubtype(call.owner, receiver.getInternalName());
  }

  private boolean passesRemoteLambda(MethodInsnNode call, MethodFlow flow) {
    for (int depth = 0; depth < Type.getArgumentCount(call.desc); depth++) {
      ClassNode type = application.find(flow.operand(call, depth).type().getInternalName());
      if (type != null
          && type.interfaces.contains(Type.getInternalName(LoweredLambda.class))
          && type.methods.stream().anyMatch(node -> remote.maySuspend(new Method(type, node)))) {
        return true;
      }
    }
    return false;
  }

  private static List<MethodNode> readVersions() {
    ClassNode template = new ClassNode();
    try (InputStream classFile = Loops.class.getResourceAsStream("Loops.class")) {
      new ClassReader(classFile).accept(template, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    template.methods.forEach(method -> method.access |= ACC_SYNTHETIC);
    return template.methods.stream().filter(method -> (method.access & ACC_STATIC) != 0).toList();
  }
}
