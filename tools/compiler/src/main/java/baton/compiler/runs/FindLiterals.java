package baton.compiler.runs;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.FoldedTests;
import baton.review.upgrade.Literals;
import baton.review.upgrade.Literals.Literal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the {@link Literals} of an application. */
public final class FindLiterals {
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
                    new Literal(
                        value.orElseThrow(), field.node().value != null, FoldedTests.NONE)));
    return new Literals(true, byClass);
  }

  /** The value that a variable has at a wait, given what is known of its tests there. */
  static Optional<Literal> of(LocalVariableNode variable, FoldedTests tests) {
    Optional<Literal> constant = constantIn(variable, tests);
    return constant.isPresent() || tests.equals(FoldedTests.NONE)
        ? constant
        : Optional.of(new Literal(tests.fact(), false, tests));
  }

  /**
   * A class file does not say which locals are final, so one that is never read counts as folded.
   * So does a flag in Kotlin, which folds its tests but not its other uses.
   */
  private static Optional<Literal> constantIn(LocalVariableNode variable, FoldedTests tests) {
    boolean isRead = false;
    for (AbstractInsnNode each = variable.start; each != variable.end; each = each.getNext()) {
      if (assigns(each, variable)) {
        return Optional.empty();
      }
      isRead |= each instanceof VarInsnNode load && load.var == variable.index;
    }
    boolean isFolded = !isRead || (!tests.equals(FoldedTests.NONE) && variable.desc.equals("Z"));
    return Optional.ofNullable(variable.start.getPrevious())
        .filter(store -> assigns(store, variable))
        .flatMap(FindLiterals::storedBy)
        .map(value -> new Literal(value, isFolded, tests));
  }

  static boolean assigns(AbstractInsnNode instruction, LocalVariableNode variable) {
    return switch (instruction) {
      case VarInsnNode store -> store.var == variable.index && store.getOpcode() >= Opcodes.ISTORE;
      case IincInsnNode increment -> increment.var == variable.index;
      default -> false;
    };
  }

  static Optional<String> storedBy(AbstractInsnNode store) {
    return Instructions.literalOf(store.getPrevious())
        .filter(_ -> store.getOpcode() != Opcodes.IINC)
        .map(Object::toString);
  }
}
