package baton.compiler.state;

import baton.compiler.code.Names;
import baton.steps.upgrade.StoredCode.Body;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Gives code a text that is the same in every constructor which holds a copy of it.
 *
 * @param bodies by the binary names of the classes that have only a number
 */
record CodeText(Map<String, Body> bodies) {
  /**
   * Each constructor has its own class for a lambda, and for an object that Kotlin inlines, so
   * those are known by their code.
   */
  private String describe(String className) {
    return className.matches(".*\\$\\$(Lambda\\$new|inlined\\$.*)\\$[0-9]+")
        ? String.valueOf(bodies.get(Names.binary(className)))
        : className;
  }

  List<String> of(List<AbstractInsnNode> value) {
    Map<Integer, Integer> numbers = new HashMap<>();
    IntUnaryOperator numbering = slot -> numbers.computeIfAbsent(slot, _ -> numbers.size());
    return value.stream()
        .map(instruction -> instruction.getOpcode() + " " + operandOf(instruction, numbering))
        .toList();
  }

  /** Variables are numbered by their first use, since their slots depend on the parameters. */
  private Object operandOf(AbstractInsnNode instruction, IntUnaryOperator numbering) {
    return switch (instruction) {
      case VarInsnNode variable -> numbering.applyAsInt(variable.var);
      case IincInsnNode step -> List.of(numbering.applyAsInt(step.var), step.incr);
      case IntInsnNode number -> number.operand;
      case LdcInsnNode constant -> constant.cst;
      case TypeInsnNode named -> describe(named.desc);
      case FieldInsnNode field -> describe(field.owner) + "." + field.name;
      case MethodInsnNode call -> describe(call.owner) + "." + call.name;
      case InvokeDynamicInsnNode site -> List.of(site.bsmArgs);
      default -> "";
    };
  }
}
