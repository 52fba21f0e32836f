package baton.compiler.link;

import static org.objectweb.asm.Opcodes.ACC_ENUM;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.OldNames;
import baton.compiler.runs.Mentions;
import baton.compiler.runs.WaitingCode;
import baton.review.upgrade.MeaningChange;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * Keeps code that is older than a {@link MeaningChange} from exchanging values with newer code. Its
 * literals and its arithmetic are in the old units, and no search can tell where a value ends up.
 * So only its own instructions are looked at.
 */
final class PassedValues {
  private final WaitingCode code;
  private final Application linked;
  private final Hierarchy hierarchy;

  PassedValues(WaitingCode code, Application linked) {
    this.code = code;
    this.linked = linked;
    hierarchy = linked.hierarchy();
  }

  /** A clause, unless the code exchanges no value or is older than none of those changes. */
  Optional<String> problemWith(Set<MeaningChange> changes) {
    if (changes.isEmpty()) {
      return Optional.empty();
    }
    Mentions used = new Mentions(code.allMethods(), hierarchy);
    return Stream.concat(
            used.fields().stream()
                .filter(field -> isMigrated(field, changes))
                .map(field -> "it may use %s, which is migrated".formatted(field)),
            used.methods().stream()
                .filter(method -> isNewer(method) && exchangesValues(method))
                .map(
                    method ->
                        "it exchanges values with %s, and is older than the migration of %s"
                            .formatted(method, MeaningChange.namesOf(changes))))
        .findFirst()
        .map(
            problem ->
                "%s (if no value that this code passes or gets has changed its meaning, deploy with %s)"
                    .formatted(problem, MeaningChange.flagsFor(changes)));
  }

  private static boolean isMigrated(Field field, Set<MeaningChange> changes) {
    return Stream.concat(
            Stream.of(field.node().name), OldNames.in(field.node().visibleAnnotations).stream())
        .anyMatch(name -> changes.stream().anyMatch(each -> each.fields().contains(name)));
  }

  /** A function that is not written in place may be any of the application's lambdas. */
  private boolean isNewer(Method method) {
    String owner = method.owner().name;
    return owner.startsWith("java/util/function/")
        || owner.startsWith("kotlin/jvm/functions/")
        || (linked.contains(owner)
            && !owner.startsWith("baton/")
            && !owner.startsWith("kotlin/")
            && !method.node().name.startsWith("baton")
            && !code.allMethods().contains(method));
  }

  private boolean exchangesValues(Method method) {
    String descriptor = method.node().desc;
    return isValue(Type.getReturnType(descriptor))
        || Stream.of(Type.getArgumentTypes(descriptor)).anyMatch(this::isValue);
  }

  /** An entity, an enum's constant and a boolean have no unit. */
  private boolean isValue(Type type) {
    return switch (type.getSort()) {
      case Type.VOID, Type.BOOLEAN -> false;
      case Type.OBJECT ->
          !hierarchy.isEntity(type.getInternalName())
              && !(linked.find(type.getInternalName()) instanceof ClassNode found
                  && (found.access & ACC_ENUM) != 0);
      default -> true;
    };
  }
}
