package baton.compiler.digests;

import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the stored lists and arrays that the application keeps in order: it sorts them, or inserts
 * at an index that it computes. Only that tells a scan for a key from any other loop that stops
 * early.
 */
final class SortedLists {
  private SortedLists() {}

  /** The instructions that may give such a list, or a copy, a stream or an iterator of it. */
  static Set<AbstractInsnNode> in(
      List<Method> methods, Originals originals, Function<Method, Slicer> slicers) {
    List<MethodInsnNode> inPlace = new ArrayList<>();
    List<MethodInsnNode> copying = new ArrayList<>();
    for (Method method : methods) {
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        if ((call.name + call.desc).equals("add(ILjava/lang/Object;)V")
            && slicers.apply(method).hasVariableOperand(call, 1)) {
          inPlace.add(call);
        }
      }
    }
    ListFlow flow = new ListFlow(methods, originals);
    for (MethodInsnNode call : flow.calls()) {
      if (call.name.matches("parallelSort|sort(By|With)?(Descending)?")
          || (call.name.equals("add") && call.owner.equals("java/util/ListIterator"))) {
        inPlace.add(call);
      }
      if (call.name.matches("sort(ed)?(By|With)?(Descending)?|.*[sS]ortedCopy.*")) {
        copying.add(call);
      }
    }
    return flow.storedFrom(inPlace, copying);
  }
}
