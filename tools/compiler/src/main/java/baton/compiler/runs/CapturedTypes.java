package baton.compiler.runs;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.application.ValueClasses;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.InferredType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The types of the variables that Kotlin's local classes capture. Like those that a run stores,
 * they are in no metadata, so each is inferred where its class is made.
 */
public final class CapturedTypes {
  private CapturedTypes() {}

  /** A new map, by {@link InferredType#keyOf}. No method may have been rewritten yet. */
  public static Map<String, InferredType> of(Application application) {
    Map<String, InferredType> types = new HashMap<>();
    VariableTypes variables = new VariableTypes(application);
    for (Method method : application.methods()) {
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        for (LocalVariableNode variable : capturedBy(call, method, application)) {
          TypeInference inference = TypeInference.of(method, application.hierarchy());
          types.putIfAbsent(
              InferredType.keyOf(Names.binary(call.owner), "$" + variable.name),
              variables.inKotlin(variable, method, call, inference));
        }
      }
    }
    return types;
  }

  /** A class with only a number is left out, since a deploy compares its code. */
  private static List<LocalVariableNode> capturedBy(
      MethodInsnNode call, Method method, Application application) {
    if (call.name.equals("<init>")
        && !application.isDependency(method.owner())
        && call.owner.startsWith(method.owner().name + "$")
        && !call.owner.matches(".*\\$[0-9]+")
        && application.find(call.owner) instanceof ClassNode local
        && method.node().name.equals(local.outerMethod)
        && ValueClasses.isKotlin(local)) {
      return new Recipes(method, application.hierarchy())
          .variablesAt(call).stream()
              .filter(
                  variable ->
                      local.fields.stream()
                          .anyMatch(field -> field.name.equals("$" + variable.name)))
              .toList();
    }
    return List.of();
  }
}
