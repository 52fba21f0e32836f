package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.*;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * Finds the hash codes that are kept in stored state: {@code hashCode} writes one there, or returns
 * a field that other code has computed. A deploy cannot make such an object forget its old one.
 */
final class KeptHashCodes {
  /** Begins the name of a method that stands for the code which computes a kept hash code. */
  private static final String WRITER = "baton$writer$";

  private KeptHashCodes() {}

  /** The methods are all that the {@code hashCode} of that class may run. */
  static boolean isKeptBy(String className, List<Method> methods, Hierarchy hierarchy) {
    // An object that the code makes itself, such as a builder or an iterator, is only scratch.
    Set<String> scratch = new HashSet<>();
    methods.stream()
        .flatMap(method -> Instructions.of(method.node(), TypeInsnNode.class).stream())
        .filter(made -> made.getOpcode() == NEW)
        .forEach(made -> scratch.addAll(hierarchy.supertypes(made.desc)));
    scratch.removeAll(hierarchy.supertypes(className));
    return methods.stream()
        .anyMatch(
            method ->
                method.node().name.startsWith(WRITER)
                    || (!method.isConstructor()
                        && Arrays.stream(method.node().instructions.toArray())
                            .anyMatch(instruction -> writes(instruction, scratch))));
  }

  private static boolean writes(AbstractInsnNode instruction, Set<String> scratch) {
    return switch (instruction) {
      case FieldInsnNode write -> write.getOpcode() == PUTFIELD && !scratch.contains(write.owner);
      case MethodInsnNode call ->
          call.owner.startsWith("java/util/")
              && !scratch.contains(call.owner)
              && call.name.matches("(set|put|add|compute|merge|lazySet|.*And[A-Z]).*");
      default -> instruction.getOpcode() == IASTORE || instruction.getOpcode() == LASTORE;
    };
  }

  /**
   * If this is a {@code hashCode} that returns a field as it is, the code that computes that field
   * elsewhere, as in a constructor. A field that is only given a parameter is plain data.
   */
  static List<Method> writersOfResult(Method method, Originals originals) {
    List<Method> writers = new ArrayList<>();
    if (!method.node().name.equals("hashCode")) {
      return writers;
    }
    for (FieldInsnNode read : Instructions.of(method.node(), FieldInsnNode.class)) {
      if (read.getOpcode() == GETFIELD
          && read.getNext().getOpcode() == IRETURN
          && originals.find(read.owner) instanceof ClassNode owner) {
        for (MethodNode other : owner.methods) {
          Instructions.of(other, FieldInsnNode.class).stream()
              .filter(write -> write.getOpcode() == PUTFIELD && write.name.equals(read.name))
              .filter(write -> other != method.node() && !isParameter(write.getPrevious(), other))
              .forEach(write -> writers.add(new Method(owner, sourceOf(write, other))));
        }
      }
    }
    return writers;
  }

  private static boolean isParameter(AbstractInsnNode instruction, MethodNode method) {
    return instruction instanceof VarInsnNode variable
        && variable.var < Type.getArgumentsAndReturnSizes(method.desc) >> 2;
  }

  /**
   * The statement that ends in the write, if it stands alone, so that the rest of a constructor may
   * be edited. Otherwise the whole method.
   */
  private static MethodNode sourceOf(FieldInsnNode write, MethodNode method) {
    AbstractInsnNode first = write;
    while (first.getPrevious() != null && first.getPrevious().getOpcode() != PUTFIELD) {
      first = first.getPrevious();
    }
    String name = WRITER + method.name + method.desc + method.instructions.indexOf(write);
    MethodNode source = new MethodNode(method.access, name, "()V", null, null);
    Map<LabelNode, LabelNode> labels = Instructions.newLabels(method);
    boolean standsAlone = true;
    for (AbstractInsnNode at = first; at != write; at = at.getNext()) {
      standsAlone &=
          !(at instanceof LabelNode || at instanceof JumpInsnNode)
              && (!(at instanceof VarInsnNode) || isParameter(at, method));
    }
    AbstractInsnNode end = standsAlone ? write.getNext() : null;
    for (AbstractInsnNode at = standsAlone ? first : method.instructions.getFirst();
        at != end;
        at = at.getNext()) {
      source.instructions.add(at.clone(labels));
    }
    return source;
  }
}
