package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.SWAP;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.Substitutes;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * that, with the help of those that it calls. A {@code compareAndSet} that expects such a value
 * fails.
 */
public final class FreshComparisons {
  private final Application application;
  private final Map<Method, Boolean> returnsNewString = new HashMap<>();

  private FreshComparisons(Application application) {
    this.application = application;
  }

  public static void run(Application application) {
    application.methods().forEach(new FreshComparisons(application)::rewrite);
  }

  private void rewrite(Method method) {
    List<JumpInsnNode> tests = Instructions.identityTests(method.node());
    List<MethodInsnNode> swaps =
        Instructions.calls(method.node()).stream().filter(this::isCompareAndSet).toList();
    if ((tests.isEmpty() && swaps.isEmpty())
        || Instructions.of(method.node(), AbstractInsnNode.class).stream()
            .noneMatch(this::makesAValue)) {
      return;
    }
    OperandSources sources = new OperandSources(method);
    List<MethodInsnNode> failing = swaps.stream().filter(each -> mustFail(each, sources)).toList();
    for (JumpInsnNode test : tests.stream().filter(each -> isFalse(each, sources)).toList()) {
      int opcode = test.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ;
      Instructions.replace(
          method.node(), test, new Code().op(POP2, ICONST_0).jump(opcode, test.label));
    }
    for (MethodInsnNode swap : failing) {
      Code expectAnother = new Code().op(SWAP, POP);
      expectAnother.allocate(Hierarchy.OBJECT).construct(Hierarchy.OBJECT).op(SWAP);
      method.node().instructions.insertBefore(swap, expectAnother.instructions());
    }
  }

  private boolean isCompareAndSet(MethodInsnNode call) {
    return call.name.matches("compareAnd(Set|Exchange)")
        && application.hierarchy().resolve(call) instanceof Method declared
        && declared.owner().name.startsWith(Substitutes.PACKAGE + "AtomicReference");
  }

  /** Whether it expects a new value that nothing else has got hold of. */
  private boolean mustFail(MethodInsnNode swap, OperandSources sources) {
    int last = Instructions.operandCount(swap) - 1;
    Set<AbstractInsnNode> expected = sources.of(swap, last - 1);
    return expected.stream().allMatch(this::makesAValue)
        && Collections.disjoint(expected, sources.of(swap, last))
        && !sources.mayHandOnBefore(swap, expected);
  }

  private boolean isFalse(JumpInsnNode test, OperandSources sources) {
    Set<AbstractInsnNode> left = sources.of(test, 0);
    Set<AbstractInsnNode> right = sources.of(test, 1);
    // Nothing can have got hold of a value that was made just before the test.
    boolean isJustMade =
        test.getPrevious() instanceof MethodInsnNode call
            ? call.name.equals("<init>")
            : test.getPrevious() instanceof InvokeDynamicInsnNode;
    return !right.isEmpty()
        && ((isJustMade && right.stream().allMatch(this::makesAValue))
            || left.stream()
                .allMatch(
                    one ->
                        right.stream()
                            .allMatch(
                                other ->
                                    isNewerThan(one, other, test, sources)
                                        || isNewerThan(other, one, test, sources))));
  }

  /**
   * Whether the one makes a value that the other cannot have got hold of by the time of the test.
   */
  private boolean isNewerThan(
      AbstractInsnNode one, AbstractInsnNode other, JumpInsnNode test, OperandSources sources) {
    return one != other
        && makesAValue(one)
        && (makesAValue(other) || isOlder(other) || !sources.mayHandOnBefore(test, Set.of(one)));
  }

  /** A parameter or a literal. */
  private static boolean isOlder(AbstractInsnNode source) {
    return source instanceof VarInsnNode || source.getOpcode() == LDC;
  }

  private boolean returnsNewString(Method method) {
    if (!returnsNewString.containsKey(method)) {
      returnsNewString.put(method, false); // For recursion.
      if (application.contains(method.owner().name) && method.node().instructions.size() > 0) {
        OperandSources sources = new OperandSources(method);
        boolean isNew =
            Instructions.of(method.node(), AbstractInsnNode.class).stream()
                .filter(Instructions::isReturn)
                .allMatch(
                    exit ->
                        sources.of(exit, 0).stream().allMatch(this::makesAValue)
                            && !sources.mayHandOnBefore(exit, sources.of(exit, 0)));
        returnsNewString.put(method, isNew);
      }
    }
    return returnsNewString.get(method);
  }

  private boolean makesAValue(AbstractInsnNode source) {
    if (source instanceof MethodInsnNode call) {
      // Behind an interface or one of the JDK's classes may be code that is not the application's.
      return call.desc.endsWith(")Ljava/lang/String;")
          && !call.itf
          && application.hierarchy().resolve(call) instanceof Method declared
          && returnsNewString(declared)
          && application.hierarchy().targets(call).stream().allMatch(this::returnsNewString);
    }
    return source instanceof InvokeDynamicInsnNode call
        ? call.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory")
        : source.getOpcode() == NEW
            && ((TypeInsnNode) source)
                .desc.matches(
                    "java/lang/(String|Integer|Long|Short|Byte|Character|Boolean|Double|Float)");
  }
}
