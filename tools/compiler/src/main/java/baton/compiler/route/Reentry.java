package baton.compiler.route;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import baton.compiler.remote.RemoteCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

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
  private final Map<Method, Long> masks = new HashMap<>();
  private final Map<CallTarget, Long> masksOfCallees = new HashMap<>();
  private final SequencedSet<Method> grown = new LinkedHashSet<>();
  private long callbackMask;

  Reentry(Application application, RemoteCalls remote) {
    this.hierarchy = application.hierarchy();
    this.remote = remote;
    List<Method> callingBack = new ArrayList<>();
    for (Method method : application.methods()) {
      if (remote.isGate(method)) {
        widen(method, method.isStatic() ? 0 : maskOf(method.owner()));
      } else if (Instructions.of(method.node(), AbstractInsnNode.class).stream()
          .anyMatch(remote.graph()::mayCallBack)) {
        callingBack.add(method);
      }
    }
    while (!grown.isEmpty()) {
      Method method = grown.removeFirst();
      long mask = masks.get(method);
      if ((mask & ~callbackMask) != 0 && !remote.isGate(method) && hierarchy.isCallback(method)) {
        callbackMask |= mask;
        callingBack.forEach(caller -> widen(caller, mask));
      }
      for (CallTarget callee : remote.callers().calleesThatRun(method)) {
        if (add(masksOfCallees, callee, mask)) {
          remote.callers().of(callee).stream()
              .filter(site -> !remote.isGate(site.caller()))
              .forEach(site -> widen(site.caller(), mask));
        }
      }
    }
  }

  private void widen(Method method, long mask) {
    if (add(masks, method, mask)) {
      grown.add(method);
    }
  }

  /** Returns whether any of the bits is new. */
  private static <K> boolean add(Map<K, Long> masks, K key, long bits) {
    long old = masks.getOrDefault(key, 0L);
    masks.put(key, old | bits);
    return (bits & ~old) != 0;
  }

  long maskOf(AbstractInsnNode instruction) {
    long mask = callbackMask != 0 && remote.graph().mayCallBack(instruction) ? callbackMask : 0;
    return instruction instanceof MethodInsnNode call
        ? mask | masksOfCallees.getOrDefault(CallTarget.of(call), 0L)
        : mask;
  }

  /** The entity classes whose instances are instances of this class. */
  long maskOf(ClassNode type) {
    long mask = 0;
    for (ClassNode entity : hierarchy.concreteSubtypes(type.name)) {
      mask |= 1L << hierarchy.entityNumber(entity);
    }
    return mask;
  }
}
