package baton.compiler.check;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.diagnostics.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.tree.JumpInsnNode;

/**
 * Finds the uses of {@code ==} in the user's own code that could tell two equal strings apart. A
 * string has no stored identity, so Baton cannot give Java's answer to those. It is a compile error
 * if both sides are known to be strings, and otherwise an abort if they turn out to be equal ones.
 */
public final class StringTests {
  private StringTests() {}

  static void check(Application application, ViolationReporter findings) {
    for (Method method : ownMethodsWithTests(application)) {
      MethodFlow flow = new MethodFlow(method, application.hierarchy());
      EqualStrings equal = new EqualStrings(method, flow, application.hierarchy());
      for (JumpInsnNode test : Instructions.identityTests(method.node())) {
        if (flow.before(test) != null
            && Code.STRING.equals(flow.operand(test, 0).type())
            && Code.STRING.equals(flow.operand(test, 1).type())
            && equal.mayReach(test)
            && !equal.makeNoDifference(test)) {
          findings.code(
              Rule.STRING_IDENTITY, new CodeLocation(method, test), "== compares two strings");
        }
      }
    }
  }

  /** The tests in the user's code that may take equal strings for the same one. */
  public static Set<JumpInsnNode> shortcuts(Application application) {
    Set<JumpInsnNode> shortcuts = new HashSet<>();
    for (Method method : ownMethodsWithTests(application)) {
      MethodFlow flow = new MethodFlow(method, application.hierarchy());
      EqualStrings equal = new EqualStrings(method, flow, application.hierarchy());
      Instructions.identityTests(method.node()).stream()
          .filter(test -> flow.before(test) != null && equal.makeNoDifference(test))
          .forEach(shortcuts::add);
    }
    return shortcuts;
  }

  private static List<Method> ownMethodsWithTests(Application application) {
    return application.methods().stream()
        .filter(method -> !application.isDependency(method.owner()))
        .filter(method -> !Instructions.identityTests(method.node()).isEmpty())
        .toList();
  }
}
