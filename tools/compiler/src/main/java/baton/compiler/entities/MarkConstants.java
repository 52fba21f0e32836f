package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.abi.ConstantEntity;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.OptIns;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Marks the entity classes whose fields are all final and hold nothing that can change. It must
 * come before the stages that take "final" off fields.
 */
public final class MarkConstants {
  private static final Set<String> PLAIN_CLASSES =
      Set.of(
          "java/lang/String",
          "java/lang/Boolean",
          "java/lang/Integer",
          "java/lang/Long",
          "java/time/Duration",
          "java/time/Instant",
          "java/time/LocalDate");

  private MarkConstants() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    for (ClassNode entity : hierarchy.entityClasses()) {
      boolean isConstant =
          hierarchy.superclasses(entity.name).stream()
              .filter(type -> application.contains(type.name))
              .flatMap(type -> type.fields.stream())
              .allMatch(field -> (field.access & ACC_STATIC) != 0 || isFixed(field, hierarchy));
      if (isConstant && !hierarchy.isSubtype(entity.name, OptIns.DELETABLE)) {
        entity.visitAnnotation(Type.getDescriptor(ConstantEntity.class), true);
      }
    }
  }

  private static boolean isFixed(FieldNode field, Hierarchy hierarchy) {
    Type type = Type.getType(field.desc);
    if ((field.access & ACC_FINAL) == 0 || type.getSort() == Type.ARRAY) {
      return false;
    }
    return type.getSort() != Type.OBJECT
        || PLAIN_CLASSES.contains(type.getInternalName())
        || hierarchy.isEntity(type.getInternalName())
        || hierarchy.isSubtype(type.getInternalName(), "java/lang/Enum");
  }
}
