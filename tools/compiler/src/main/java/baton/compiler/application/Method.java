package baton.compiler.application;

import baton.steps.calls.RunVersions;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodNode;

/** A method and the class that declares it. Two are equal if they are the same node. */
public record Method(ClassNode owner, MethodNode node) {
  public boolean is(int accessFlags) {
    return (node.access & accessFlags) != 0;
  }

  public boolean isStatic() {
    return is(Opcodes.ACC_STATIC);
  }

  public boolean isConstructor() {
    return node.name.equals("<init>");
  }

  public boolean isStaticInitialiser() {
    return node.name.equals("<clinit>");
  }

  /**
   * javac copies annotations to bridge methods, which are not workflows of their own. Nor is the
   * method of a Kotlin companion that has a static twin.
   */
  public boolean isWorkflow() {
    return !is(Opcodes.ACC_BRIDGE) && hasAnnotation("Lbaton/Workflow;") && !hasStaticTwin();
  }

  /** Whether it is a companion's {@code @JvmStatic} method, whose twin has its annotations too. */
  public boolean hasStaticTwin() {
    return !isStatic() && hasAnnotation("Lkotlin/jvm/JvmStatic;");
  }

  private boolean hasAnnotation(String descriptor) {
    return node.visibleAnnotations != null
        && node.visibleAnnotations.stream().anyMatch(a -> a.desc.equals(descriptor));
  }

  /** An annotation's values are its elements' names and values in turn. */
  public boolean isReadOnlyWorkflow() {
    return isWorkflow()
        && node.visibleAnnotations.stream()
            .anyMatch(
                a ->
                    a.desc.equals("Lbaton/Workflow;")
                        && a.values != null
                        && Collections.indexOfSubList(a.values, List.of("readOnly", true)) >= 0);
  }

  /** The variables of its parameters, in order. Empty if the class file has no names. */
  public List<LocalVariableNode> parameters() {
    return Stream.ofNullable(node.localVariables)
        .flatMap(List::stream)
        .filter(variable -> variable.index >= (isStatic() ? 0 : 1))
        .filter(
            variable ->
                variable.index
                    < (Type.getArgumentsAndReturnSizes(node.desc) >> 2) - (isStatic() ? 1 : 0))
        .sorted(Comparator.comparingInt(variable -> variable.index))
        .toList();
  }

  /** The name that a developer would use, such as {@code Cart.add}. */
  @Override
  public String toString() {
    String type = owner.name.substring(owner.name.lastIndexOf('/') + 1).replace('$', '.');
    if (isConstructor()) {
      return "new " + type;
    }
    if (isStaticInitialiser()) {
      return "the static initialiser of " + type;
    }
    if (node.name.startsWith("lambda$")) {
      return "a lambda in " + type + "." + node.name.split("\\$")[1];
    }
    return type + "." + RunVersions.withoutMark(node.name);
  }
}
