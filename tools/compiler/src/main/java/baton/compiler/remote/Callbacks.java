package baton.compiler.remote;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Handles methods that have remote calls, and that the JDK may call, such as a comparator. The
 * JDK's frames cannot be split, so such a method must not suspend. Each such method {@code m} is
 * renamed {@code m$split}, and its place is taken by a wrapper that waits on a fiber. The
 * application's own calls of {@code m} bypass the wrapper, and are split as usual.
 */
public final class Callbacks {
  /** A dispatcher leaves any further classes to another, so that none outgrows the JVM's limits. */
  private static final int CLASSES_PER_DISPATCHER = 100;

  private final Application application;
  private final Hierarchy hierarchy;
  private final RemoteCalls remote;
  private final Set<Method> callbacks = new LinkedHashSet<>();
  private final Map<String, Method> dispatchers = new HashMap<>();
  private final List<ClassNode> dispatchClasses = new ArrayList<>();

  private Callbacks(Application application, RemoteCalls remote) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.remote = remote;
  }

  /** Returns the wrappers. */
  public static Set<MethodNode> wrap(Application application, RemoteCalls remote) {
    return new Callbacks(application, remote).wrapAll();
  }

  private Set<MethodNode> wrapAll() {
    application.methods().stream()
        .filter(method -> remote.maySuspend(method) && hierarchy.isCallback(method))
        .forEach(callbacks::add);
    List<MethodInsnNode> superCalls = new ArrayList<>();
    for (Method method : application.methods()) {
      for (MethodInsnNode call : remote.in(method)) {
        if (remote.graph().targets(call).stream().noneMatch(callbacks::contains)) {
          continue;
        }
        if (call.getOpcode() == INVOKESPECIAL) {
          superCalls.add(call);
        } else {
          goThroughDispatcher(method.node(), call);
        }
      }
    }
    superCalls.forEach(call -> call.name += Names.SPLIT);
    Set<MethodNode> wrappers = new HashSet<>();
    callbacks.forEach(callback -> wrappers.add(defineWrapper(callback)));
    dispatchClasses.forEach(application::add);
    return wrappers;
  }

  private void goThroughDispatcher(MethodNode caller, MethodInsnNode call) {
    Method resolved = hierarchy.resolve(call);
    if (resolved.is(ACC_PUBLIC)) {
      Method dispatcher =
          dispatchers.computeIfAbsent(
              call.owner + "." + call.name + call.desc, _ -> defineDispatchers(call, resolved));
      caller.instructions.set(call, callOf(dispatcher));
    }
  }

  private static MethodInsnNode callOf(Method dispatcher) {
    MethodNode node = dispatcher.node();
    return new MethodInsnNode(INVOKESTATIC, dispatcher.owner().name, node.name, node.desc);
  }

  /** Calls {@code m$split} if the receiver's class has a wrapper for {@code m}, else {@code m}. */
  private Method defineDispatchers(MethodInsnNode call, Method resolved) {
    List<ClassNode> left =
        hierarchy.concreteSubtypes(call.owner).stream()
            .filter(receiver -> callbacks.contains(hierarchy.select(receiver.name, resolved)))
            .toList();
    AbstractInsnNode otherwise = call.clone(Map.of());
    int first = 0;
    for (; left.size() - first > CLASSES_PER_DISPATCHER; first += CLASSES_PER_DISPATCHER) {
      List<ClassNode> some = left.subList(first, first + CLASSES_PER_DISPATCHER);
      otherwise = callOf(defineDispatcher(call, some, otherwise));
    }
    return defineDispatcher(call, left.subList(first, left.size()), otherwise);
  }

  private Method defineDispatcher(
      MethodInsnNode call, List<ClassNode> receivers, AbstractInsnNode otherwise) {
    Type[] parameters = Type.getArgumentTypes(call.desc);
    Type result = Type.getReturnType(call.desc);
    Code code = new Code();
    for (ClassNode receiver : receivers) {
      LabelNode otherClass = new LabelNode();
      code.self().call(Object.class, "getClass").constant(Types.of(receiver));
      code.jump(IF_ACMPNE, otherClass).self().cast(Types.of(receiver)).loadAll(parameters, 1);
      code.invoke(INVOKEVIRTUAL, receiver, call.name + Names.SPLIT, call.desc);
      code.returnValue(result).add(otherClass);
    }
    code.self().loadAll(parameters, 1).add(otherwise).returnValue(result);
    String descriptor =
        Type.getMethodDescriptor(result, Types.prepend(Type.getObjectType(call.owner), parameters));
    String name = Names.PACKAGE + "Dispatch" + dispatchClasses.size();
    ClassNode owner = Types.newClass(name, Hierarchy.OBJECT, List.of());
    dispatchClasses.add(owner);
    return new Method(
        owner, code.define(owner, ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC, call.name, descriptor));
  }

  private static MethodNode defineWrapper(Method callback) {
    MethodNode inner = callback.node();
    Code code = new Code().self().loadAll(Type.getArgumentTypes(inner.desc), 1);
    code.invoke(INVOKESPECIAL, callback.owner(), inner.name + Names.SPLIT, inner.desc);
    code.returnValue(Type.getReturnType(inner.desc));
    MethodNode wrapper = code.define(callback.owner(), inner.access, inner.name, inner.desc);
    wrapper.signature = inner.signature;
    wrapper.parameters = inner.parameters;
    wrapper.visibleAnnotations = inner.visibleAnnotations;
    inner.name += Names.SPLIT;
    inner.access |= ACC_SYNTHETIC;
    inner.visibleAnnotations = null;
    return wrapper;
  }
}
