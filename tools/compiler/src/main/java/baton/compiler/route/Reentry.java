package baton.compiler.route;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.remote.RemoteCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the entity classes that some code may call. An entity's call to itself shares its
 * arguments, and does not copy them. So a frame that may still call its own entity's class cannot
 * travel.
 *
 * <p>A set of classes is a mask with the bit of each type number modulo 64. Two classes may share a
 * bit, which can only make a frame park needlessly.
 */
final class Reentry {
  private final Hierarchy hierarchy;
  private final RemoteCalls remote;
  private final Map<MethodNode, Long> masks = new HashMap<>();
  private long callbackMask;

  Reentry(Application application, RemoteCalls remote) {
    this.hierarchy = application.hierarchy();
    this.remote = remote;
    List<Method> others = new ArrayList<>();
    for (Method method : application.methods()) {
      if (!remote.isGate(method)) {
        others.add(method);
      } else if (!method.isStatic()) {
        masks.put(method.node(), maskOf(method.owner()));
      }
    }
    boolean changed = true;
    while (changed) {
      changed = false;
      for (Method method : others) {
        changed |= update(method);
      }
    }
  }

  private boolean update(Method method) {
    long old = masks.getOrDefault(method.node(), 0L);
    long mask = old;
    for (AbstractInsnNode instruction : Instructions.of(method.node(), AbstractInsnNode.class)) {
      mask |= maskOf(instruction);
    }
    if (mask != old && hierarchy.isCallback(method)) {
      callbackMask |= mask;
    }
    masks.put(method.node(), mask);
    return mask != old;
  }

  long maskOf(AbstractInsnNode instruction) {
    long mask = callbackMask != 0 && remote.graph().mayCallBack(instruction) ? callbackMask : 0;
    if (instruction instanceof MethodInsnNode call) {
      for (Method target : remote.graph().targets(call)) {
        mask |= masks.getOrDefault(target.node(), 0L);
      }
    }
    return mask;
  }

  /** The entity classes whose instances are instances of this class. */
  long maskOf(ClassNode type) {
    long mask = 0;
    List<ClassNode> entities = hierarchy.entityClasses();
    for (int number = 0; number < entities.size(); number++) {
      mask |= hierarchy.isSubtype(entities.get(number).name, type.name) ? 1L << number : 0;
    }
    return mask;
  }
}
