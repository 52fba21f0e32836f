package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Locations;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.code.Names;
import baton.compiler.code.OldNames;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.ClassNode;

/** Checks that an old name means one thing, since objects may be stored under it for good. */
final class RenamedCheck {
  private final Diagnostics diagnostics;
  private final Locations locations;

  private RenamedCheck(Application application, Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    locations = new Locations(application);
  }

  static void run(Application application, Diagnostics diagnostics) {
    RenamedCheck check = new RenamedCheck(application, diagnostics);
    List<ClassNode> own =
        application.classes().stream()
            .filter(type -> !application.isDependency(type))
            .filter(type -> application.hierarchy().isLoadable(type.name))
            .toList();
    check.checkClasses(own);
    for (ClassNode type : own) {
      check.checkFields(TypeUse.instanceFields(application, type.name));
      check.checkFields(
          type.fields.stream()
              .map(node -> new Field(type, node))
              .filter(field -> field.is(ACC_STATIC))
              .toList());
    }
  }

  private void checkClasses(List<ClassNode> classes) {
    Map<String, ClassNode> owners = new HashMap<>();
    classes.forEach(type -> owners.put(Names.binary(type.name), type));
    for (ClassNode type : classes) {
      for (String name : OldNames.in(type.visibleAnnotations)) {
        ClassNode owner = owners.computeIfAbsent(name, _ -> type);
        if (owner != type) {
          refuse(locations.of(type), name, Names.simple(type.name), Names.simple(owner.name));
        }
      }
    }
  }

  private void checkFields(List<Field> fields) {
    Map<String, Field> owners = new HashMap<>();
    fields.forEach(field -> owners.put(field.node().name, field));
    for (Field field : fields) {
      for (String name : OldNames.in(field.node().visibleAnnotations)) {
        Field owner = owners.computeIfAbsent(name, _ -> field);
        if (!owner.equals(field)) {
          refuse(locations.of(field), name, field, owner);
        }
      }
    }
  }

  private void refuse(Location where, String name, Object renamed, Object other) {
    diagnostics.error(
        Rule.DUPLICATE_NAME,
        where,
        "what was stored as %s could be %s, by its @Renamed, or %s"
            .formatted(name, renamed, other));
  }
}
