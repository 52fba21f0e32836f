package baton.compiler.orders;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * An escape analysis: whether a sorted collection, or a view or a copy that has its order, may end
 * up in stored state.
 */
final class Escapes {
  private final Application application;
  private final Hierarchy hierarchy;

  Escapes(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  /** Whether any code may keep what it reads from the field. */
  boolean from(Field field) {
    for (Method method : application.methods()) {
      for (FieldInsnNode read : Instructions.of(method.node(), FieldInsnNode.class)) {
        if ((read.getOpcode() == GETFIELD || read.getOpcode() == GETSTATIC)
            && field.equals(hierarchy.resolve(read))
            && from(method, read)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * False if the method only calls what the instruction gives, has the JDK read it, or hands it to
   * a client.
   */
  boolean from(Method method, AbstractInsnNode origin) {
    ReachingDefinitions origins = new ReachingDefinitions(method, true);
    Set<AbstractInsnNode> ordered = withViews(origin, method, origins);
    for (AbstractInsnNode each : method.node().instructions) {
      int keptCount = keptOperandCount(method, each);
      for (int depth = 0; depth < keptCount; depth++) {
        if (!Collections.disjoint(origins.ofOperand(each, depth), ordered)) {
          return true;
        }
      }
    }
    return false;
  }

  private Set<AbstractInsnNode> withViews(
      AbstractInsnNode origin, Method method, ReachingDefinitions origins) {
    List<MethodInsnNode> views =
        Instructions.calls(method.node()).stream().filter(this::givesView).toList();
    Set<AbstractInsnNode> ordered = new HashSet<>(Set.of(origin));
    boolean grew = true;
    while (grew) {
      grew = false;
      for (MethodInsnNode view : views) {
        Set<AbstractInsnNode> receivers = origins.ofOperand(view, Type.getArgumentCount(view.desc));
        grew |= !Collections.disjoint(receivers, ordered) && ordered.add(view);
      }
    }
    return ordered;
  }

  private boolean givesView(MethodInsnNode call) {
    return call.getOpcode() != INVOKESTATIC
        && (call.name.equals("clone")
            || isCollection(Type.getReturnType(call.desc).getInternalName()));
  }

  /** How many operands, from the top, the instruction may keep. */
  private int keptOperandCount(Method method, AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return onlyReads(call) ? 0 : Type.getArgumentCount(call.desc);
    }
    return switch (instruction.getOpcode()) {
      case ARETURN -> isOnlyForClients(method) ? 0 : 1;
      case PUTFIELD, PUTSTATIC, AASTORE -> 1;
      default -> 0;
    };
  }

  private boolean isOnlyForClients(Method method) {
    return method.isWorkflow()
        && application.methods().stream()
            .flatMap(caller -> Instructions.calls(caller.node()).stream())
            .filter(call -> call.name.equals(method.node().name))
            .noneMatch(call -> hierarchy.targets(call).contains(method));
  }

  /** A sorted collection that is made from another takes its comparator too. */
  private boolean onlyReads(MethodInsnNode call) {
    return call.owner.startsWith("java/")
        && (call.name.equals("<init>")
            ? isCollection(call.owner) && !SortOrders.SORTED.contains(call.owner)
            : call.name.matches("copyOf|valueOf|join|(add|put|remove|retain|contains)All"));
  }

  private boolean isCollection(String type) {
    return hierarchy.isSubtype(type, "java/util/Collection")
        || hierarchy.isSubtype(type, "java/util/Map");
  }
}
