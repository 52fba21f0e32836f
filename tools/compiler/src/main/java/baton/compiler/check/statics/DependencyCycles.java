package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.abi.run.InitialiserOrder;
import baton.abi.run.InitialiserOrder.Run;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.check.reach.InitialiserFeedback;
import baton.compiler.code.Names;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Decides whether a cycle among a library's static initialisers is harmless. Many libraries have
 * one, and {@link InitialiserCycles} would refuse them all. A plain run enters such a cycle at
 * whichever class its first request uses. So the initialisers are run once for each way in, and the
 * cycle is refused only if the statics come out differently.
 */
final class DependencyCycles {
  private DependencyCycles() {}

  static void check(Application compiled, byte[] jar, InitialiserFeedback feedback) {
    if (compiled.classes().stream()
        .noneMatch(type -> compiled.isDependency(type) && Initialisers.of(type) != null)) {
      return;
    }
    Run usual = InitialiserOrder.startingWith(List.of(), jar);
    // Classes are listed as their initialisers ended, so each comes after all that it needs, unless
    // it is in a cycle.
    List<Set<String>> cycles =
        usual.groups().isEmpty()
            ? List.of()
            : InitialiserOrder.startingWith(usual.ended(), jar).groups();
    for (Set<String> cycle : cycles) {
      for (String name : cycle) {
        if (compiled.find(name.replace('.', '/')) instanceof ClassNode type
            && compiled.isDependency(type)
            && isUsedFromOutside(type, cycle, compiled)
            && !InitialiserOrder.startingWith(List.of(name), jar)
                .statics()
                .equals(usual.statics())) {
          String others =
              cycle.stream()
                  .filter(other -> !other.equals(name))
                  .limit(3)
                  .map(other -> Names.simple(other.replace('.', '/')))
                  .collect(Collectors.joining(", "));
          feedback.addFailure(
              type.name,
              "it is in a cycle with " + others + ", so the order of first uses matters");
        }
      }
    }
  }

  /** The code of a member, or of its subclass, runs only once the cycle has been entered. */
  private static boolean isUsedFromOutside(
      ClassNode type, Set<String> cycle, Application compiled) {
    for (Method method : compiled.methods()) {
      if (cycle.stream()
          .noneMatch(
              member ->
                  compiled.hierarchy().superclasses(method.owner().name).stream()
                      .anyMatch(parent -> Names.binary(parent.name).equals(member)))) {
        for (AbstractInsnNode instruction : method.node().instructions) {
          if (type.name.equals(classStartedBy(instruction, compiled))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static String classStartedBy(AbstractInsnNode instruction, Application compiled) {
    return switch (instruction) {
      case TypeInsnNode made when made.getOpcode() == NEW -> made.desc;
      case MethodInsnNode call
          when call.getOpcode() == INVOKESTATIC
              && compiled.hierarchy().resolve(call) instanceof Method target ->
          target.owner().name;
      case FieldInsnNode access
          when access.getOpcode() <= PUTSTATIC
              && compiled.hierarchy().resolve(access) instanceof Field field ->
          field.owner().name;
      default -> null;
    };
  }
}
