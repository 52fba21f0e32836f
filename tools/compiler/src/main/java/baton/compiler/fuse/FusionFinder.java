package baton.compiler.fuse;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import baton.compiler.code.Types;
import baton.compiler.fuse.SideEffects.Effect;
import baton.compiler.liveness.Liveness;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Finds the look-ups in one method that can be fused with a call: those from which every path has
 * no side effect until it calls the entity that was looked up.
 */
final class FusionFinder {
  /** The guards are the try blocks around the look-up, the call and all that is between. */
  record Fusion(
      MethodInsnNode lookup,
      MethodInsnNode call,
      boolean argumentsMayThrow,
      List<TryCatchBlockNode> guards) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final SideEffects effects;
  private final MethodNode method;
  private final MethodFlow flow;
  private final Liveness locals;

  FusionFinder(Application application, SideEffects effects, Method method) {
    this.application = application;
    this.effects = effects;
    this.method = method.node();
    hierarchy = application.hierarchy();
    flow = new MethodFlow(method, hierarchy);
    locals = Liveness.ofLocals(flow);
  }

  /** Null if there is none. */
  Fusion fusionOf(MethodInsnNode lookup) {
    AbstractInsnNode first = LookupHelpers.endOf(lookup).getNext();
    if (flow.before(first) == null) {
      return null;
    }
    // The state of the locals and the stack at the end of each path so far, by instruction. The
    // earliest is always advanced first, so that paths are merged where they join.
    TreeMap<Integer, Frame<Slot>> paths = new TreeMap<>();
    paths.put(flow.indexOf(first), markTop(new Frame<>(flow.before(first)), lookup));
    BitSet liveInHandlers = locals.inHandlersOf(lookup);
    List<TryCatchBlockNode> guards = guardsOf(lookup);
    boolean mayThrow = false;
    while (true) {
      AbstractInsnNode next = flow.instructions().get(paths.firstKey());
      Frame<Slot> frame = paths.pollFirstEntry().getValue();
      Effect effect = effects.of(next, isOnThis(next, frame));
      if (!guardsOf(next).equals(guards) || isSeen(next, liveInHandlers)) {
        return null;
      } else if (effect == Effect.ANY) {
        return paths.isEmpty()
                && next instanceof MethodInsnNode call
                && isGateCall(call, lookup, frame)
                && !(mayThrow && isJoined(lookup, call))
            ? new Fusion(lookup, call, mayThrow, guards)
            : null;
      } else if (!advance(next, frame, paths)) {
        return null;
      }
      mayThrow |= effect == Effect.MAY_THROW;
    }
  }

  /** Returns false if the instruction may jump back. */
  private boolean advance(
      AbstractInsnNode instruction, Frame<Slot> frame, TreeMap<Integer, Frame<Slot>> paths) {
    flow.execute(instruction, frame);
    if (effects.makesImmutableList(instruction)) {
      markTop(frame, instruction);
    }
    int index = flow.indexOf(instruction);
    for (int successor : flow.successors(index)) {
      if (successor <= index) {
        return false;
      } else if (paths.putIfAbsent(successor, new Frame<>(frame)) instanceof Frame<Slot> other) {
        flow.merge(other, frame);
      }
    }
    return true;
  }

  /**
   * Replaces the top of the stack with a slot that equals no other, so that the value can be
   * followed through the stack and the locals.
   */
  private static Frame<Slot> markTop(Frame<Slot> frame, AbstractInsnNode maker) {
    frame.push(new Slot(frame.pop().type(), false, maker));
    return frame;
  }

  private static Slot operand(Frame<Slot> frame, int depth) {
    return frame.getStack(frame.getStackSize() - 1 - depth);
  }

  private static boolean isOnThis(AbstractInsnNode instruction, Frame<Slot> frame) {
    if (instruction instanceof MethodInsnNode call && call.getOpcode() != INVOKESTATIC) {
      return operand(frame, Type.getArgumentCount(call.desc)).isThis();
    }
    return instruction.getOpcode() == GETFIELD && operand(frame, 0).isThis();
  }

  private static boolean isSeen(AbstractInsnNode instruction, BitSet liveInHandlers) {
    return instruction instanceof VarInsnNode store
        && store.getOpcode() >= ISTORE
        && liveInHandlers.get(store.var);
  }

  private List<TryCatchBlockNode> guardsOf(AbstractInsnNode instruction) {
    int index = flow.indexOf(instruction);
    return method.tryCatchBlocks.stream()
        .filter(block -> flow.indexOf(block.start) <= index && index < flow.indexOf(block.end))
        .toList();
  }

  /**
   * Whether another path joins between the look-up and the call. The handler that fusion adds needs
   * the reference, which such a path would not have.
   */
  private boolean isJoined(MethodInsnNode lookup, MethodInsnNode call) {
    int from = flow.indexOf(lookup);
    int to = flow.indexOf(call);
    return IntStream.range(0, flow.instructions().size())
        .filter(index -> index < from || index >= to)
        .anyMatch(index -> flow.successors(index).stream().anyMatch(s -> s > from && s <= to));
  }

  /**
   * Whether this calls the entity that was looked up, with only immutable arguments. Passing a
   * mutable one freezes it, which is a side effect that must not come before the look-up's
   * exception.
   */
  private boolean isGateCall(MethodInsnNode call, MethodInsnNode lookup, Frame<Slot> frame) {
    Type[] parameters = Type.getArgumentTypes(call.desc);
    if (call.getOpcode() != INVOKEVIRTUAL
        || operand(frame, parameters.length).allocation() != lookup) {
      return false;
    }
    for (int i = 0; i < parameters.length; i++) {
      AbstractInsnNode maker = operand(frame, parameters.length - 1 - i).allocation();
      if (!(maker instanceof MethodInsnNode) && !isImmutable(parameters[i], new HashSet<>())) {
        return false;
      }
    }
    Method callee = hierarchy.resolve(call);
    // After a deletion the look-up throws NotFound, but the call would abort the request.
    return callee != null
        && hierarchy.subtypes(call.owner).stream()
            .noneMatch(type -> hierarchy.isSubtype(type.name, OptIns.DELETABLE))
        && application.contains(callee.owner().name)
        && hierarchy.isEntity(callee.owner().name);
  }

  private boolean isImmutable(Type type, Set<Type> assumed) {
    if (Types.isAlwaysValue(type, hierarchy) || Types.isPlainValue(type) || !assumed.add(type)) {
      return true;
    }
    return application.find(type.getInternalName()) instanceof ClassNode record
        && "java/lang/Record".equals(record.superName)
        && record.fields.stream()
            .filter(field -> (field.access & ACC_STATIC) == 0)
            .allMatch(field -> isImmutable(Type.getType(field.desc), assumed));
  }
}
