package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.IAND;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.ISTORE;

import baton.compiler.code.Instructions;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The constructor in which Kotlin fills in defaults. It has the parameters of the one that it
 * serves, and then masks. For each bit that is set, it stores a default in that bit's parameter.
 */
record KotlinDefaults(ConstructorCode code) {
  /** Empty if there is none, or no code needs it. */
  static Optional<KotlinDefaults> of(ConstructorCode served, List<ConstructorCode> candidates) {
    String descriptor =
        Pattern.quote(served.method.node().desc.replace(")V", ""))
            + "I+Lkotlin/jvm/internal/DefaultConstructorMarker;\\)V";
    return candidates.stream()
        .filter(
            each -> each.method.is(ACC_SYNTHETIC) && each.method.node().desc.matches(descriptor))
        .findFirst()
        .map(KotlinDefaults::new);
  }

  /** The slice that stores the default of the parameter in that slot. */
  Optional<BitSet> sliceFor(int slot) {
    int end = 0;
    for (JumpInsnNode test : Instructions.of(code.method.node(), JumpInsnNode.class)) {
      int start = code.flow.indexOf(test) + 1;
      if (start > end && test.getOpcode() == IFEQ && test.getPrevious().getOpcode() == IAND) {
        end = code.flow.indexOf(test.label);
        BitSet slice = new BitSet();
        slice.set(start, end);
        List<AbstractInsnNode> guarded = code.instructionsOf(slice);
        if (guarded.getLast() instanceof VarInsnNode store
            && store.getOpcode() >= ISTORE
            && store.var == slot) {
          return Optional.of(slice);
        }
      }
    }
    return Optional.empty();
  }
}
