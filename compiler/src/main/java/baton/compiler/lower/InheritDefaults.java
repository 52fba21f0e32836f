package baton.compiler.lower;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import java.util.LinkedHashSet;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes each entity class declare the default methods that it inherits, so that they run inside the
 * entity like its other methods.
 */
public final class InheritDefaults {
  private record Inherited(ClassNode entity, Method method, String through) {}

  private InheritDefaults() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    Set<Inherited> found = new LinkedHashSet<>();
    for (ClassNode entity : hierarchy.entityClasses()) {
      for (String supertype : hierarchy.supertypes(entity.name)) {
        if (application.contains(supertype) && hierarchy.isInterface(supertype)) {
          for (MethodNode node : application.find(supertype).methods) {
            Method method = new Method(application.find(supertype), node);
            if (!method.is(ACC_STATIC | ACC_PRIVATE | ACC_ABSTRACT)
                && method.equals(hierarchy.select(entity.name, method))) {
              found.add(new Inherited(entity, method, through(entity, method, hierarchy)));
            }
          }
        }
      }
    }
    found.forEach(inherited -> declare(inherited, hierarchy));
  }

  /** The direct supertype by way of which the class has the method. */
  private static String through(ClassNode entity, Method method, Hierarchy hierarchy) {
    return entity.interfaces.stream()
        .filter(direct -> hierarchy.isSubtype(direct, method.owner().name))
        .findFirst()
        .orElse(entity.superName);
  }

  private static void declare(Inherited inherited, Hierarchy hierarchy) {
    MethodNode original = inherited.method().node();
    Code code = new Code().self().loadAll(Type.getArgumentTypes(original.desc), 1);
    code.invoke(INVOKESPECIAL, hierarchy.find(inherited.through()), original.name, original.desc);
    code.returnValue(Type.getReturnType(original.desc));
    int access = ACC_PUBLIC | ACC_SYNTHETIC | ACC_BRIDGE;
    code.define(inherited.entity(), access, original.name, original.desc);
  }
}
