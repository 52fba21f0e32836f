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

/** Reads {@code @Migration} on classes and constructors. */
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

  public static boolean isOn(MethodNode constructor) {
    return constructor.name.equals("<init>")
        && numberIn(constructor.visibleAnnotations).isPresent();
  }

  /** Whether it is one, and the class has another constructor for new objects. */
  public static boolean isOnlyAMigration(ClassNode type, MethodNode method) {
    return isOn(method)
        && type.methods.stream().anyMatch(each -> each.name.equals("<init>") && !isOn(each));
  }

  public static int numberOf(Method constructor) {
    return numberIn(constructor.node().visibleAnnotations).orElseThrow();
  }

  /** Lowest number first. */
  public static List<Method> constructorsOf(ClassNode type) {
    return type.methods.stream()
        .filter(MigrationMarks::isOn)
        .map(node -> new Method(type, node))
        .sorted(Comparator.comparingInt(MigrationMarks::numberOf))
        .toList();
  }

  /** The constructor that leads to the class's present version, if it still has that. */
  public static Optional<Method> latestOf(ClassNode type) {
    int declared = numberIn(type.visibleAnnotations).orElse(1);
    return constructorsOf(type).reversed().stream()
        .findFirst()
        .filter(latest -> numberOf(latest) >= declared);
  }

  /**
   * The old field that each parameter takes. It is empty for an entity's key and for a parameter of
   * the type {@code Migration}, and null where the class file has no name.
   */
  public static List<String> fieldsTakenBy(Method constructor, Hierarchy hierarchy) {
    List<String> names = new ArrayList<>();
    int slot = 1;
    for (Type parameter : Type.getArgumentTypes(constructor.node().desc)) {
      boolean isKey = names.isEmpty() && hierarchy.isEntity(constructor.owner().name);
      names.add(
          isKey || parameter.getDescriptor().equals(DESCRIPTOR)
              ? ""
              : constructor.is(Opcodes.ACC_SYNTHETIC)
                  ? null
                  : JsonMembers.nameOf(constructor.node(), names.size(), slot));
      slot += parameter.getSize();
    }
    return names;
  }
}
