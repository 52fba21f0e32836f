package baton.compiler.check.reach;

import baton.abi.OwnSerialForm;
import baton.compiler.application.Application;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * Marks the classes that have an {@link OwnSerialForm}. It runs before pruning, which drops the
 * methods that show it.
 */
final class MarkSerialForms {
  private static final Set<String> METHODS = Set.of("writeObject", "writeReplace", "writeExternal");

  private MarkSerialForms() {}

  static void run(Application application) {
    for (ClassNode type : application.classes()) {
      if (application.isDependency(type)
          && application.hierarchy().superclasses(type.name).stream()
              .filter(application::isDependency)
              .flatMap(each -> each.methods.stream())
              .anyMatch(method -> METHODS.contains(method.name))) {
        type.visitAnnotation(Type.getDescriptor(OwnSerialForm.class), true);
      }
    }
  }
}
