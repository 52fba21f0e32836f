package baton.review.upgrade;

import baton.abi.codec.CompiledMigration;
import baton.abi.codec.StoredClasses;
import baton.steps.calls.HiddenMembers;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One stored class and its successor, and the migration that leads from one to the other, if any.
 */
final class ClassMigration {
  final Class<?> type;
  final Class<?> successor;
  final Map<String, Field> oldFields;

  /**
   * For each old field that has a successor whose type fits, the name of that. A constructor
   * carries over only what it takes.
   */
  final SortedMap<String, String> keptAs = new TreeMap<>();

  private final ClassMapping mapping;
  private final KotlinChanges kotlin;
  private final int oldVersion;
  private final int newVersion;

  /** Null unless the successor has a migration for the objects of the old class. */
  private final CompiledMigration migration;

  ClassMigration(Class<?> type, KotlinChanges kotlin) {
    this.type = type;
    this.kotlin = kotlin;
    mapping = kotlin.mapping();
    successor = mapping.successor(type);
    oldFields = StoredClasses.fieldsOf(type);
    oldVersion = StoredClasses.versionOf(type);
    newVersion = StoredClasses.versionOf(successor);
    boolean follows =
        newVersion == oldVersion + 1
            && ClassMapping.familyOf(type).equals(ClassMapping.familyOf(successor));
    migration = follows ? successor.getDeclaredAnnotation(CompiledMigration.class) : null;
    Map<String, Field> byAnyName = StoredClasses.fieldsByAnyName(successor);
    Map<Field, String> newNames = new HashMap<>();
    StoredClasses.fieldsOf(successor).forEach((name, field) -> newNames.put(field, name));
    oldFields.forEach(
        (name, was) -> {
          if (byAnyName.get(name) instanceof Field now
              && mapping.fits(DeclaredType.of(was, type), DeclaredType.of(now, successor))
              && kotlin.fits(was, now)
              && (!isConstructor() || takes(name) || isImplicit(name))) {
            keptAs.put(name, newNames.get(now));
          }
        });
  }

  boolean exists() {
    return migration != null;
  }

  boolean isConstructor() {
    return exists() && migration.source().equals(CompiledMigration.CONSTRUCTOR);
  }

  /** Those of {@link #keptAs} that get their stored values without the migration's doing. */
  SortedMap<String, String> restoredAs() {
    SortedMap<String, String> restored = new TreeMap<>(keptAs);
    restored.keySet().removeIf(name -> isConstructor() && !isImplicit(name));
    return restored;
  }

  private static boolean isImplicit(String name) {
    return HiddenMembers.isField(name) || FieldUses.isOuter(name);
  }

  /** Whether the migration is a method that gives that field of the successor its first value. */
  boolean assigns(Field field) {
    return exists() && List.of(migration.assigned()).contains(field.getName());
  }

  boolean boxesAField() {
    Map<String, Field> newFields = StoredClasses.fieldsOf(successor);
    return keptAs.entrySet().stream()
        .anyMatch(
            kept ->
                oldFields.get(kept.getKey()).getType().isPrimitive()
                    && !newFields.get(kept.getValue()).getType().isPrimitive());
  }

  int nextNumber() {
    return oldVersion + 1;
  }

  /** Whether the migration has that old field as a parameter. */
  boolean takes(String name) {
    return exists() && List.of(migration.parameters()).contains(name);
  }

  /** The type of the parameter that takes that old field. */
  DeclaredType typeTaking(String name) {
    Method method = StoredClasses.migrationOf(successor);
    int index = List.of(migration.parameters()).indexOf(name);
    // The signature of an inner class's constructor leaves out the enclosing object.
    Type[] declared = method.getGenericParameterTypes();
    int implicit = method.getParameterCount() - declared.length;
    return index < implicit
        ? DeclaredType.of(method.getParameterTypes()[index])
        : DeclaredType.ofMember(declared[index - implicit], successor);
  }

  List<String> obstacles() {
    List<String> obstacles = new ArrayList<>();
    String name = DeployChanges.nameFor(type);
    if (newVersion < oldVersion) {
      obstacles.add(
          "%s is stored at version %d, and this code has version %d. To go back, give it a @Migration(%d) that undoes the last. If you have only deleted that one, put @Migration(%2$d) on the class."
              .formatted(name, oldVersion, newVersion, nextNumber()));
    } else if (newVersion > oldVersion && !exists()) {
      obstacles.add(
          "%s is stored at version %d, and this code has version %d. Deploy one migration at a time, beginning with @Migration(%d)."
              .formatted(name, oldVersion, newVersion, nextNumber()));
    } else if (exists()) {
      checkParameters(name, obstacles);
    }
    for (Class<?> parent = type.getSuperclass();
        StoredClasses.isOwn(parent);
        parent = parent.getSuperclass()) {
      if (mapping.successor(parent) instanceof Class<?> heir
          && StoredClasses.versionOf(heir) != StoredClasses.versionOf(parent)
          && (newVersion == oldVersion
              || (exists() && List.of(migration.skipped()).contains(heir.getName())))) {
        obstacles.add(
            "%s has another version, so its stored subclass %s needs a migration too. Give it a @Migration(%d) that calls the one of %1$s."
                .formatted(DeployChanges.nameFor(parent), name, nextNumber()));
      }
    }
    return obstacles;
  }

  private void checkParameters(String className, List<String> obstacles) {
    for (String name : migration.parameters()) {
      if (oldFields.get(name) instanceof Field field) {
        DeclaredType was = DeclaredType.of(field, type);
        if (!mapping.fits(was, typeTaking(name))) {
          obstacles.add(
              "The migration of %s takes %s as %s, but it is stored as %s."
                  .formatted(className, name, typeTaking(name), was));
        } else if (!field.getType().isPrimitive()) {
          KotlinType stored = kotlin.old().layersOf(field).getLast();
          kotlin
              .next()
              .typesOfParameter(
                  successor, migration.source(), List.of(migration.parameters()), name)
              .filter(
                  taken ->
                      !stored.isDelegate()
                          && (stored.hasMoreNullsThan(taken) || stored.isMoreReadOnlyThan(taken)))
              .findFirst()
              .ifPresent(
                  taken ->
                      obstacles.add(
                          "The migration of %s takes %s as %s, but it is stored as %s."
                              .formatted(className, name, taken, stored)));
        }
      } else if (!name.isEmpty() && !FieldUses.isOuter(name)) {
        obstacles.add(
            "The migration of %s has the parameter %s, but the stored objects have no such field. They have %s."
                .formatted(
                    className,
                    name,
                    oldFields.keySet().stream()
                        .filter(each -> !HiddenMembers.isField(each))
                        .toList()));
      }
    }
  }
}
