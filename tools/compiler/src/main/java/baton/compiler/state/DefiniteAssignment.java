package baton.compiler.state;

import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.MethodFlow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Java's rule for a local variable, applied to one field: a method must assign it on every path,
 * before anything may read it. What the field held before then cannot show.
 */
final class DefiniteAssignment {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Field field;

  /** A method that is still being judged counts as not assigning, which ends a recursion. */
  private final Map<Method, Boolean> verdicts = new HashMap<>();

  DefiniteAssignment(Application application, Field field) {
    this.application = application;
    this.field = field;
    hierarchy = application.hierarchy();
  }

  /** Whether the instance method does so for its own object, itself or by calls on that. */
  boolean holdsIn(Method method) {
    if (verdicts.putIfAbsent(method, false) == null) {
      verdicts.put(method, judge(new MethodFlow(method, hierarchy)));
    }
    return verdicts.get(method);
  }

  private boolean judge(MethodFlow flow) {
    List<AbstractInsnNode> code = flow.instructions();
    return MethodFlow.reachedFrom(
            List.of(0), at -> assigns(code.get(at), flow) ? flow.handlers(at) : flow.targets(at))
        .stream()
        .mapToObj(code::get)
        .allMatch(early -> assigns(early, flow) || !(returns(early) || mayRead(early)));
  }

  private boolean assigns(AbstractInsnNode instruction, MethodFlow flow) {
    if (instruction instanceof FieldInsnNode access) {
      return access.getOpcode() == PUTFIELD
          && field.equals(hierarchy.resolve(access))
          && flow.operand(access, 1).isThis();
    }
    return instruction instanceof MethodInsnNode call
        && call.getOpcode() != INVOKESTATIC
        && flow.receiver(call).isThis()
        && hierarchy.targets(call) instanceof List<Method> targets
        && !targets.isEmpty()
        && targets.stream().allMatch(this::holdsIn);
  }

  private static boolean returns(AbstractInsnNode instruction) {
    return instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN;
  }

  private boolean mayRead(AbstractInsnNode instruction) {
    return new CodeReach(application, List.of(instruction)).read.contains(field);
  }
}
