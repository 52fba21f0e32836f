package baton.compiler.link;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFLE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.OldNames;
import baton.compiler.runs.WaitingCode;
import baton.review.upgrade.MeaningChange;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;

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
    return code.allMethods().stream()
        .flatMap(method -> Stream.of(method.node().instructions.toArray()))
        .flatMap(instruction -> Stream.ofNullable(problemAt(instruction, changes)))
        .findFirst()
        .map(
            problem ->
                "%s (if no value that this code passes or gets has changed its meaning, deploy with %s)"
                    .formatted(problem, MeaningChange.flagsFor(changes)));
  }

  /** Null if there is none. */
  private String problemAt(AbstractInsnNode instruction, Set<MeaningChange> changes) {
    Object partner = null;
    if (instruction instanceof FieldInsnNode access
        && hierarchy.resolve(access) instanceof Field field) {
      if (isMigrated(field, changes)) {
        return "it may use %s, which is migrated".formatted(field);
      }
      partner = isNewer(field) && exchangesValues(access) ? field : null;
    } else if (CallTarget.of(instruction) instanceof CallTarget call
        && call.resolve(hierarchy) instanceof Method method) {
      partner = isNewer(method) && exchangesValues(method) ? method : null;
    }
    return partner == null
        ? null
        : "it exchanges values with %s, and is older than the migration of %s"
            .formatted(partner, MeaningChange.namesOf(changes));
  }

  private static boolean isMigrated(Field field, Set<MeaningChange> changes) {
    return Stream.concat(
            Stream.of(field.node().name), OldNames.in(field.node().visibleAnnotations).stream())
        .anyMatch(name -> changes.stream().anyMatch(each -> each.fields().contains(name)));
  }

  private boolean isNewer(Method method) {
    return isOfTheApplication(method.owner().name)
        && !method.node().name.startsWith("baton")
        && !code.allMethods().contains(method);
  }

  private boolean isNewer(Field field) {
    return isOfTheApplication(field.owner().name)
        && !code.classes().contains(field.owner())
        && !hierarchy.isSubtype(field.owner().name, OptIns.WAIT);
  }

  private boolean isOfTheApplication(String name) {
    return linked.contains(name) && !name.startsWith("baton/") && !name.startsWith("kotlin/");
  }

  /**
   * A test for zero or null means the same in any unit. One of the application's constant objects,
   * such as a companion, shows nothing until its own members are used.
   */
  private boolean exchangesValues(FieldInsnNode access) {
    Type type = Type.getType(access.desc);
    AbstractInsnNode next = access.getNext();
    boolean isLongTest = next.getOpcode() == LCONST_0 && next.getNext().getOpcode() == LCMP;
    int use = (isLongTest ? next.getNext().getNext() : next).getOpcode();
    boolean isOnlyTested = (use >= IFEQ && use <= IFLE) || use == IFNULL || use == IFNONNULL;
    return isValue(type)
        && switch (access.getOpcode()) {
          case GETFIELD -> !isOnlyTested;
          case GETSTATIC -> !isOfTheApplication(type.getInternalName());
          default -> true;
        };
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
