package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.LinkedHashSet;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes {@code modCount} part of the state of an application's own {@code AbstractList}. The class
 * gets a field of that name, which is stored and undone like any other. Each write to it also goes
 * to the JDK's field, which the JDK's iterators read and never write.
 */
public final class ModificationCounts {
  private static final String LIST = "java/util/AbstractList";
  private static final String NAME = "modCount";

  private ModificationCounts() {}

  /** Whether code in this class may use that field of the JDK's. */
  public static boolean isSupported(ClassNode user, Field field, Hierarchy hierarchy) {
    return field.owner().name.equals(LIST)
        && hierarchy.jdkBase(user.name).matches("java/util/Abstract(Sequential)?List");
  }

  /** Must come before fields get their barriers. Returns the classes that have gained the field. */
  public static Set<ClassNode> declare(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    Set<ClassNode> roots = new LinkedHashSet<>();
    for (Method method : application.methods()) {
      for (FieldInsnNode access : Instructions.of(method.node(), FieldInsnNode.class)) {
        if (hierarchy.resolve(access) instanceof Field field && field.owner().name.equals(LIST)) {
          ClassNode root =
              hierarchy.superclasses(method.owner().name).stream()
                  .filter(type -> application.contains(type.name))
                  .toList()
                  .getLast();
          access.owner = root.name;
          roots.add(root);
        }
      }
    }
    roots.forEach(
        root -> root.fields.add(new FieldNode(ACC_PUBLIC | ACC_SYNTHETIC, NAME, "I", null, null)));
    return roots;
  }

  /** By now only a class's own setter, undo and decoder write the field. */
  public static void copyWritesToTheJdk(Set<ClassNode> roots) {
    for (ClassNode root : roots) {
      for (MethodNode method : root.methods) {
        for (FieldInsnNode access : Instructions.of(method, FieldInsnNode.class)) {
          if (access.getOpcode() == PUTFIELD
              && access.owner.equals(root.name)
              && access.name.equals(NAME)) {
            Code copy = new Code().op(DUP2).field(PUTFIELD, LIST, NAME, Type.INT_TYPE);
            method.instructions.insertBefore(access, copy.instructions());
          }
        }
      }
    }
  }
}
