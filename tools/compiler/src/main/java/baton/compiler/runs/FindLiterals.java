package baton.compiler.runs;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.code.CodeText;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Names;
import baton.steps.upgrade.Literals;
import baton.steps.upgrade.Literals.Literal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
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
                    new Literal(value.orElseThrow(), field.node().value != null, "")));
    return new Literals(true, byClass);
  }

  /** The value that a variable has at that wait, or at that call of a method which waits. */
  static Optional<Literal> of(
      LocalVariableNode variable, AbstractInsnNode site, MethodFlow flow, boolean isKotlin) {
    Optional<Literal> constant = constantIn(variable, isKotlin);
    int sort = Type.getType(variable.desc).getSort();
    if (isKotlin && sort >= Type.ARRAY && constant.isEmpty()) {
      // kotlinc folds the tests for null of a variable that can hold nothing else.
      List<Integer> opcodes =
          storesReaching(site, variable, flow)
              .map(store -> store.getPrevious().getOpcode())
              .distinct()
              .toList();
      boolean isNull = opcodes.equals(List.of(Opcodes.ACONST_NULL));
      return Optional.of(new Literal(isNull ? "null" : "", false, digestAfter(site, flow)));
    } else if (!isKotlin || sort > Type.INT) {
      return constant;
    }
    // kotlinc folds a test wherever one small literal alone reaches it, even in a var.
    List<Optional<String>> values =
        storesReaching(site, variable, flow).map(FindLiterals::storedBy).distinct().toList();
    return Optional.of(
        new Literal(
            values.size() == 1 ? values.getFirst().orElse("") : "",
            constant.filter(Literal::isFolded).isPresent(),
            digestAfter(site, flow)));
  }

  private static Stream<AbstractInsnNode> storesReaching(
      AbstractInsnNode site, LocalVariableNode variable, MethodFlow flow) {
    return flow.instructions().stream()
        .filter(store -> assigns(store, variable))
        .filter(
            store ->
                MethodFlow.reachedFrom(
                        flow.successors(flow.indexOf(store)),
                        index ->
                            assigns(flow.instructions().get(index), variable)
                                ? List.of()
                                : flow.targets(index))
                    .get(flow.indexOf(site)));
  }

  private static String digestAfter(AbstractInsnNode site, MethodFlow flow) {
    List<AbstractInsnNode> code =
        MethodFlow.reachedFrom(List.of(flow.indexOf(site)), flow::targets).stream()
            .mapToObj(flow.instructions()::get)
            .filter(each -> each.getOpcode() >= 0)
            .toList();
    return UUID.nameUUIDFromBytes(new CodeText(Map.of()).of(code).toString().getBytes(UTF_8))
        .toString();
  }

  /**
   * A class file does not say which locals are final, so one that is never read counts as folded.
   * So does a flag in Kotlin, which folds its tests but not its other uses.
   */
  private static Optional<Literal> constantIn(LocalVariableNode variable, boolean isKotlin) {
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
        .map(value -> new Literal(value, isFolded, ""));
  }

  private static boolean assigns(AbstractInsnNode instruction, LocalVariableNode variable) {
    return switch (instruction) {
      case VarInsnNode store -> store.var == variable.index && store.getOpcode() >= Opcodes.ISTORE;
      case IincInsnNode increment -> increment.var == variable.index;
      default -> false;
    };
  }

  private static Optional<String> storedBy(AbstractInsnNode store) {
    return Instructions.literalOf(store.getPrevious())
        .filter(_ -> store.getOpcode() != Opcodes.IINC)
        .map(Object::toString);
  }
}
