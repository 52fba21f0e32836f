package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Checks what a migration of stored objects says by itself. A deploy checks the rest. */
final class MigrationCheck {
  private MigrationCheck() {}

  static void run(Application application, Diagnostics diagnostics) {
    Locations locations = new Locations(application);
    for (ClassNode type : application.classes()) {
      Set<Integer> numbers = new HashSet<>();
      for (Method migration : MigrationMarks.allOf(type)) {
        int number = MigrationMarks.numberOf(migration);
        String problem =
            numbers.add(number)
                ? problemWith(migration, application.hierarchy())
                : "has the number " + number + ", and so has another";
        if (problem != null) {
          diagnostics.error(
              Rule.MIGRATION,
              locations.of(migration),
              "a migration of %s %s".formatted(Names.simple(type.name), problem));
        }
      }
    }
  }

  /** Null if there is none. */
  private static String problemWith(Method migration, Hierarchy hierarchy) {
    ClassNode type = migration.owner();
    List<String> taken = MigrationMarks.fieldsTakenBy(migration, hierarchy);
    int number = MigrationMarks.numberOf(migration);
    if ((type.access & ACC_ENUM) != 0) {
      return "is on a member, but that of an enum belongs on the enum itself";
    } else if (number < 2) {
      return "has the number " + number + ", but a class's first migration has 2";
    } else if (migration.is(ACC_STATIC | ACC_ABSTRACT)
        || (type.access & ACC_INTERFACE) != 0
        || !migration.node().desc.endsWith(")V")) {
      return "is neither a constructor nor a void instance method of a class. One that moves waiting runs needs from and to";
    } else if (MigrationMarks.namesAWait(migration.node())) {
      return "is a constructor, but only a method can move waiting runs";
    } else if (migration.isConstructor() && inheritsState(type, hierarchy)) {
      return "is a constructor, which cannot make anew what the object has from the JDK's class. Write a method instead";
    } else if (taken.contains(null)) {
      return "has no names for its parameters. Compile with -parameters, and take a Kotlin value class as its bare value";
    }
    Type[] parameters = Type.getArgumentTypes(migration.node().desc);
    for (int i = 0; i < parameters.length; i++) {
      if (taken.get(i).matches("[^$]+") && !uses(migration, 1 + Code.slotOf(parameters, i))) {
        return "never uses its parameter %s, whose stored values would be lost. Use it, or leave it out"
            .formatted(taken.get(i));
      }
    }
    return null;
  }

  private static boolean inheritsState(ClassNode type, Hierarchy hierarchy) {
    return !hierarchy.isEntity(type.name)
        && !hierarchy
            .jdkBase(type.name)
            .matches("java/(lang/(Object|Record|Number)|util/Abstract\\w+)");
  }

  private static boolean uses(Method method, int slot) {
    return Instructions.of(method.node(), VarInsnNode.class).stream()
        .anyMatch(access -> access.var == slot && !isKotlinsNullCheck(access));
  }

  private static boolean isKotlinsNullCheck(VarInsnNode load) {
    return load.getNext() instanceof LdcInsnNode name
        && name.getNext() instanceof MethodInsnNode call
        && call.name.equals("checkNotNullParameter");
  }
}
