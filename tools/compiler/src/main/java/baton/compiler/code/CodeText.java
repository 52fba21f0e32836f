package baton.compiler.code;

import baton.review.upgrade.StoredCode.Body;
import java.util.ArrayList;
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
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Gives code a text that is the same in every constructor which holds a copy of it.
 *
 * @param bodies by the binary names of the classes that have only a number
 */
public record CodeText(Map<String, Body> bodies) {
  /**
   * Each constructor has its own class for a lambda, and for an object that Kotlin inlines, so
   * those are known by their code.
   */
  private String describe(String className) {
    return className.matches(".*\\$\\$(Lambda\\$new|inlined\\$.*)\\$[0-9]+")
        ? String.valueOf(bodies.get(Names.binary(className)))
        : className;
  }

  public List<String> of(List<AbstractInsnNode> value) {
    Map<Integer, Integer> numbers = new HashMap<>();
    IntUnaryOperator numbering = slot -> numbers.computeIfAbsent(slot, _ -> numbers.size());
    return value.stream()
        .map(
            instruction ->
                instruction.getOpcode()
                    + " "
                    + operandOf(instruction, numbering)
                    + placesOfTargets(instruction, value))
        .toList();
  }

  /** All that lie outside the code have the same place. */
  private static List<Integer> placesOfTargets(AbstractInsnNode jump, List<AbstractInsnNode> code) {
    List<Integer> places = new ArrayList<>();
    for (AbstractInsnNode target : Instructions.jumpTargets(jump)) {
      while (target.getOpcode() < 0) {
        target = target.getNext();
      }
      places.add(code.indexOf(target));
    }
    return places;
  }

  /** Variables are numbered by their first use, since their slots depend on the parameters. */
  private Object operandOf(AbstractInsnNode instruction, IntUnaryOperator numbering) {
    return switch (instruction) {
      case VarInsnNode variable -> numbering.applyAsInt(variable.var);
      case IincInsnNode step -> List.of(numbering.applyAsInt(step.var), step.incr);
      case IntInsnNode number -> number.operand;
      case LdcInsnNode constant -> List.of(constant.cst.getClass(), constant.cst);
      case TypeInsnNode named -> describe(named.desc);
      case FieldInsnNode field -> describe(field.owner) + "." + field.name;
      case MethodInsnNode call ->
          describe(call.owner) + "." + call.name + call.desc.replace(call.owner, "");
      case InvokeDynamicInsnNode site -> List.of(site.name, site.desc, List.of(site.bsmArgs));
      case MultiANewArrayInsnNode array -> array.desc + array.dims;
      case TableSwitchInsnNode table -> table.min;
      case LookupSwitchInsnNode lookup -> lookup.keys;
      default -> "";
    };
  }
}
