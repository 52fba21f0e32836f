package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Hierarchy;
import baton.review.upgrade.FieldUses;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The code that javac writes in another way for each target release, and that a digest leaves out.
 */
final class ReleaseIdioms {
  private static final Pattern UNMATCHED_SWITCH =
      Pattern.compile("java/lang/(MatchException|IncompatibleClassChangeError)");
  private static final Set<String> METHODS_OF_OBJECT =
      Set.of(
          "toString()Ljava/lang/String;",
          "hashCode()I",
          "equals(Ljava/lang/Object;)Z",
          "getClass()Ljava/lang/Class;");

  private ReleaseIdioms() {}

  /**
   * These are the exception of an exhaustive switch, and a constructor's check and store of its
   * enclosing object.
   */
  static Set<AbstractInsnNode> in(MethodNode method) {
    List<AbstractInsnNode> code =
        Stream.of(method.instructions.toArray()).filter(each -> each.getOpcode() >= 0).toList();
    Set<AbstractInsnNode> idioms = new HashSet<>();
    for (int start = 0; start < code.size(); start++) {
      List<AbstractInsnNode> rest = code.subList(start, code.size());
      idioms.addAll(rest.subList(0, lengthOfException(rest)));
      if (method.name.equals("<init>")) {
        idioms.addAll(rest.subList(0, lengthOfOuter(rest)));
      }
    }
    return idioms;
  }

  /** From release 18 on, a call of one of Object's methods names the receiver's interface. */
  static AbstractInsnNode asOfRelease17(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
            && call.getOpcode() == INVOKEINTERFACE
            && METHODS_OF_OBJECT.contains(call.name + call.desc)
        ? new MethodInsnNode(INVOKEVIRTUAL, Hierarchy.OBJECT, call.name, call.desc)
        : instruction;
  }

  private static int lengthOfException(List<AbstractInsnNode> code) {
    if (!(code.getFirst() instanceof TypeInsnNode made
        && UNMATCHED_SWITCH.matcher(made.desc).matches())) {
      return 0;
    }
    return Math.max(
        lengthOf(code, NEW, DUP, INVOKESPECIAL),
        lengthOf(code, NEW, DUP, ACONST_NULL, ACONST_NULL, INVOKESPECIAL));
  }

  private static int lengthOfOuter(List<AbstractInsnNode> code) {
    int length =
        Math.max(
            lengthOf(code, ALOAD, ALOAD, PUTFIELD),
            lengthOf(code, ALOAD, ALOAD, DUP, INVOKESTATIC, POP, PUTFIELD));
    return length > 0 && FieldUses.isOuter(((FieldInsnNode) code.get(length - 1)).name)
        ? length
        : lengthOf(code, ALOAD, DUP, INVOKESTATIC, POP, POP);
  }

  /** Zero unless the code begins with those. */
  private static int lengthOf(List<AbstractInsnNode> code, int... opcodes) {
    int[] first =
        code.stream().limit(opcodes.length).mapToInt(AbstractInsnNode::getOpcode).toArray();
    return Arrays.equals(first, opcodes) ? opcodes.length : 0;
  }
}
