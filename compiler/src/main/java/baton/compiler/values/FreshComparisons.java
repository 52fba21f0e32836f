package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP2;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Equal strings and boxes count as the same object, since either may be a copy. But Java says that
 * {@code new} and a concatenation make another. This makes {@code ==} false where one method shows
 * that.
 */
public final class FreshComparisons {
  private FreshComparisons() {}

  public static void run(Application application) {
    application.methods().forEach(FreshComparisons::rewrite);
  }

  private static void rewrite(Method method) {
    List<JumpInsnNode> tests = Instructions.identityTests(method.node());
    if (tests.isEmpty()
        || Instructions.of(method.node(), AbstractInsnNode.class).stream()
            .noneMatch(FreshComparisons::makesAValue)) {
      return;
    }
    OperandSources sources = new OperandSources(method);
    for (JumpInsnNode test : tests.stream().filter(each -> isFalse(each, sources)).toList()) {
      int opcode = test.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ;
      Instructions.replace(
          method.node(), test, new Code().op(POP2, ICONST_0).jump(opcode, test.label));
    }
  }

  private static boolean isFalse(JumpInsnNode test, OperandSources sources) {
    Set<AbstractInsnNode> left = sources.of(test, 0);
    Set<AbstractInsnNode> right = sources.of(test, 1);
    // Nothing can have got hold of a value that was made just before the test.
    boolean isJustMade =
        test.getPrevious() instanceof MethodInsnNode call
            ? call.name.equals("<init>")
            : test.getPrevious() instanceof InvokeDynamicInsnNode;
    return !right.isEmpty()
        && ((isJustMade && right.stream().allMatch(FreshComparisons::makesAValue))
            || left.stream().allMatch(one -> right.stream().allMatch(other -> differ(one, other))));
  }

  private static boolean differ(AbstractInsnNode one, AbstractInsnNode other) {
    return one != other
        && ((makesAValue(one) && (makesAValue(other) || isOlder(other)))
            || (makesAValue(other) && isOlder(one)));
  }

  /** A parameter or a literal. */
  private static boolean isOlder(AbstractInsnNode source) {
    return source instanceof VarInsnNode || source.getOpcode() == LDC;
  }

  private static boolean makesAValue(AbstractInsnNode source) {
    return source instanceof InvokeDynamicInsnNode call
        ? call.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory")
        : source.getOpcode() == NEW
            && ((TypeInsnNode) source)
                .desc.matches(
                    "java/lang/(String|Integer|Long|Short|Byte|Character|Boolean|Double|Float)");
  }
}
