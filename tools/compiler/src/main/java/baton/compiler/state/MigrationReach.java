package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ALOAD;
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
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** What a migration of stored objects may do, itself or through what it calls. */
public final class MigrationReach {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Method migration;
  private final List<Field> ownFields;
  private final CodeReach reach;
  private final List<Method> methods;

  public MigrationReach(Application application, Method migration) {
    this.application = application;
    this.migration = migration;
    hierarchy = application.hierarchy();
    ownFields = TypeUse.instanceFields(application, migration.owner().name);
    reach = CodeReach.of(application, Stream.of(migration));
    methods = Stream.concat(Stream.of(migration), reach.methods()).toList();
  }

  /** One that only passes parameters and constants on, as for a new component, rescales nothing. */
  public boolean computes() {
    return !methods.stream()
        .flatMap(method -> Stream.of(method.node().instructions.toArray()))
        .allMatch(MigrationReach::passesOn);
  }

  private static boolean passesOn(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return instruction instanceof MethodInsnNode call
        ? call.name.equals("<init>")
        : opcode <= ALOAD || opcode == PUTFIELD || opcode == RETURN;
  }

  /** The fields whose values may have another meaning afterwards, such as another unit. */
  public Set<Field> usedFields() {
    List<String> taken = MigrationMarks.fieldsTakenBy(migration, hierarchy);
    Set<Field> used = new HashSet<>(assignedFields());
    ownFields.stream()
        .filter(
            field ->
                migration.isConstructor() || reach.uses(field) || taken.contains(field.node().name))
        .forEach(used::add);
    return used;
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
