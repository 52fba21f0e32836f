package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.compiler.application.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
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
  static Set<AbstractInsnNode> in(Originals originals, Function<Method, Slicer> slicers) {
    ValueFlow flow = new ValueFlow(originals, false);
    List<MethodInsnNode> inPlace = new ArrayList<>();
    List<MethodInsnNode> copying = new ArrayList<>();
    for (Method method : originals.ownMethods()) {
      for (AbstractInsnNode each : method.node().instructions) {
        if (each instanceof MethodInsnNode call
            && (call.name + call.desc).equals("add(ILjava/lang/Object;)V")
            && slicers.apply(method).hasVariableOperand(call, 1)) {
          inPlace.add(call);
        }
      }
    }
    for (MethodInsnNode call : flow.calls()) {
      if (call.name.matches("parallelSort|sort(By|With)?(Descending)?")
          || (call.name.equals("add") && call.owner.equals("java/util/ListIterator"))) {
        inPlace.add(call);
      }
      if (call.name.matches("sort(ed)?(By|With)?(Descending)?|.*[sS]ortedCopy.*")) {
        copying.add(call);
      }
    }
    if (inPlace.isEmpty() && copying.isEmpty()) {
      return Set.of();
    }
    addCopyingLoops(flow, originals, slicers);
    return flow.storedFrom(inPlace, copying);
  }

  /** A loop that fills one list or array from the elements of another keeps their order. */
  private static void addCopyingLoops(
      ValueFlow flow, Originals originals, Function<Method, Slicer> slicers) {
    for (Method method : originals.ownMethods()) {
      for (AbstractInsnNode write :
          Walks.hasLoop(method) ? fillsIn(method) : List.<AbstractInsnNode>of()) {
        Slicer slicer = slicers.apply(method);
        slicer.dataOf(write).stream()
            .filter(read -> Walks.takesTheNextElement(read, slicer))
            .forEach(read -> flow.addCopy(read, write));
      }
    }
    for (MethodInsnNode call : flow.calls()) {
      if (call.name.startsWith("forEach")) {
        for (MethodInsnNode body : flow.lambdasGivenTo(call)) {
          Stream.concat(
                  Stream.of(body).filter(SortedLists::isFill),
                  originals.ownTargetsOf(body).stream().flatMap(target -> fillsIn(target).stream()))
              .forEach(write -> flow.addCopy(call, write));
        }
      }
    }
  }

  private static List<AbstractInsnNode> fillsIn(Method method) {
    return Stream.of(method.node().instructions.toArray()).filter(SortedLists::isFill).toList();
  }

  private static boolean isFill(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        ? call.name.matches("add(First|Last)?") && call.desc.startsWith("(Ljava/lang/Object;)")
        : instruction.getOpcode() >= IASTORE && instruction.getOpcode() <= SASTORE;
  }
}
