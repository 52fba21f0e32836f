package baton.compiler.link;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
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
import baton.compiler.code.Instructions;
import baton.compiler.code.OldNames;
import baton.compiler.runs.RunMigration;
import baton.compiler.runs.RunResults;
import baton.compiler.runs.WaitingCode;
import baton.review.upgrade.MeaningChange;
import baton.steps.calls.WaitName;
import java.util.Collection;
import java.util.List;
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
  private final RunResults results;

  PassedValues(WaitingCode code, Application linked) {
    this.code = code;
    this.linked = linked;
    hierarchy = linked.hierarchy();
    results = new RunResults(linked);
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
        .or(() -> problemWithResult(changes))
        .map(problem -> withFlags(problem, changes));
  }

  /**
   * A move that is older than a change was not written to convert what kept code gives it. The wait
   * is one of the kept version's that a run can still reach.
   */
  Optional<String> problemWithMove(WaitName wait, KeptVersion kept, KeptHistory history) {
    List<RunMigration> moves =
        hierarchy.concreteSubtypes(kept.owner()).stream()
            .filter(type -> Application.simpleName(type).equals(wait.run()))
            .flatMap(type -> RunMigration.in(WaitingCode.runOf(type, hierarchy).owner()).stream())
            .filter(move -> move.from().equals(wait.name()))
            .filter(move -> move.number() > kept.mark().newestMigration())
            .toList();
    for (RunMigration move : moves) {
      List<MeaningChange> later = history.changesAfterMove(wait.run(), move.number());
      if (!later.isEmpty()
          && Stream.of(Type.getArgumentTypes(move.method().node().desc)).anyMatch(this::isValue)) {
        return Optional.of(
            withFlags(
                "it hands values to %s, which is older than the migration of %s, and so must convert them under a higher number"
                    .formatted(move.method(), MeaningChange.namesOf(later)),
                later));
      }
    }
    return Optional.empty();
  }

  private static String withFlags(String problem, Collection<MeaningChange> changes) {
    return "%s (if no value that this code passes or gets has changed its meaning, deploy with %s)"
        .formatted(problem, MeaningChange.flagsFor(changes));
  }

  private Optional<String> problemWithResult(Set<MeaningChange> changes) {
    ClassNode run = code.run().owner();
    if (Stream.of(code.run().node().instructions.toArray()).noneMatch(PassedValues::returnsAValue)
        || !hasAValueAsResult(run)) {
      return Optional.empty();
    }
    return results
        .userOf(run)
        .map(
            asker ->
                "its result may reach %s, and it is older than the migration of %s"
                    .formatted(asker, MeaningChange.namesOf(changes)));
  }

  /** At a wait, the code returns null or zero, which mean the same in any unit. */
  private static boolean returnsAValue(AbstractInsnNode instruction) {
    return Instructions.isReturn(instruction)
        && instruction.getPrevious().getOpcode() != ACONST_NULL
        && !(Instructions.literalOf(instruction.getPrevious()).orElse(null) instanceof Number number
            && number.doubleValue() == 0);
  }

  private boolean hasAValueAsResult(ClassNode run) {
    String erased = new OptIns(linked).resultSignature(run).replaceFirst("<.*>", "");
    return !erased.matches("Ljava/lang/(Void|Boolean);|Lkotlin/Unit;")
        && isValue(Type.getType(erased));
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
      boolean getsAResult =
          results.isAskedForBy(call) && hasAValueAsResult(hierarchy.find(call.owner()));
      partner = getsAResult || (isNewer(method) && exchangesValues(method)) ? method : null;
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
