package baton.compiler.values;

import static org.objectweb.asm.Opcodes.*;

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
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Says which instructions may throw, and whether a request may go on after a method has thrown. An
 * exception that nothing catches aborts the request, and so leaves nothing half done. Null pointers
 * and failed casts are not foreseen.
 */
final class Throwing {
  /** The JDK's methods that in practice throw only for a null, or what a lambda has thrown. */
  private static final Pattern NEVER_THROWS =
      Pattern.compile(
          "java/lang/(Integer|Long|Double|Boolean)\\.(valueOf\\([IJDZ]|\\w+Value\\().*"
              + "|java/lang/(Math\\.(min|max|abs)|Object\\.<init>|String\\.(length|equals))\\(.*"
              + "|java/math/\\w+\\.(add|subtract|multiply|negate|compareTo|signum)\\(.*"
              + "|java/util/\\w+\\.(size|isEmpty|clear|contains\\w*|put\\w*|addAll|merge|compute\\w*"
              + "|iterator|hasNext|next|forEach|removeIf|keySet|values|entrySet|getKey|getValue)\\(.*"
              + "|java/util/\\w+\\.(<init>\\(\\)|(add|get|remove)\\(Ljava/lang/Object;\\)).*"
              + "|java/util/List\\.of\\(.*");

  private final Application application;
  private final Hierarchy hierarchy;

  /** The methods that may run beneath a handler that can return. Null until that is needed. */
  private Set<Method> caught;

  Throwing(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  boolean mayThrow(AbstractInsnNode instruction) {
    Set<Method> seen = new HashSet<>();
    ArrayDeque<AbstractInsnNode> pending = new ArrayDeque<>(List.of(instruction));
    while (pending.poll() instanceof AbstractInsnNode at) {
      if (CallTarget.of(at) instanceof CallTarget call) {
        if (!isOwn(call)
            && !NEVER_THROWS
                .matcher(call.owner() + "." + call.name() + call.descriptor())
                .matches()) {
          return true;
        }
        call.targets(hierarchy).stream()
            .filter(seen::add)
            .forEach(callee -> callee.node().instructions.forEach(pending::add));
      } else if (throwsByItself(at)) {
        return true;
      }
    }
    return false;
  }

  private static boolean throwsByItself(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (List.of(IDIV, LDIV, IREM, LREM).contains(opcode)) {
      int divisor = instruction.getPrevious().getOpcode();
      return divisor < ICONST_1 || divisor > LDC;
    }
    return opcode == ATHROW
        || (opcode >= IALOAD && opcode <= SALOAD)
        || (opcode >= IASTORE && opcode <= SASTORE);
  }

  /** Whether only the application's methods can be what it calls, and no lambda. */
  private boolean isOwn(CallTarget call) {
    return call.opcode() != INVOKEINTERFACE
        && call.resolve(hierarchy) instanceof Method callee
        && application.contains(callee.owner().name);
  }

  static List<TryCatchBlockNode> handlersOf(Method method, AbstractInsnNode instruction) {
    var code = method.node().instructions;
    int index = code.indexOf(instruction);
    return method.node().tryCatchBlocks.stream()
        .filter(block -> code.indexOf(block.start) <= index && index < code.indexOf(block.end))
        .toList();
  }

  boolean mayBeCaught(Method method) {
    if (caught == null) {
      findCaught();
    }
    return caught.contains(method);
  }

  private void findCaught() {
    caught = new HashSet<>();
    Map<String, List<AbstractInsnNode>> lambdasByType = new HashMap<>();
    ArrayDeque<AbstractInsnNode> pending = new ArrayDeque<>();
    for (Method method : application.methods()) {
      for (InvokeDynamicInsnNode lambda :
          Instructions.of(method.node(), InvokeDynamicInsnNode.class)) {
        String type = Type.getReturnType(lambda.desc).getInternalName();
        lambdasByType.computeIfAbsent(type, _ -> new ArrayList<>()).add(lambda);
      }
      for (TryCatchBlockNode block : method.node().tryCatchBlocks) {
        if (CacheClearing.reaches(block.handler, Instructions::isReturn, _ -> false)) {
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
  }
}
