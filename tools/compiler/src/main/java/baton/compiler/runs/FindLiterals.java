package baton.compiler.runs;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.steps.upgrade.Literals;
import baton.steps.upgrade.Literals.Literal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the {@link Literals} of an application. */
public final class FindLiterals {
  /** What the opcodes from {@code ICONST_M1} on push. */
  private static final List<Object> SMALL =
      List.of(-1, 0, 1, 2, 3, 4, 5, 0L, 1L, 0f, 1f, 2f, 0d, 1d);

  private FindLiterals() {}

  /** Those of the waits, and those of the instance fields. No method may have been pruned yet. */
  public static Literals of(Application application, Map<String, Map<String, Literal>> ofWaits) {
    Map<Field, Optional<String>> values = new HashMap<>();
    for (Method method : application.methods()) {
      for (FieldInsnNode write : Instructions.of(method.node(), FieldInsnNode.class)) {
        if (write.getOpcode() == Opcodes.PUTFIELD
            && application.hierarchy().resolve(write) instanceof Field field
            && !application.isDependency(field.owner())) {
          values.merge(field, storedBy(write), (a, b) -> a.equals(b) ? a : Optional.empty());
        }
      }
    }
    Map<String, Map<String, Literal>> byClass = new HashMap<>(ofWaits);
    values.values().removeIf(Optional::isEmpty);
    values.forEach(
        (field, value) ->
            byClass
                .computeIfAbsent(Names.binary(field.owner().name), _ -> new HashMap<>())
                .put(
                    field.node().name,
                    new Literal(value.orElseThrow(), field.node().value != null)));
    return new Literals(true, byClass);
  }

  /**
   * A class file does not say which locals are final, so one that is never read counts as folded.
   * So does a flag in Kotlin, which folds its tests but not its other uses.
   */
  static Optional<Literal> of(LocalVariableNode variable, boolean isKotlin) {
    boolean isRead = false;
    for (AbstractInsnNode each = variable.start; each != variable.end; each = each.getNext()) {
      if (assigns(each, variable)) {
        return Optional.empty();
      }
      isRead |= each instanceof VarInsnNode load && load.var == variable.index;
    }
    boolean isFolded = !isRead || (isKotlin && variable.desc.equals("Z"));
    return Optional.ofNullable(variable.start.getPrevious())
        .filter(store -> assigns(store, variable))
        .flatMap(FindLiterals::storedBy)
        .map(value -> new Literal(value, isFolded));
  }

  private static boolean assigns(AbstractInsnNode instruction, LocalVariableNode variable) {
    return switch (instruction) {
      case VarInsnNode store -> store.var == variable.index && store.getOpcode() >= Opcodes.ISTORE;
      case IincInsnNode increment -> increment.var == variable.index;
      default -> false;
    };
  }

  private static Optional<String> storedBy(AbstractInsnNode store) {
    int small = store.getPrevious().getOpcode() - Opcodes.ICONST_M1;
    Object value =
        switch (store.getPrevious()) {
          case LdcInsnNode constant -> constant.cst;
          case IntInsnNode number when number.getOpcode() != Opcodes.NEWARRAY -> number.operand;
          default -> small >= 0 && small < SMALL.size() ? SMALL.get(small) : null;
        };
    return Optional.ofNullable(value).map(Object::toString);
  }
}
