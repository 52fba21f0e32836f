package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.CodeGraph;
import baton.review.upgrade.CodeGraph.Kind;
import baton.review.upgrade.CodeGraph.Ref;
import java.util.*;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * One of the searches that {@link Walks} finds, and its part in the code graph.
 *
 * @param slice the instructions that decide its way
 * @param calls all that those make, directly or not, in no order
 * @param nodeClasses those whose links it follows, which are none if it only moves an index
 */
record Walk(
    Method method,
    Set<AbstractInsnNode> slice,
    List<MethodInsnNode> calls,
    Set<String> nodeClasses) {
  /** No parameter has this number. */
  private static final int FIRST_VARIABLE = 256;

  /** The slice alone, with its variables numbered anew, so that the rest may be edited. */
  Method steering() {
    MethodNode whole = method.node();
    MethodNode part =
        new MethodNode(whole.access, CodeGraph.WALK + whole.name + whole.desc, "()V", null, null);
    Map<LabelNode, LabelNode> labels = Instructions.newLabels(whole);
    Map<Integer, Integer> numbers = new HashMap<>();
    for (AbstractInsnNode each : whole.instructions) {
      if (each instanceof LabelNode || slice.contains(each)) {
        part.instructions.add(
            switch (each) {
              case VarInsnNode use -> new VarInsnNode(use.getOpcode(), number(use.var, numbers));
              case IincInsnNode use -> new IincInsnNode(number(use.var, numbers), use.incr);
              default -> each.clone(labels);
            });
      }
    }
    part.instructions.add(new InsnNode(RETURN));
    return new Method(method.owner(), part);
  }

  private int number(int slot, Map<Integer, Integer> numbers) {
    int parameterSlots =
        (Type.getArgumentsAndReturnSizes(method.node().desc) >> 2) - (method.isStatic() ? 1 : 0);
    return slot < parameterSlots
        ? slot
        : numbers.computeIfAbsent(slot, _ -> FIRST_VARIABLE + numbers.size());
  }

  /**
   * What the way depends on. It leaves out the orders that a deploy can try on the stored values,
   * and callbacks that are no part of comparing.
   */
  List<Ref> uses(Originals originals) {
    Hierarchy hierarchy = originals.application.hierarchy();
    Method steering = steering();
    Set<Ref> uses = new LinkedHashSet<>(MethodUses.of(steering, originals));
    uses.removeIf(use -> use.kind() == Kind.DISPATCH && use.member().matches("|compare(To)?"));
    for (MethodInsnNode call : Instructions.calls(steering.node())) {
      if (call.name.matches("compare(To)?") && originals.application.contains(call.owner)) {
        uses.add(new Ref(Kind.DISPATCH, Names.binary(call.owner), call.name));
      }
    }
    if (makesCall("java/(util/Comparator|lang/(Comparable|Enum)).compare(To)?")) {
      uses.addAll(UntriedOrders.natural(originals, spansEntities(hierarchy)));
    }
    if (makesCall("java/util/Comparator.compare")) {
      uses.addAll(UntriedOrders.comparators(originals, spansEntities(hierarchy)));
    }
    if (spansEntities(hierarchy) && makesCall(".*/(Objects?.equals|Intrinsics.areEqual)")) {
      uses.add(new Ref(Kind.DISPATCH, Names.binary(Hierarchy.OBJECT), "equals"));
    }
    nodeClasses.stream()
        .flatMap(name -> hierarchy.subtypes(name).stream())
        .forEach(type -> uses.add(new Ref(Kind.WALKED, Names.binary(type.name))));
    return List.copyOf(uses);
  }

  private boolean makesCall(String pattern) {
    return calls.stream().anyMatch(call -> (call.owner + "." + call.name).matches(pattern));
  }

  private boolean spansEntities(Hierarchy hierarchy) {
    return nodeClasses.stream().anyMatch(hierarchy::isEntity);
  }
}
