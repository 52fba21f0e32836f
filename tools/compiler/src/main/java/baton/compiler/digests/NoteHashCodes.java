package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.IRETURN;

import baton.abi.values.HashEscapes;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;

/** Makes each {@code hashCode} tell {@link HashEscapes} that it was called. */
public final class NoteHashCodes {
  private NoteHashCodes() {}

  /**
   * It comes after the passes that add or copy such methods.
   *
   * @param keepers the classes whose hash codes may be kept in stored state
   */
  public static void run(Application application, Set<String> keepers) {
    for (Method method : application.methods()) {
      InsnList code = method.node().instructions;
      if (method.isStatic()
          || code.size() == 0
          || !(method.node().name + method.node().desc).matches("hashCode(\\$.*)?\\(\\)I")) {
        continue;
      }
      boolean keeps = keepers.contains(method.owner().name);
      for (AbstractInsnNode instruction : code.toArray()) {
        if (keeps && instruction.getOpcode() == IRETURN) {
          code.insertBefore(instruction, new Code().call(HashEscapes.class, "kept").instructions());
        }
      }
      code.insert(
          new Code().self().call(HashEscapes.class, keeps ? "keeping" : "asked").instructions());
    }
  }
}
