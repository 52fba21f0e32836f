package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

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
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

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
      EqualStrings equal = new EqualStrings(method, flow, application);
      for (JumpInsnNode test : Instructions.identityTests(method.node())) {
        if (flow.before(test) != null
            && Code.STRING.equals(flow.operand(test, 0).type())
            && Code.STRING.equals(flow.operand(test, 1).type())
            && equal.mayReach(test)
            && !equal.makeNoDifference(test)) {
          report(new CodeLocation(method, test), findings);
        }
      }
    }
  }

  /** No deploy may edit a lambda or an anonymous class that is stored, so those get a warning. */
  private static void report(CodeLocation site, ViolationReporter findings) {
    String what = "== compares two strings";
    if (mayBeStored(site.method())) {
      findings.warn(
          Rule.STRING_IDENTITY, site, what + ", and aborts if they are equal. Use equals.");
    } else {
      findings.code(Rule.STRING_IDENTITY, site, what);
    }
  }

  private static boolean mayBeStored(Method method) {
    ClassNode type = method.owner();
    return type.innerClasses.stream()
            .anyMatch(inner -> inner.name.equals(type.name) && inner.innerName == null)
        || type.methods.stream()
            .flatMap(maker -> Instructions.of(maker, InvokeDynamicInsnNode.class).stream())
            .anyMatch(lambda -> hasBody(lambda, method) && !isUsedAtOnce(lambda));
  }

  private static boolean hasBody(InvokeDynamicInsnNode lambda, Method method) {
    return method.is(ACC_SYNTHETIC)
        && Stream.of(lambda.bsmArgs)
            .anyMatch(
                each -> each instanceof Handle body && body.getName().equals(method.node().name));
  }

  private static boolean isUsedAtOnce(AbstractInsnNode lambda) {
    AbstractInsnNode next = lambda.getNext();
    while (next.getOpcode() < 0) {
      next = next.getNext();
    }
    return next instanceof MethodInsnNode call
        && (call.owner + "." + call.name)
            .matches("java/util/(stream/.*|Optional.*|.*\\.(forEach|removeIf))");
  }

  /** The tests in the user's code that may take equal strings for the same one. */
  public static Set<JumpInsnNode> shortcuts(Application application) {
    return shortcuts(application, ownMethodsWithTests(application), true);
  }

  /** The tests, in dependencies too, whose answer does not matter for any two equal objects. */
  public static Set<JumpInsnNode> shortcutsForAnyClass(Application application) {
    return shortcuts(application, methodsWithTests(application).toList(), false);
  }

  private static Set<JumpInsnNode> shortcuts(
      Application application, List<Method> methods, boolean areStrings) {
    Set<JumpInsnNode> shortcuts = new HashSet<>();
    for (Method method : methods) {
      MethodFlow flow = new MethodFlow(method, application.hierarchy());
      EqualStrings equal = new EqualStrings(method, flow, application, areStrings);
      Instructions.identityTests(method.node()).stream()
          .filter(test -> flow.before(test) != null && equal.makeNoDifference(test))
          .forEach(shortcuts::add);
    }
    return shortcuts;
  }

  private static List<Method> ownMethodsWithTests(Application application) {
    return methodsWithTests(application)
        .filter(method -> !application.isDependency(method.owner()))
        .toList();
  }

  private static Stream<Method> methodsWithTests(Application application) {
    return application.methods().stream()
        .filter(method -> !Instructions.identityTests(method.node()).isEmpty());
  }
}
