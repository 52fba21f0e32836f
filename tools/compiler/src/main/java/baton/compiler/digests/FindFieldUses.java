package baton.compiler.digests;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.FieldUses;
import java.util.HashSet;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;

/** Finds the {@link FieldUses} of an application. */
public final class FindFieldUses {
  private FindFieldUses() {}

  public static FieldUses of(Application application) {
    FieldUses uses = new FieldUses(new HashSet<>(), new HashSet<>());
    for (ClassNode type : application.classes()) {
      type.fields.stream()
          .filter(field -> FieldUses.isOuter(field.name))
          .forEach(field -> uses.unreadOuters().add(nameOf(type.name, field.name)));
    }
    for (Method method : application.methods()) {
      Instructions.of(method.node(), FieldInsnNode.class).stream()
          .filter(access -> access.getOpcode() == Opcodes.GETFIELD)
          .forEach(read -> uses.unreadOuters().remove(nameOf(read.owner, read.name)));
    }
    new ComparedStatics(application)
        .all()
        .forEach(
            field -> uses.comparedStatics().add(nameOf(field.owner().name, field.node().name)));
    return uses;
  }

  private static String nameOf(String owner, String field) {
    return Names.binary(owner) + "." + field;
  }
}
