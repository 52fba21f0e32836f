package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.diagnostics.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Keeps a dependency's class usable when its initialiser sets one field from the clock or the like,
 * as in {@code SEED = (int) System.currentTimeMillis()}. That statement is dropped, and only
 * reading that one field aborts. A statement that builds on such a field is dropped too. To be
 * dropped safely, a statement may call nothing but the JDK, and constructors that only set fields.
 */
final class UnsetStatics {
  private final Map<Field, Rule> rules = new HashMap<>();

  private final Hierarchy hierarchy;

  /** {@code ruleBrokenBy} gives null for a call that an initialiser may make. */
  UnsetStatics(Application application, Function<MethodInsnNode, Rule> ruleBrokenBy) {
    hierarchy = application.hierarchy();
    List<Method> initialisers =
        application.methods().stream()
            .filter(
                method -> method.isStaticInitialiser() && application.isDependency(method.owner()))
            .filter(method -> method.node().tryCatchBlocks.isEmpty())
            .toList();
    for (int known = -1; known < rules.size(); ) {
      known = rules.size();
      initialisers.forEach(initialiser -> dropStatements(initialiser, ruleBrokenBy));
    }
  }

  /** The rule that the field's value would have broken, or null if the field is set. */
  Rule ruleOf(Field field) {
    return rules.get(field);
  }

  private void dropStatements(Method initialiser, Function<MethodInsnNode, Rule> ruleBrokenBy) {
    InsnList code = initialiser.node().instructions;
    List<AbstractInsnNode> statement = new ArrayList<>();
    for (AbstractInsnNode instruction : code.toArray()) {
      if (!Instructions.jumpTargets(instruction).isEmpty()) {
        return;
      }
      if (instruction.getOpcode() == PUTSTATIC) {
        Rule rule =
            statement.stream()
                .map(
                    each ->
                        each instanceof MethodInsnNode call
                            ? ruleBrokenBy.apply(call)
                            : ruleOfRead(each))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (rule != null
            && statement.getLast().getOpcode() != DUP
            && statement.stream().allMatch(this::standsAlone)
            && hierarchy.resolve((FieldInsnNode) instruction) instanceof Field field
            && field.is(ACC_FINAL)) {
          statement.forEach(code::remove);
          code.remove(instruction);
          rules.put(field, rule);
        }
        statement.clear();
      } else if (instruction.getOpcode() >= 0) {
        statement.add(instruction);
      }
    }
  }

  private Rule ruleOfRead(AbstractInsnNode instruction) {
    return instruction instanceof FieldInsnNode read ? rules.get(hierarchy.resolve(read)) : null;
  }

  private boolean onlySetsFields(MethodInsnNode call) {
    if (!call.name.equals("<init>") || !(hierarchy.resolve(call) instanceof Method constructor)) {
      return false;
    }
    return call.owner.equals(Hierarchy.OBJECT)
        || (!call.owner.startsWith("java/")
            && Arrays.stream(constructor.node().instructions.toArray())
                .allMatch(
                    each ->
                        each.getOpcode() <= Opcodes.ALOAD
                            || each.getOpcode() == Opcodes.PUTFIELD
                            || each.getOpcode() == Opcodes.RETURN
                            || (each instanceof MethodInsnNode inner
                                && inner.owner.equals(constructor.owner().superName)
                                && onlySetsFields(inner))));
  }

  private boolean standsAlone(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return switch (instruction) {
      case MethodInsnNode call ->
          call.owner.startsWith("java/")
              ? call.name.equals("<init>") || !call.desc.endsWith("V")
              : onlySetsFields(call);
      case TypeInsnNode _ -> true;
      case FieldInsnNode read -> ruleOfRead(read) != null;
      default ->
          opcode <= LDC
              || opcode == DUP
              || (opcode >= Opcodes.IADD && opcode <= Opcodes.I2S && opcode != Opcodes.IINC);
    };
  }
}
