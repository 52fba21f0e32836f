package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Names;
import baton.compiler.emit.FrameClasses;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Puts a gate before each entity method. A gate is a generated method that calls the entity if it
 * is on this worker, and suspends if it is not. The code of {@code m} moves to {@code m$body}, and
 * the gate takes the old name. A reference has the class of the entity that it names, so the JVM's
 * own dispatch finds the right gate, whoever the caller is. Only calls on {@code this} bypass it.
 */
public final class Gates {
  private final Application application;
  private final Hierarchy hierarchy;
  private final FrameClasses frames;
  private final Set<MethodNode> gates = new HashSet<>();

  private Gates(Application application, FrameClasses frames) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.frames = frames;
  }

  /** Returns the gates of all methods and constructors, which do their own suspending. */
  public static Set<MethodNode> insert(Application application, FrameClasses frames) {
    Gates inserter = new Gates(application, frames);
    inserter.insertAll();
    return inserter.gates;
  }

  private void insertAll() {
    List<Method> methods = application.methods().stream().filter(this::isEntityMethod).toList();
    List<Method> constructors =
        application.methods().stream()
            .filter(method -> method.isConstructor() && isEntityClass(method.owner()))
            .toList();
    methods.forEach(this::bypassGatesOnThis);
    constructors.forEach(this::bypassGatesOnThis);
    methods.forEach(method -> StubEscapingThis.in(method, hierarchy));
    constructors.forEach(method -> StubEscapingThis.in(method, hierarchy));
    Set<String> called = new HashSet<>();
    for (Method method : application.methods()) {
      Instructions.calls(method.node()).forEach(call -> called.add(call.name + call.desc));
    }
    for (Method method : methods) {
      moveBehindGate(method, called.contains(method.node().name + method.node().desc));
    }
    for (Method maker : new LiftConstructors(application).lift(constructors)) {
      MethodNode gate =
          new MethodNode(maker.node().access, Names.NEW, maker.node().desc, null, null);
      maker.owner().methods.add(gate);
      new GateWriter(gate, maker, hierarchy, frames).writeForConstructor();
      gates.add(gate);
    }
  }

  private boolean isEntityClass(ClassNode type) {
    return application.contains(type.name) && hierarchy.isEntity(type.name);
  }

  private boolean isEntityMethod(Method method) {
    return isEntityClass(method.owner()) && !method.isStatic() && !method.isConstructor();
  }

  private void bypassGatesOnThis(Method method) {
    MethodFlow flow = new MethodFlow(method, hierarchy);
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (call.getOpcode() != INVOKESTATIC && flow.receiver(call).isThis()) {
        Method resolved = hierarchy.resolve(call);
        if (resolved != null && isEntityMethod(resolved)) {
          call.name += Names.BODY;
        }
      }
    }
  }

  private void moveBehindGate(Method method, boolean isCalledFromOutside) {
    MethodNode body = method.node();
    String[] exceptions = body.exceptions.toArray(String[]::new);
    MethodNode gate = new MethodNode(body.access, body.name, body.desc, body.signature, exceptions);
    gate.parameters = body.parameters;
    gate.visibleAnnotations = body.visibleAnnotations;
    body.name += Names.BODY;
    body.access |= ACC_SYNTHETIC;
    body.visibleAnnotations = null;
    if (method.is(ACC_PRIVATE) && !isCalledFromOutside) {
      return;
    }
    method.owner().methods.add(gate);
    if (!method.is(ACC_ABSTRACT)) {
      new GateWriter(gate, method, hierarchy, frames).writeForMethod();
      gates.add(gate);
    }
  }
}
