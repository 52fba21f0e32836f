package baton.compiler.runs;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.Literals;
import baton.review.upgrade.Literals.Literal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;

/** Finds the {@link Literals} of an application. */
public final class FindLiterals {
  private FindLiterals() {}

  /** No method may have been pruned yet. */
  public static Literals of(Application application) {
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
    Map<String, Map<String, Literal>> byClass = new HashMap<>();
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

  private static Optional<String> storedBy(AbstractInsnNode store) {
    return Instructions.literalOf(store.getPrevious()).map(Object::toString);
  }
}
