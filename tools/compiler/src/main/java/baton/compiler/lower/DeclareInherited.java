package baton.compiler.lower;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.jdk.RenameLibrary;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes a class declare three kinds of method that it only inherits, each as a call of {@code
 * super}. One is an entity's default methods, so that they get gates and run inside the entity,
 * like its others. Another is a method of the JDK's that implements one of the application's
 * interfaces, so that the stages which charge for and redirect calls into the JDK have a call to
 * see.
 *
 * <p>The last is every method that the subclass of a stand-in has from the application's
 * interfaces, even an abstract one. The JVM looks in superclasses first, and would find any inner
 * method of that name, in this release's stand-in or in a later one's.
 */
public final class DeclareInherited {
  private record Inherited(ClassNode heir, Method method, String through) {}

  private DeclareInherited() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    Set<Inherited> found = new LinkedHashSet<>();
    for (ClassNode heir : hierarchy.concreteSubtypes(Hierarchy.OBJECT)) {
      for (Method declared : interfaceMethodsOf(heir, application)) {
        Method selected = hierarchy.select(heir.name, declared);
        if (hierarchy.isEntity(heir.name)
            && declared.equals(selected)
            && !selected.is(ACC_ABSTRACT)) {
          found.add(new Inherited(heir, selected, through(heir, selected, hierarchy)));
        } else if (selected != null && isOverridableInTheJdk(selected, application)) {
          found.add(new Inherited(heir, selected, heir.superName));
        }
      }
    }
    for (ClassNode heir : application.classes()) {
      if (RenameLibrary.hasStandIn(hierarchy.jdkBase(heir.name))) {
        for (Method declared : interfaceMethodsOf(heir, application)) {
          if (declared.equals(hierarchy.select(heir.name, declared))) {
            found.add(new Inherited(heir, declared, through(heir, declared, hierarchy)));
          }
        }
      }
    }
    found.forEach(inherited -> declare(inherited, hierarchy));
  }

  /** Those of the application's own interfaces. */
  private static List<Method> interfaceMethodsOf(ClassNode type, Application application) {
    return application.hierarchy().supertypes(type.name).stream()
        .map(application::find)
        .filter(supertype -> supertype != null && (supertype.access & ACC_INTERFACE) != 0)
        .flatMap(owner -> owner.methods.stream().map(node -> new Method(owner, node)))
        .filter(method -> !method.is(ACC_STATIC | ACC_PRIVATE))
        .toList();
  }

  /**
   * The methods of {@code Object} are left out, since calls of those are redirected wherever they
   * occur.
   */
  private static boolean isOverridableInTheJdk(Method method, Application application) {
    return !application.contains(method.owner().name)
        && !method.owner().name.equals(Hierarchy.OBJECT)
        && (method.owner().access & ACC_INTERFACE) == 0
        && !method.is(ACC_FINAL | ACC_ABSTRACT);
  }

  /** The direct supertype by way of which the class has the method. */
  private static String through(ClassNode heir, Method method, Hierarchy hierarchy) {
    return heir.interfaces.stream()
        .filter(direct -> hierarchy.isSubtype(direct, method.owner().name))
        .findFirst()
        .orElse(heir.superName);
  }

  private static void declare(Inherited inherited, Hierarchy hierarchy) {
    MethodNode original = inherited.method().node();
    if (inherited.method().is(ACC_ABSTRACT)) {
      int access = ACC_PUBLIC | ACC_SYNTHETIC | ACC_ABSTRACT;
      inherited
          .heir()
          .methods
          .add(new MethodNode(access, original.name, original.desc, null, null));
      return;
    }
    Code code = new Code().self().loadAll(Type.getArgumentTypes(original.desc), 1);
    code.invoke(INVOKESPECIAL, hierarchy.find(inherited.through()), original.name, original.desc);
    code.returnValue(Type.getReturnType(original.desc));
    int access = ACC_PUBLIC | ACC_SYNTHETIC | ACC_BRIDGE;
    code.define(inherited.heir(), access, original.name, original.desc);
  }
}
