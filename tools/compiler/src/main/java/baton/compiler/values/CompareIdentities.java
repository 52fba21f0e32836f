package baton.compiler.values;

import static org.objectweb.asm.Opcodes.*;

import baton.abi.util.Identity;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Rewrites {@code ==} on objects that may have passed between entities. Such an object is copied,
 * but in plain Java it would be one object, so {@code ==} must be true of the original and its
 * copy.
 */
public final class CompareIdentities {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Set<JumpInsnNode> shortcuts;
  private final Set<JumpInsnNode> generalShortcuts;
  private final Set<String> compared = new TreeSet<>();

  private CompareIdentities(
      Application application, Set<JumpInsnNode> shortcuts, Set<JumpInsnNode> generalShortcuts) {
    this.application = application;
    this.shortcuts = shortcuts;
    this.generalShortcuts = generalShortcuts;
    hierarchy = application.hierarchy();
  }

  /**
   * Returns the application's classes that may be on both sides of an {@code ==}. Equal strings
   * count as the same in a dependency, and in the user's tests that are among the shortcuts. The
   * general shortcuts may be false of any two objects that are alike.
   */
  public static Set<String> run(
      Application application, Set<JumpInsnNode> shortcuts, Set<JumpInsnNode> generalShortcuts) {
    CompareIdentities pass = new CompareIdentities(application, shortcuts, generalShortcuts);
    application.methods().forEach(pass::rewrite);
    return pass.compared;
  }

  private void rewrite(Method method) {
    if (Instructions.calls(method.node()).stream().anyMatch(this::comparesWhatItHolds)) {
      hierarchy.subtypes("java/lang/Record").forEach(type -> compared.add(type.name));
    }
    List<JumpInsnNode> jumps = Instructions.identityTests(method.node());
    MethodFlow flow = jumps.isEmpty() ? null : new MethodFlow(method, hierarchy);
    for (JumpInsnNode jump : jumps) {
      Slot left = flow.operand(jump, 1);
      Slot right = flow.operand(jump, 0);
      if (isNeverCopied(left) || isNeverCopied(right)) {
        continue;
      }
      Code code = new Code();
      if (isShortcutInEquals(method, jump, left, right)) {
        code.call(Identity.class, "isSurelySame");
      } else {
        boolean isByValue = application.isDependency(method.owner()) || shortcuts.contains(jump);
        if (generalShortcuts.contains(jump) || precedesOrInEquals(method, jump, left, right)) {
          code.call(Identity.class, "isKnownSame");
        } else {
          code.call(Identity.class, isByValue ? "same" : "sameUnlessEqualStrings");
        }
        String rightType = right.type().getInternalName();
        hierarchy.subtypes(left.type().getInternalName()).stream()
            .filter(type -> hierarchy.isSubtype(type.name, rightType))
            .forEach(type -> compared.add(type.name));
      }
      code.jump(jump.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ, jump.label);
      Instructions.replace(method.node(), jump, code);
    }
  }

  private boolean comparesWhatItHolds(MethodInsnNode call) {
    return call.name.startsWith("compareAnd")
        && hierarchy.isSubtype(call.owner, "java/util/concurrent/atomic/AtomicReference");
  }

  /**
   * Whether the value is of a kind that plain {@code ==} is right for. Entities count as such here,
   * since a later pass makes {@code ==} compare their keys.
   */
  private boolean isNeverCopied(Slot slot) {
    String type = slot.type().getInternalName();
    return slot.isNull()
        || type.equals("java/lang/Class")
        || hierarchy.isSubtype(type, "java/lang/Enum")
        || hierarchy.isEntity(type);
  }

  /**
   * Whether this is the usual {@code if (this == other) return true;} in an {@code equals}. The
   * real comparison that follows gives the same answer, so it needs no rewriting.
   */
  private static boolean isShortcutInEquals(
      Method method, JumpInsnNode jump, Slot left, Slot right) {
    AbstractInsnNode next = nextInstruction(jump);
    return method.node().name.equals("equals")
        && (left.isThis() || right.isThis())
        && jump.getOpcode() == IF_ACMPNE
        && next.getOpcode() == ICONST_1
        && nextInstruction(next).getOpcode() == IRETURN
        && nextInstruction(jump.label).getOpcode() != ICONST_0;
  }

  /** The other usual form, {@code return this == other || ...}. */
  private static boolean precedesOrInEquals(
      Method method, JumpInsnNode jump, Slot left, Slot right) {
    return method.node().name.equals("equals")
        && (left.isThis() || right.isThis())
        && jump.getOpcode() == IF_ACMPEQ
        && nextInstruction(jump.label).getOpcode() == ICONST_1
        && nextInstruction(jump).getOpcode() != ICONST_0;
  }

  private static AbstractInsnNode nextInstruction(AbstractInsnNode instruction) {
    AbstractInsnNode next = instruction.getNext();
    return next.getOpcode() >= 0 ? next : nextInstruction(next);
  }
}
