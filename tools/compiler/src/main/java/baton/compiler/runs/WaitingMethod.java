package baton.compiler.runs;

import baton.abi.CompiledWait;
import baton.compiler.application.Method;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * A {@code run()} or a private method that waits, and all that must be known to rewrite it.
 *
 * @param returns the types on the stack at each return, lowest first
 */
record WaitingMethod(
    Method method, List<Wait> waits, List<Call> calls, Map<AbstractInsnNode, List<Type>> returns) {
  /**
   * A named variable. The name of its field is unique within its method at one site.
   *
   * @param mayBeFolded whether kotlinc knew its value there, and so may have left out a test of it
   */
  record Variable(String fieldName, LocalVariableNode node, boolean mayBeFolded) {
    Variable(String fieldName, LocalVariableNode node) {
      this(fieldName, node, false);
    }

    Type type() {
      return Type.getType(node.desc);
    }

    /** Whether it is the answer that is awaited. */
    boolean isAnswer() {
      return fieldName.equals(CompiledWait.ANSWER_FIELD);
    }
  }

  /** A local with no name, which can be made again. The store puts it back. */
  record Temporary(Recipe recipe, int storeOpcode, int slot) {}

  /**
   * A place where the method may stop, and what it needs to go on from there.
   *
   * @param stack the types of all operands before the site, lowest first
   * @param pending the operands that stay on the stack beneath those of the site
   */
  record Site(
      MethodInsnNode call,
      List<Type> stack,
      List<Recipe> pending,
      List<Variable> variables,
      List<Temporary> temporaries) {}

  /**
   * @param condition makes the condition just before the call, or is null
   * @param captures the operands of that instruction
   * @param answerType the generic signature of what it awaits, or null if none is known
   */
  record Wait(
      Site site,
      WaitKind kind,
      String name,
      InvokeDynamicInsnNode condition,
      List<Recipe> captures,
      String answerType) {}

  /** A call of a private method that waits. */
  record Call(Site site, WaitingMethod callee) {}

  /** This method, and then all that it leads to. */
  Stream<WaitingMethod> withCallees() {
    return Stream.concat(
        Stream.of(this), calls.stream().flatMap(call -> call.callee.withCallees()));
  }
}
