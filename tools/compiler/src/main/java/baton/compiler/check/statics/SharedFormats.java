package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.compiler.check.reach.CodeLocation;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import java.text.Format;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldInsnNode;

/**
 * Lets requests share a static {@code DecimalFormat}. It changes its own fields as it formats, but
 * never in a way that shows. So a read of it that is used only to format or parse is given a clone,
 * and does not count as a use of the original.
 */
final class SharedFormats {
  private SharedFormats() {}

  static boolean isOnlyUsedToFormat(CodeLocation read) {
    if (!(read.instruction() instanceof FieldInsnNode access)
        || access.getOpcode() != GETSTATIC
        || !access.desc.matches("Ljava/text/(Decimal|Number)Format;")) {
      return false;
    }
    ReachingDefinitions origins = new ReachingDefinitions(read.method(), false);
    // The value lies on the stack until one call takes it, and must be that call's receiver.
    return access.getNext().getOpcode() != DUP
        && Instructions.calls(read.method().node()).stream()
            .anyMatch(
                call ->
                    call.getOpcode() == INVOKEVIRTUAL
                        && call.name.matches("format|parse|clone")
                        && call.owner.startsWith("java/text/")
                        && origins
                            .ofOperand(call, Type.getArgumentCount(call.desc))
                            .equals(Set.of(access)));
  }

  static void cloneAfter(CodeLocation read) {
    Code clone =
        new Code()
            .call(Format.class, "clone")
            .cast(Type.getType(((FieldInsnNode) read.instruction()).desc));
    read.method().node().instructions.insert(read.instruction(), clone.instructions());
  }
}
