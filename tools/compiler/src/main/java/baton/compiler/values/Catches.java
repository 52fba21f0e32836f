package baton.compiler.values;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.NEW;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Says what a call plainly may throw, and whether a request may go on after a method has thrown. An
 * exception that nothing catches aborts the request, and so leaves nothing half done.
 */
final class Catches {
  private static final String ANY_TYPE = "";

  private final Application application;
  private final Hierarchy hierarchy;

  /** For a handler's type, the methods that may run beneath one that can return. */
  private final Map<String, Set<Method>> caughtByType = new HashMap<>();

  Catches(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  static List<TryCatchBlockNode> handlersOf(Method method, AbstractInsnNode instruction) {
    var code = method.node().instructions;
    int index = code.indexOf(instruction);
    return method.node().tryCatchBlocks.stream()
        .filter(block -> code.indexOf(block.start) <= index && index < code.indexOf(block.end))
        .toList();
  }

  boolean mayBeCaught(Method method) {
    return mayBeCaught(method, ANY_TYPE);
  }

  /** Whether a handler above the method names that very class. */
  boolean mayBeCaught(Method method, String type) {
    return caughtByType.computeIfAbsent(type, this::findCaught).contains(method);
  }

  /**
   * The exceptions that a call plainly may throw: those that it declares, and those that its
   * callees make. The user's code is not followed into a library's.
   */
  Set<String> thrownBy(Method method, AbstractInsnNode instruction) {
    Set<String> thrown = new HashSet<>();
    Set<Method> seen = new HashSet<>();
    ArrayDeque<AbstractInsnNode> pending = new ArrayDeque<>(List.of(instruction));
    while (pending.poll() instanceof AbstractInsnNode at) {
      if (CallTarget.of(at) instanceof CallTarget call) {
        if (call.resolve(hierarchy) instanceof Method declared) {
          thrown.addAll(declared.node().exceptions);
        }
        call.targets(hierarchy).stream()
            .filter(
                callee ->
                    application.isDependency(callee.owner())
                        == application.isDependency(method.owner()))
            .filter(seen::add)
            .forEach(callee -> callee.node().instructions.forEach(pending::add));
      } else if (at instanceof TypeInsnNode made
          && made.getOpcode() == NEW
          && hierarchy.isSubtype(made.desc, "java/lang/Throwable")) {
        thrown.add(made.desc);
      }
    }
    return thrown;
  }

  private Set<Method> findCaught(String caughtType) {
    Set<Method> caught = new HashSet<>();
    Map<String, List<AbstractInsnNode>> lambdasByType = new HashMap<>();
    ArrayDeque<AbstractInsnNode> pending = new ArrayDeque<>();
    for (Method method : application.methods()) {
      for (InvokeDynamicInsnNode lambda :
          Instructions.of(method.node(), InvokeDynamicInsnNode.class)) {
        String type = Type.getReturnType(lambda.desc).getInternalName();
        lambdasByType.computeIfAbsent(type, _ -> new ArrayList<>()).add(lambda);
      }
      for (TryCatchBlockNode block : method.node().tryCatchBlocks) {
        if ((caughtType.equals(ANY_TYPE) || caughtType.equals(block.type))
            && CacheClearing.reaches(block.handler, Instructions::isReturn, _ -> false)) {
          for (AbstractInsnNode at = block.start; at != block.end; at = at.getNext()) {
            pending.add(at);
          }
        }
      }
    }
    while (pending.poll() instanceof AbstractInsnNode at) {
      if (CallTarget.of(at) instanceof CallTarget call) {
        call.targets(hierarchy).stream()
            .filter(caught::add)
            .forEach(callee -> callee.node().instructions.forEach(pending::add));
        // It may run any lambda of a type that it is called on, or that it hands to the JDK.
        List<Type> types = new ArrayList<>(List.of(Type.getObjectType(call.owner())));
        if (!application.contains(call.owner())) {
          types.addAll(List.of(Type.getArgumentTypes(call.descriptor())));
        }
        for (Type type : types) {
          if (lambdasByType.remove(type.getInternalName()) instanceof List<AbstractInsnNode> all) {
            pending.addAll(all);
          }
        }
      }
    }
    return caught;
  }
}
