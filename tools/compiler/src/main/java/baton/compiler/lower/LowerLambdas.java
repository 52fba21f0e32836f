package baton.compiler.lower;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.H_INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.NamedLambda;
import baton.compiler.code.Types;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Gives each lambda and method reference a class of its own, so that later stages see plain virtual
 * calls, and so that a lambda can be encoded like any other object.
 */
public final class LowerLambdas {
  private LowerLambdas() {}

  public static void run(Application application) {
    application.classes().forEach(host -> lowerIn(host, application));
  }

  /** The names of the classes of that method's lambdas are this and a number. */
  public static String prefixOfLambdasIn(Method method) {
    return NamedLambda.prefixIn(method.owner().name, method.node().name);
  }

  private static void lowerIn(ClassNode host, Application application) {
    host.methods.removeIf(method -> method.name.equals("$deserializeLambda$"));
    int siteCount = 0;
    // Stored lambdas are known by name, so a change to one method must not rename another's.
    Map<String, Integer> countsByMethod = new HashMap<>();
    Set<String> taken = new HashSet<>();
    host.methods.forEach(
        method ->
            Instructions.of(method, NamedLambda.class).forEach(site -> taken.add(site.className)));
    for (MethodNode method : List.copyOf(host.methods)) {
      for (InvokeDynamicInsnNode site : Instructions.of(method, InvokeDynamicInsnNode.class)) {
        if (site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
          MethodNode target = staticTarget(new Method(host, method), site, siteCount++);
          String prefix = prefixOfLambdasIn(new Method(host, method));
          String name =
              site instanceof NamedLambda named
                  ? named.className
                  : Stream.generate(() -> prefix + countsByMethod.merge(prefix, 1, Integer::sum))
                      .filter(taken::add)
                      .findFirst()
                      .orElseThrow();
          LambdaClass lambda = new LambdaClass(host, name, site, target);
          if (!application.contains(name)) {
            application.add(lambda.node());
          }
          Instructions.replace(method, site, lambda.callToMake());
        }
      }
    }
  }

  /** A public static method of the host that does what the handle does, with the host's access. */
  private static MethodNode staticTarget(Method user, InvokeDynamicInsnNode site, int number) {
    ClassNode host = user.owner();
    Handle handle = (Handle) site.bsmArgs[1];
    if (handle.getTag() == H_INVOKESTATIC && handle.getOwner().equals(host.name)) {
      for (MethodNode body : host.methods) {
        if ((body.access & ACC_SYNTHETIC) != 0
            && body.name.equals(handle.getName())
            && body.desc.equals(handle.getDesc())) {
          body.access = body.access & ~ACC_PRIVATE | ACC_PUBLIC;
          return body;
        }
      }
    }
    String name = "lambda$" + NamedLambda.enclosingName(user.node().name) + "$ref" + number;
    return forwarder(host, name, handle, Instructions.lineOf(site));
  }

  private static MethodNode forwarder(ClassNode host, String name, Handle handle, int line) {
    Type owner = Type.getObjectType(handle.getOwner());
    Type[] parameters = Type.getArgumentTypes(handle.getDesc());
    Type result = Type.getReturnType(handle.getDesc());
    Code code = new Code().line(line);
    int opcode = INVOKESPECIAL;
    switch (handle.getTag()) {
      case H_INVOKESTATIC -> opcode = INVOKESTATIC;
      case H_INVOKESPECIAL -> parameters = Types.prepend(Types.of(host), parameters);
      case H_NEWINVOKESPECIAL -> {
        code.allocate(handle.getOwner());
        result = owner;
      }
      default -> {
        opcode = handle.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
        parameters = Types.prepend(owner, parameters);
      }
    }
    MethodInsnNode call =
        new MethodInsnNode(
            opcode, handle.getOwner(), handle.getName(), handle.getDesc(), handle.isInterface());
    code.loadAll(parameters, 0).add(call).returnValue(result);
    int access = ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC;
    return code.define(host, access, name, Type.getMethodDescriptor(result, parameters));
  }
}
