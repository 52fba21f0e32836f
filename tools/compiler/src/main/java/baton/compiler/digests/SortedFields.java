package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The fields whose lists or arrays the application keeps in order: it sorts them, or inserts at an
 * index that it computes. Only that tells a scan for a key from any other loop that stops early.
 */
final class SortedFields {
  private final Hierarchy hierarchy;
  private final Set<String> names = new HashSet<>();

  SortedFields(Hierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  void addThoseOf(Method method, Function<Method, Slicer> slicers) {
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (call.name.matches("sort(ed)?(By|With)?(Descending)?")) {
        addThoseGivenTo(call, method, slicers.apply(method));
      } else if (call.name.equals("add") && call.owner.equals("java/util/ListIterator")) {
        Slicer slicer = slicers.apply(method);
        slicer.originsOf(call).forEach(origin -> addThoseGivenTo(origin, method, slicer));
      } else if ((call.name + call.desc).equals("add(ILjava/lang/Object;)V")
          && slicers.apply(method).hasVariableOperand(call, 1)) {
        addThoseGivenTo(call, method, slicers.apply(method));
      }
    }
  }

  /** The call's operand may come from the field, or it or the call's result may be put there. */
  private void addThoseGivenTo(AbstractInsnNode call, Method method, Slicer slicer) {
    Set<AbstractInsnNode> operands = slicer.originsOf(call);
    for (FieldInsnNode access : Instructions.of(method.node(), FieldInsnNode.class)) {
      if (access.getOpcode() == PUTFIELD
          ? slicer.dataOf(access).contains(call)
              || !Collections.disjoint(slicer.originsOf(access), operands)
          : operands.contains(access)) {
        names.add(nameOf(access));
      }
    }
  }

  boolean isReadOfOne(AbstractInsnNode instruction) {
    return instruction instanceof FieldInsnNode access
        && access.getOpcode() == GETFIELD
        && access.desc.matches("\\[.*|.*(List|Vector);")
        && names.contains(nameOf(access));
  }

  private String nameOf(FieldInsnNode access) {
    return (hierarchy.resolve(access) instanceof Field field ? field.owner().name : access.owner)
        + "."
        + access.name;
  }
}
