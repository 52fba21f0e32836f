package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.ISTORE;

import baton.compiler.code.Instructions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Counts loop turns in a local variable, which stays in a register, and pays on leaving the
 * outermost loop. The variable is dead elsewhere, so it enlarges no frame outside a loop, and a
 * {@code return other.call()} inside a loop is still a tail call.
 */
final class LoopMeter {
  private final MethodNode code;
  private final AbstractInsnNode[] instructions;
  private final Map<LabelNode, Integer> indexOf = new HashMap<>();
  private final List<List<Integer>> successors = new ArrayList<>();
  private final List<List<Integer>> predecessors = new ArrayList<>();
  private final BitSet inLoop = new BitSet();
  private final int counterSlot;

  private LoopMeter(MethodNode code) {
    this.code = code;
    this.instructions = code.instructions.toArray();
    this.counterSlot = code.maxLocals;
    for (int index = 0; index < instructions.length; index++) {
      successors.add(new ArrayList<>());
      predecessors.add(new ArrayList<>());
      if (instructions[index] instanceof LabelNode label) {
        indexOf.put(label, index);
      }
    }
  }

  static void insert(MethodNode code) {
    LoopMeter meter = new LoopMeter(code);
    meter.findLoops();
    if (!meter.inLoop.isEmpty()) {
      code.maxLocals++;
      for (int index = 0; index < meter.instructions.length; index++) {
        meter.meter(index);
      }
      code.instructions.insert(meter.reset());
    }
  }

  private void findLoops() {
    for (int index = 0; index < instructions.length; index++) {
      for (LabelNode target : Instructions.jumpTargets(instructions[index])) {
        link(index, indexOf.get(target));
      }
      if (fallsThrough(index)) {
        link(index, index + 1);
      }
    }
    for (TryCatchBlockNode block : code.tryCatchBlocks) {
      for (int index = indexOf.get(block.start); index < indexOf.get(block.end); index++) {
        link(index, indexOf.get(block.handler));
      }
    }
    for (int index = 0; index < instructions.length; index++) {
      if (jumpsBack(index) && !inLoop.get(index)) {
        BitSet cycle = reach(index, successors);
        cycle.and(reach(index, predecessors));
        inLoop.or(cycle);
      }
    }
  }

  private void meter(int index) {
    AbstractInsnNode instruction = instructions[index];
    if (inLoop.get(index) && jumpsBack(index)) {
      InsnList turn = Charge.FLOW_TURN.call();
      turn.insert(new VarInsnNode(ILOAD, counterSlot));
      turn.add(new VarInsnNode(ISTORE, counterSlot));
      code.instructions.insertBefore(instruction, turn);
    }
    if (inLoop.get(index) && Instructions.isReturn(instruction)) {
      code.instructions.insertBefore(instruction, pay());
    }
    if (fallsThrough(index)) {
      code.instructions.insert(instruction, edgeCode(index, index + 1));
    }
    retarget(instruction, target -> detour(edgeCode(index, indexOf.get(target)), target));
  }

  /** The code for an edge, which is none unless it enters or leaves a loop. */
  private InsnList edgeCode(int from, int to) {
    if (inLoop.get(from) == inLoop.get(to)) {
      return new InsnList();
    }
    return inLoop.get(from) ? pay() : reset();
  }

  private LabelNode detour(InsnList edgeCode, LabelNode target) {
    if (edgeCode.size() == 0) {
      return target;
    }
    LabelNode start = new LabelNode();
    code.instructions.add(start);
    code.instructions.add(edgeCode);
    code.instructions.add(new JumpInsnNode(GOTO, target));
    return start;
  }

  private InsnList pay() {
    InsnList pay = Charge.FLOW_LEAVE_LOOP.call();
    pay.insert(new VarInsnNode(ILOAD, counterSlot));
    return pay;
  }

  private InsnList reset() {
    InsnList reset = new InsnList();
    reset.add(new InsnNode(ICONST_0));
    reset.add(new VarInsnNode(ISTORE, counterSlot));
    return reset;
  }

  private void link(int from, int to) {
    successors.get(from).add(to);
    predecessors.get(to).add(from);
  }

  private static BitSet reach(int start, List<List<Integer>> edges) {
    BitSet reached = new BitSet();
    Deque<Integer> open = new ArrayDeque<>(edges.get(start));
    while (!open.isEmpty()) {
      int index = open.pop();
      if (!reached.get(index)) {
        reached.set(index);
        open.addAll(edges.get(index));
      }
    }
    return reached;
  }

  private boolean jumpsBack(int index) {
    return Instructions.jumpTargets(instructions[index]).stream()
        .anyMatch(label -> indexOf.get(label) < index);
  }

  private boolean fallsThrough(int index) {
    return index + 1 < instructions.length && Instructions.fallsThrough(instructions[index]);
  }

  private static void retarget(AbstractInsnNode instruction, UnaryOperator<LabelNode> change) {
    switch (instruction) {
      case JumpInsnNode jump -> jump.label = change.apply(jump.label);
      case TableSwitchInsnNode table -> {
        table.labels.replaceAll(change);
        table.dflt = change.apply(table.dflt);
      }
      case LookupSwitchInsnNode lookup -> {
        lookup.labels.replaceAll(change);
        lookup.dflt = change.apply(lookup.dflt);
      }
      default -> {}
    }
  }
}
