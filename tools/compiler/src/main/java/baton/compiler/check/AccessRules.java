package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.code.Names;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;

/**
 * The JVM's rules for linking to a member that exists (JVMS 5.4.4). Code breaks them only if it was
 * compiled against another release of a library than the one that it is deployed with.
 */
final class AccessRules {
  private final Application application;
  private final Hierarchy hierarchy;

  AccessRules(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  /** Why the JVM would refuse to link that instruction, or null if it would not. */
  String obstacleAt(CodeLocation site) {
    ClassNode user = site.method().owner();
    if (CallTarget.of(site.instruction()) instanceof CallTarget call
        && call.resolve(hierarchy) instanceof Method method) {
      boolean isStatic = call.opcode() == INVOKESTATIC;
      String why = obstacle(user, call.owner(), method.owner(), method.node().access, isStatic);
      return why == null ? null : method + why;
    } else if (site.instruction() instanceof FieldInsnNode use
        && hierarchy.resolve(use) instanceof Field field) {
      boolean isStatic = use.getOpcode() <= PUTSTATIC;
      String why = obstacle(user, use.owner, field.owner(), field.node().access, isStatic);
      return why == null ? null : field + why;
    }
    return null;
  }

  private String obstacle(
      ClassNode user, String named, ClassNode declaring, int access, boolean isUsedAsStatic) {
    if (!application.contains(declaring.name)) {
      return null; // The allow-list has only what the JDK's users can reach.
    } else if (isUsedAsStatic != ((access & ACC_STATIC) != 0)) {
      return isUsedAsStatic ? " is not static" : " is static";
    }
    ClassNode namedClass = application.find(named);
    boolean seesClass =
        namedClass == null
            || (namedClass.access & ACC_PUBLIC) != 0
            || packageOf(namedClass).equals(packageOf(user));
    return seesClass && seesMember(user, declaring, access)
        ? null
        : " is not accessible from " + Names.simple(user.name);
  }

  private boolean seesMember(ClassNode user, ClassNode declaring, int access) {
    if ((access & ACC_PRIVATE) != 0) {
      return nestOf(user).equals(nestOf(declaring));
    }
    return (access & ACC_PUBLIC) != 0
        || packageOf(user).equals(packageOf(declaring))
        || ((access & ACC_PROTECTED) != 0 && hierarchy.isSubtype(user.name, declaring.name));
  }

  private static String nestOf(ClassNode type) {
    return type.nestHostClass == null ? type.name : type.nestHostClass;
  }

  private static String packageOf(ClassNode type) {
    return type.name.substring(0, type.name.lastIndexOf('/') + 1);
  }
}
