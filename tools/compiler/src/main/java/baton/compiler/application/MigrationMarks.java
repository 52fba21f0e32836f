package baton.compiler.application;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Reads {@code @Migration} on classes, and on the members that migrate their stored objects. */
public final class MigrationMarks {
  public static final String DESCRIPTOR = "Lbaton/Migration;";

  private MigrationMarks() {}

  /** The annotations may be null. */
  public static Optional<Integer> numberIn(List<AnnotationNode> annotations) {
    return Stream.ofNullable(annotations)
        .flatMap(List::stream)
        .filter(each -> each.desc.equals(DESCRIPTOR))
        .map(each -> (Integer) each.values.get(each.values.indexOf("value") + 1))
        .findAny();
  }

  /** A method that names a wait moves runs instead. */
  public static boolean isOn(MethodNode member) {
    return numberIn(member.visibleAnnotations).isPresent()
        && (member.access & Opcodes.ACC_BRIDGE) == 0
        && (member.name.equals("<init>") || !namesAWait(member));
  }

  /** Whether its annotation has {@code from} or {@code to}. */
  public static boolean namesAWait(MethodNode member) {
    return Stream.ofNullable(member.visibleAnnotations)
        .flatMap(List::stream)
        .anyMatch(each -> each.desc.equals(DESCRIPTOR) && each.values.size() > 2);
  }

  /** Whether it is such a constructor, and the class has another for new objects. */
  public static boolean isOnlyAMigration(ClassNode type, MethodNode method) {
    return method.name.equals("<init>")
        && isOn(method)
        && type.methods.stream().anyMatch(each -> each.name.equals("<init>") && !isOn(each));
  }

  public static int numberOf(Method migration) {
    return numberIn(migration.node().visibleAnnotations).orElseThrow();
  }

  /** Lowest number first. */
  public static List<Method> allOf(ClassNode type) {
    return type.methods.stream()
        .filter(MigrationMarks::isOn)
        .map(node -> new Method(type, node))
        .sorted(Comparator.comparingInt(MigrationMarks::numberOf))
        .toList();
  }

  /** The one that leads to the class's present version, if it still has that. */
  public static Optional<Method> latestOf(ClassNode type) {
    int declared = numberIn(type.visibleAnnotations).orElse(1);
    return allOf(type).reversed().stream()
        .findFirst()
        .filter(latest -> numberOf(latest) >= declared);
  }

  public static int versionOf(ClassNode type) {
    return latestOf(type)
        .map(MigrationMarks::numberOf)
        .or(() -> numberIn(type.visibleAnnotations))
        .orElse(1);
  }

  /**
   * The old field that each parameter takes. It is empty for an entity's key and for a parameter of
   * the type {@code Migration}, and null where the class file has no name.
   */
  public static List<String> fieldsTakenBy(Method migration, Hierarchy hierarchy) {
    List<String> names = new ArrayList<>();
    int slot = 1;
    for (Type parameter : Type.getArgumentTypes(migration.node().desc)) {
      boolean isKey =
          migration.isConstructor()
              && names.isEmpty()
              && hierarchy.isEntity(migration.owner().name);
      names.add(
          isKey || parameter.getDescriptor().equals(DESCRIPTOR)
              ? ""
              : migration.is(Opcodes.ACC_SYNTHETIC)
                  ? null
                  : JsonMembers.nameOf(migration.node(), names.size(), slot));
      slot += parameter.getSize();
    }
    return names;
  }
}
