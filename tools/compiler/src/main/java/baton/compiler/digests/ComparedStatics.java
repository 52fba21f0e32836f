package baton.compiler.digests;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.ReachingDefinitions;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;

/**
 * The statics whose values, or whose elements, the application's own code may compare with {@code
 * ==}. An operand that comes from a call, a parameter or an array may be any static of its type.
 */
final class ComparedStatics {
  private static final Pattern CLASS_NAME = Pattern.compile("L([^<;]+)");

  private final Hierarchy hierarchy;
  private final List<Method> methods;
  private final Set<AbstractInsnNode> operands = new HashSet<>();

  /** The types of both sides of each test that has such an operand. */
  private final Set<List<String>> untraced = new HashSet<>();

  ComparedStatics(Application application) {
    hierarchy = application.hierarchy();
    methods =
        application.methods().stream()
            .filter(method -> !application.isDependency(method.owner()))
            .toList();
    methods.forEach(this::noteTestsIn);
    // A test of an enum's constants says nothing of the values that a map has for such keys.
    untraced.removeIf(
        sides -> sides.stream().anyMatch(side -> hierarchy.isSubtype(side, "java/lang/Enum")));
  }

  Stream<Field> all() {
    return methods.stream()
        .flatMap(method -> Instructions.of(method.node(), FieldInsnNode.class).stream())
        .filter(read -> read.getOpcode() == Opcodes.GETSTATIC)
        .flatMap(
            read ->
                Stream.ofNullable(hierarchy.resolve(read))
                    .filter(field -> operands.contains(read) || fitsAnUntracedTest(field)));
  }

  private void noteTestsIn(Method method) {
    List<JumpInsnNode> tests = Instructions.identityTests(method.node());
    if (tests.isEmpty()) {
      return;
    }
    ReachingDefinitions origins = new ReachingDefinitions(method, true);
    MethodFlow flow = new MethodFlow(method, hierarchy);
    for (JumpInsnNode test : tests) {
      List<AbstractInsnNode> makers =
          Stream.of(0, 1).flatMap(depth -> origins.ofOperand(test, depth).stream()).toList();
      operands.addAll(makers);
      // In an equals, a test of this is only a shortcut.
      boolean isShortcut =
          method.node().name.equals("equals") && makers.contains(origins.parameters().get(0));
      if (!isShortcut
          && makers.stream().noneMatch(maker -> maker.getOpcode() == Opcodes.GETSTATIC)
          && !makers.stream().allMatch(FieldInsnNode.class::isInstance)) {
        untraced.add(
            Stream.of(0, 1)
                .map(depth -> flow.operand(test, depth).type().getInternalName())
                .toList());
      }
    }
  }

  private boolean fitsAnUntracedTest(Field field) {
    return CLASS_NAME
        .matcher(Objects.requireNonNullElse(field.node().signature, field.node().desc))
        .results()
        .map(match -> match.group(1))
        .anyMatch(
            name ->
                untraced.stream()
                    .anyMatch(
                        sides -> sides.stream().allMatch(side -> hierarchy.isSubtype(name, side))));
  }
}
