package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_ENUM;

import baton.compiler.application.Application;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.tree.ClassNode;

/** Checks what {@code @Migration} on a constructor says by itself. A deploy checks the rest. */
final class MigrationCheck {
  private MigrationCheck() {}

  static void run(Application application, Diagnostics diagnostics) {
    Locations locations = new Locations(application);
    for (ClassNode type : application.classes()) {
      Set<Integer> numbers = new HashSet<>();
      for (Method constructor : MigrationMarks.constructorsOf(type)) {
        int number = MigrationMarks.numberOf(constructor);
        String problem = null;
        if ((type.access & ACC_ENUM) != 0) {
          problem = "is on a constructor, but that of an enum belongs on the enum itself";
        } else if (number < 2) {
          problem = "has the number " + number + ", but a class's first migration has 2";
        } else if (!numbers.add(number)) {
          problem = "has the number " + number + ", and so has another";
        } else if (MigrationMarks.fieldsTakenBy(constructor, application.hierarchy())
            .contains(null)) {
          problem =
              "has no names for its parameters. Compile with -parameters, and take a Kotlin value class as its bare value";
        }
        if (problem != null) {
          diagnostics.error(
              Rule.MIGRATION,
              locations.of(constructor),
              "a migration of %s %s".formatted(Names.simple(type.name), problem));
        }
      }
    }
  }
}
