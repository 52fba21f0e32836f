package baton.compiler.digests;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.code.ReachingDefinitions;
import baton.steps.upgrade.FieldUses;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;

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
      if (!application.isDependency(method.owner())) {
        staticsComparedIn(method)
            .flatMap(read -> Stream.ofNullable(application.hierarchy().resolve(read)))
            .forEach(
                field -> uses.comparedStatics().add(nameOf(field.owner().name, field.node().name)));
      }
    }
    return uses;
  }

  private static Stream<FieldInsnNode> staticsComparedIn(Method method) {
    List<JumpInsnNode> tests = Instructions.identityTests(method.node());
    if (tests.isEmpty()) {
      return Stream.empty();
    }
    ReachingDefinitions origins = new ReachingDefinitions(method, true);
    return tests.stream()
        .flatMap(test -> Stream.of(origins.ofOperand(test, 0), origins.ofOperand(test, 1)))
        .flatMap(Set::stream)
        .filter(origin -> origin.getOpcode() == Opcodes.GETSTATIC)
        .map(FieldInsnNode.class::cast);
  }

  private static String nameOf(String owner, String field) {
    return Names.binary(owner) + "." + field;
  }
}
