package baton.compiler.lower;

import baton.compiler.application.Application;
import baton.compiler.code.OldNames;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.tree.ClassNode;

/**
 * A lambda or an anonymous class is stored under a name that begins with its host's, and nobody can
 * put {@code @Renamed} on it. So it gets the old names that follow from those of its hosts.
 */
public final class InheritOldNames {
  private InheritOldNames() {}

  /** Lambdas must be classes by now. */
  public static void run(Application application) {
    for (ClassNode type : application.classes()) {
      if (type.name.matches(".*\\$[0-9]+")) {
        inherit(type, application);
      }
    }
  }

  private static void inherit(ClassNode type, Application application) {
    Set<String> names = new LinkedHashSet<>();
    for (int end = type.name.indexOf('$'); end >= 0; end = type.name.indexOf('$', end + 1)) {
      String rest = type.name.substring(end);
      if (application.find(type.name.substring(0, end)) instanceof ClassNode host) {
        OldNames.in(host.visibleAnnotations).forEach(name -> names.add(name + rest));
      }
    }
    // A name that a class has now is that class's own.
    names.removeIf(name -> application.find(name.replace('.', '/')) != null);
    if (!names.isEmpty()) {
      type.visibleAnnotations =
          new ArrayList<>(type.visibleAnnotations == null ? List.of() : type.visibleAnnotations);
      type.visibleAnnotations.add(OldNames.annotation(List.copyOf(names)));
    }
  }
}
