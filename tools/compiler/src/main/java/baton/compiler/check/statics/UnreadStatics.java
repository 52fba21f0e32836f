package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;

/**
 * Drops the writes to a dependency's static number or flag that nothing which can run ever reads,
 * such as a note that the library is in use, for a check in a method that was pruned.
 */
public final class UnreadStatics {
  private UnreadStatics() {}

  public static void dropWrites(Application application) {
    Set<Field> read =
        application.methods().stream()
            .flatMap(method -> Instructions.of(method.node(), FieldInsnNode.class).stream())
            .filter(access -> access.getOpcode() == GETSTATIC)
            .map(application.hierarchy()::resolve)
            .collect(Collectors.toSet());
    for (Method method : application.methods()) {
      for (FieldInsnNode access : Instructions.of(method.node(), FieldInsnNode.class)) {
        if (access.getOpcode() == PUTSTATIC
            && access.desc.length() == 1
            && application.hierarchy().resolve(access) instanceof Field field
            && field.owner() == method.owner()
            && application.isDependency(field.owner())
            && !read.contains(field)) {
          method
              .node()
              .instructions
              .set(access, new InsnNode(access.desc.matches("[JD]") ? POP2 : POP));
        }
      }
    }
  }
}
