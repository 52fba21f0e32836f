package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.codec.CompiledMigration;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.steps.calls.HiddenRun;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** What a migration of stored objects may do, itself or through what it calls. */
final class MigrationReach {
  private static final Set<String> WRAPPING = Set.of("of", "ofNullable", "copyOf");
  private static final Set<Integer> PASSING =
      Set.of(PUTFIELD, GETSTATIC, NEW, DUP, I2L, CHECKCAST, RETURN, ARETURN);

  private final Application application;
  private final Hierarchy hierarchy;
  private final Method migration;
  private final List<Field> ownFields;
  private final CodeReach reach;
  private final List<Method> methods;

  MigrationReach(Application application, Method migration) {
    this.application = application;
    this.migration = migration;
    hierarchy = application.hierarchy();
    ownFields = TypeUse.instanceFields(application, migration.owner().name);
    reach = CodeReach.of(application, Stream.of(migration));
    methods = Stream.concat(Stream.of(migration), reach.methods()).toList();
  }

  /**
   * One that only passes parameters, constants and new objects on, as for a new component, rescales
   * nothing. Nor does one that reads no stored value.
   */
  boolean computes() {
    boolean readsStoredValues =
        !reach.read.isEmpty()
            || hierarchy.jdkBase(migration.owner().name).startsWith("java/util/")
            || MigrationMarks.fieldsTakenBy(migration, hierarchy).stream()
                .anyMatch(name -> !"".equals(name));
    return readsStoredValues
        && !methods.stream()
            .flatMap(method -> Stream.of(method.node().instructions.toArray()))
            .allMatch(MigrationReach::passesOn);
  }

  private static boolean passesOn(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      return call.name.equals("<init>")
          || (opcode == INVOKESTATIC && call.desc.startsWith("()"))
          || (call.owner.startsWith("java/util/") && WRAPPING.contains(call.name))
          || call.owner.equals("kotlin/jvm/internal/Intrinsics");
    }
    return opcode <= ALOAD || PASSING.contains(opcode);
  }

  /** Of the fields whose values may have another meaning afterwards, such as another unit. */
  Set<String> namesOfUsedFields() {
    List<String> taken = MigrationMarks.fieldsTakenBy(migration, hierarchy);
    Stream<Field> own =
        ownFields.stream()
            .filter(field -> migration.isConstructor() || taken.contains(field.node().name));
    Stream<String> declared =
        Stream.of(own, assignedFields().stream(), reach.read.stream())
            .flatMap(fields -> fields)
            .filter(field -> field != null && !field.owner().name.startsWith("baton/"))
            .map(field -> field.node().name);
    Stream<String> result =
        assignedFields().stream()
            .map(field -> field.node().name)
            .filter(HiddenRun.RESULT_FIELD::equals);
    return Stream.concat(declared, result).collect(Collectors.toSet());
  }

  /** A constructor that it calls fills only a new object. */
  private Set<Field> assignedFields() {
    return methods.stream()
        .filter(method -> !method.isConstructor())
        .flatMap(method -> Instructions.of(method.node(), FieldInsnNode.class).stream())
        .filter(access -> access.getOpcode() == PUTFIELD)
        .map(hierarchy::resolve)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /** The elements of its {@link CompiledMigration}. */
  List<Object> describe() {
    return List.of(
        "source",
        migration.node().name,
        "parameters",
        MigrationMarks.fieldsTakenBy(migration, hierarchy),
        "assigned",
        ownFields.stream()
            .filter(assignedFields()::contains)
            .filter(each -> new DefiniteAssignment(application, each).holdsIn(migration))
            .map(each -> each.node().name)
            .toList(),
        "skipped",
        hierarchy.superclasses(migration.owner().name).stream()
            .flatMap(type -> MigrationMarks.latestOf(type).stream())
            .filter(inherited -> !methods.contains(inherited))
            .map(inherited -> Names.binary(inherited.owner().name))
            .toList());
  }
}
