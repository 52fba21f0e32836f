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
 * A dependency's initialiser may set a field from the clock or the like, as in {@code SEED = (int)
 * System.currentTimeMillis()}. Such a statement is dropped, so that only reading that one field
 * aborts, and the rest of the class can be used. It may call nothing but the JDK.
 */
final class UnsetStatics {
  private final Map<Field, Rule> rules = new HashMap<>();

  /** {@code ruleBrokenBy} gives null for a call that an initialiser may make. */
  UnsetStatics(Application application, Function<MethodInsnNode, Rule> ruleBrokenBy) {
    for (Method method : application.methods()) {
      if (method.isStaticInitialiser()
          && application.isDependency(method.owner())
          && method.node().tryCatchBlocks.isEmpty()) {
        dropStatements(method, application.hierarchy(), ruleBrokenBy);
      }
    }
  }

  /** The rule that the field's value would have broken, or null if the field is set. */
  Rule ruleOf(Field field) {
    return rules.get(field);
  }

  private void dropStatements(
      Method initialiser, Hierarchy hierarchy, Function<MethodInsnNode, Rule> ruleBrokenBy) {
    InsnList code = initialiser.node().instructions;
    List<AbstractInsnNode> statement = new ArrayList<>();
    for (AbstractInsnNode instruction : code.toArray()) {
      if (!Instructions.jumpTargets(instruction).isEmpty()) {
        return;
      }
      if (instruction.getOpcode() == PUTSTATIC) {
        Rule rule =
            statement.stream()
                .filter(MethodInsnNode.class::isInstance)
                .map(call -> ruleBrokenBy.apply((MethodInsnNode) call))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (rule != null
            && statement.getLast().getOpcode() != DUP
            && statement.stream().allMatch(UnsetStatics::standsAlone)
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

  private static boolean standsAlone(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return switch (instruction) {
      case MethodInsnNode call ->
          call.owner.startsWith("java/")
              && (call.name.equals("<init>") || !call.desc.endsWith("V"));
      case TypeInsnNode type -> type.desc.startsWith("java/");
      default ->
          opcode <= LDC
              || opcode == DUP
              || (opcode >= Opcodes.IADD && opcode <= Opcodes.I2S && opcode != Opcodes.IINC);
    };
  }
}
