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

  private static final String MARK = Type.getDescriptor(OwnSerialForm.class);

  private MarkSerialForms() {}

  static void run(Application application) {
    for (ClassNode type : application.classes()) {
      if (application.isDependency(type)
          && !isMarked(type)
          && hasOwnSerialForm(application, type)) {
        type.visitAnnotation(MARK, true);
      }
    }
  }

  /** Whether it is, or extends, a dependency's class that serialises itself. */
  static boolean hasOwnSerialForm(Application application, ClassNode type) {
    return application.hierarchy().superclasses(type.name).stream()
        .filter(application::isDependency)
        .anyMatch(
            each ->
                isMarked(each)
                    || each.methods.stream().anyMatch(method -> METHODS.contains(method.name)));
  }

  private static boolean isMarked(ClassNode type) {
    return type.visibleAnnotations != null
        && type.visibleAnnotations.stream().anyMatch(each -> each.desc.equals(MARK));
  }
}
