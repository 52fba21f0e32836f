package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.review.upgrade.CodeGraph;
import java.util.*;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * Finds the hash codes that are kept in stored state: {@code hashCode} writes one there, or returns
 * a field that other code has computed. A deploy cannot make such an object forget its old one.
 */
final class KeptHashCodes {
  /** The descriptors of the fields that can hold a hash code. */
  private static final String NUMBER = "[IJ]|Ljava/lang/(Integer|Long);";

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
    return methods.stream().anyMatch(method -> mayKeep(method, scratch));
  }

  /** Whether the method may write to an object whose class is not among those of scratch. */
  static boolean mayKeep(Method method, Set<String> scratch) {
    return method.node().name.startsWith(CodeGraph.WRITER)
        || (!method.isConstructor()
            && Arrays.stream(method.node().instructions.toArray())
                .anyMatch(instruction -> writes(instruction, scratch)));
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
   * If this is a {@code hashCode}, the code elsewhere, as in a constructor, that computes a number
   * for it. That is so for a field which it returns as it is, unless the field is only given a
   * parameter. It is also so for a field which {@code equals} does not read, since equal objects
   * must then derive it from the rest.
   */
  static List<Method> writersOfResult(Method method, Originals originals) {
    List<Method> writers = new ArrayList<>();
    if (!method.node().name.equals("hashCode")) {
      return writers;
    }
    List<Method> equality =
        originals.instanceMethodsOf(method.owner().name).stream()
            .filter(each -> each.node().name.equals("equals"))
            .toList();
    Map<Field, Boolean> read = fieldsReadBy(List.of(method), originals);
    Set<Field> compared = fieldsReadBy(equality, originals).keySet();
    read.forEach(
        (field, isReturned) -> {
          boolean isDerived = !equality.isEmpty() && !compared.contains(field);
          if ((isReturned || isDerived) && field.node().desc.matches(NUMBER)) {
            writers.addAll(writersOf(field, isDerived, method, originals));
          }
        });
    return writers;
  }

  /**
   * The fields that those methods read, themselves or through others of their class. The value says
   * whether one of the given methods returns the field as it is.
   */
  private static Map<Field, Boolean> fieldsReadBy(List<Method> roots, Originals originals) {
    Hierarchy hierarchy = originals.application.hierarchy();
    Map<Field, Boolean> fields = new LinkedHashMap<>();
    List<Method> methods = new ArrayList<>(roots);
    for (int i = 0; i < methods.size(); i++) {
      for (AbstractInsnNode instruction : methods.get(i).node().instructions) {
        if (instruction instanceof MethodInsnNode call
            && hierarchy.isSubtype(roots.getFirst().owner().name, call.owner)
            && originals.resolve(call) instanceof Method callee
            && !methods.contains(callee)) {
          methods.add(callee);
        }
        for (FieldInsnNode read : readsIn(instruction)) {
          if (hierarchy.isSubtype(roots.getFirst().owner().name, read.owner)
              && hierarchy.resolve(read) instanceof Field field) {
            boolean isReturned = i < roots.size() && instruction.getNext().getOpcode() == IRETURN;
            fields.merge(field, isReturned && read == instruction, Boolean::logicalOr);
          }
        }
      }
    }
    return fields;
  }

  /** A record's own {@code equals} and {@code hashCode} name their fields by handles. */
  private static List<FieldInsnNode> readsIn(AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      return Arrays.stream(dynamic.bsmArgs)
          .filter(each -> each instanceof Handle handle && handle.getTag() == H_GETFIELD)
          .map(each -> (Handle) each)
          .map(each -> new FieldInsnNode(GETFIELD, each.getOwner(), each.getName(), each.getDesc()))
          .toList();
    }
    return instruction.getOpcode() == GETFIELD ? List.of((FieldInsnNode) instruction) : List.of();
  }

  /** A derived field that is given a parameter is computed by whoever passes that. */
  private static List<Method> writersOf(
      Field field, boolean isDerived, Method hashCode, Originals originals) {
    Hierarchy hierarchy = originals.application.hierarchy();
    List<Method> family = new ArrayList<>();
    for (ClassNode type : hierarchy.subtypes(field.owner().name)) {
      ClassNode original = originals.find(type.name);
      original.methods.forEach(node -> family.add(new Method(original, node)));
    }
    List<Method> writers = new ArrayList<>();
    for (Method other : family) {
      for (FieldInsnNode write : Instructions.of(other.node(), FieldInsnNode.class)) {
        if (write.getOpcode() != PUTFIELD
            || other.equals(hashCode)
            || !field.equals(hierarchy.resolve(write))) {
          continue;
        } else if (!isParameter(write.getPrevious(), other.node())) {
          writers.add(new Method(other.owner(), sourceOf(write, other.node())));
        } else if (isDerived) {
          for (Method caller : family) {
            Instructions.calls(caller.node()).stream()
                .filter(call -> other.equals(originals.resolve(call)))
                .forEach(
                    call -> writers.add(new Method(caller.owner(), sourceOf(call, caller.node()))));
          }
        }
      }
    }
    return writers;
  }

  /** One that the method assigns to, as a record's compact constructor may, does not count. */
  private static boolean isParameter(AbstractInsnNode instruction, MethodNode method) {
    return instruction instanceof VarInsnNode variable
        && variable.var < Type.getArgumentsAndReturnSizes(method.desc) >> 2
        && Instructions.of(method, VarInsnNode.class).stream()
            .noneMatch(each -> each.var == variable.var && each.getOpcode() >= ISTORE);
  }

  /**
   * The statement that ends in the write, if it stands alone, so that the rest of a constructor may
   * be edited. Otherwise the whole method.
   */
  private static MethodNode sourceOf(AbstractInsnNode write, MethodNode method) {
    AbstractInsnNode first = write;
    while (first.getPrevious() != null && first.getPrevious().getOpcode() != PUTFIELD) {
      first = first.getPrevious();
    }
    String name = CodeGraph.WRITER + method.name + method.desc + method.instructions.indexOf(write);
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
