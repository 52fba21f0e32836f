package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.POP;

import baton.Entity;
import baton.compiler.Pass;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Flow;
import baton.compiler.code.Instructions;
import baton.compiler.code.Slot;
import baton.compiler.code.Types;
import baton.compiler.entities.Effects.Effect;
import baton.compiler.liveness.Liveness;
import baton.steps.run.Entities;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Drops the visit of an {@code Entity.get} whose result is called at once. The call throws the same
 * {@code NotFound} into the same handlers, and nothing that can be observed happens in between. If
 * working out the arguments throws, the look-up is made after all, since its exception comes first.
 */
public final class FuseLookups implements Pass {
  private record Fusion(MethodInsnNode lookup, MethodInsnNode call, boolean argumentsMayThrow) {}

  @Override
  public void run(Application application) {
    Effects effects = new Effects(application);
    LookupHelpers helpers = new LookupHelpers(application);
    // Helpers stay as they are, since they may yet be copied.
    for (Method method :
        application.methods().stream().filter(m -> !helpers.contains(m)).toList()) {
      List<MethodInsnNode> lookups =
          Instructions.calls(method.node()).stream()
              .filter(call -> LookupHelpers.isGet(call) || helpers.isCalledBy(call))
              .toList();
      if (!lookups.isEmpty()) {
        Flow flow = new Flow(method, application.hierarchy());
        Finder finder = new Finder(application, effects, flow, Liveness.ofLocals(flow));
        List<Fusion> fusions =
            lookups.stream().map(finder::fusionOf).filter(Objects::nonNull).toList();
        int freeSlot = Instructions.freeSlot(method.node());
        fusions.forEach(fusion -> fuse(fusion, method.node(), freeSlot, helpers));
      }
    }
  }

  private static void fuse(
      Fusion fusion, MethodNode method, int referenceSlot, LookupHelpers helpers) {
    if (fusion.argumentsMayThrow()) {
      LabelNode start = new LabelNode();
      LabelNode end = new LabelNode();
      LabelNode handler = new LabelNode();
      Code keep = new Code().op(DUP).store(Code.OBJECT, referenceSlot).add(start);
      method.instructions.insert(endOf(fusion.lookup()), keep.instructions());
      method.instructions.insertBefore(fusion.call(), end);
      method.tryCatchBlocks.add(
          new TryCatchBlockNode(start, end, handler, "java/lang/RuntimeException"));
      Code lookUp = new Code().add(handler).line(Instructions.lineOf(fusion.lookup()));
      lookUp.load(Code.OBJECT, referenceSlot).call(Object.class, "getClass");
      lookUp.load(Code.OBJECT, referenceSlot).call(Entity.class, "key");
      method.instructions.add(lookUp.call(Entities.class, "get").op(POP, ATHROW).instructions());
    }
    if (LookupHelpers.isGet(fusion.lookup())) {
      Instructions.replace(method, fusion.lookup(), new Code().call(Entities.class, "unchecked"));
    } else {
      helpers.uncheck(fusion.lookup());
    }
  }

  /** The instruction that leaves what was found on the stack, with its own class. */
  private static AbstractInsnNode endOf(MethodInsnNode lookup) {
    return LookupHelpers.isGet(lookup) ? lookup.getNext() : lookup;
  }

  private record Finder(Application application, Effects effects, Flow flow, Liveness locals) {
    /** Null unless straight code leads from the look-up to a call of what it found. */
    Fusion fusionOf(MethodInsnNode lookup) {
      AbstractInsnNode next = endOf(lookup).getNext();
      if (flow.before(next) == null) {
        return null;
      }
      Frame<Slot> frame = new Frame<>(flow.before(next));
      markTop(frame, lookup);
      BitSet liveInHandlers = locals.inHandlersOf(lookup);
      List<Integer> handlers = flow.handlers(flow.indexOf(lookup));
      boolean mayThrow = false;
      for (; ; next = next.getNext()) {
        boolean isOnThis = next.getOpcode() == GETFIELD && operand(frame, 0).isThis();
        Effect effect = effects.of(next, isOnThis);
        if (!flow.handlers(flow.indexOf(next)).equals(handlers) || isSeen(next, liveInHandlers)) {
          return null;
        } else if (effect == Effect.ANY) {
          break;
        }
        mayThrow |= effect == Effect.MAY_THROW;
        flow.execute(next, frame);
        if (effects.makesImmutableList(next)) {
          markTop(frame, next);
        }
      }
      return next instanceof MethodInsnNode call
              && (handlers.isEmpty() || !mayThrow)
              && isGateCall(call, lookup, frame)
              && !isJoined(lookup, call, mayThrow)
          ? new Fusion(lookup, call, mayThrow)
          : null;
    }

    /** Follows a value through the stack and the locals, by a slot that is like no other. */
    private static void markTop(Frame<Slot> frame, AbstractInsnNode maker) {
      frame.push(new Slot(frame.pop().type(), false, maker));
    }

    private static Slot operand(Frame<Slot> frame, int depth) {
      return frame.getStack(frame.getStackSize() - 1 - depth);
    }

    private static boolean isSeen(AbstractInsnNode instruction, BitSet liveInHandlers) {
      return instruction instanceof VarInsnNode store
          && store.getOpcode() >= ISTORE
          && liveInHandlers.get(store.var);
    }

    /** The added handler needs the reference, which a path that joins later would not have. */
    private boolean isJoined(MethodInsnNode lookup, MethodInsnNode call, boolean needsHandler) {
      int from = flow.indexOf(lookup);
      int to = flow.indexOf(call);
      return needsHandler
          && IntStream.range(0, flow.instructions().size())
              .filter(index -> index < from || index >= to)
              .anyMatch(
                  index -> flow.successors(index).stream().anyMatch(s -> s > from && s <= to));
    }

    /** Passing anything mutable has an effect of its own, which is to freeze it. */
    private boolean isGateCall(MethodInsnNode call, MethodInsnNode lookup, Frame<Slot> frame) {
      Hierarchy hierarchy = application.hierarchy();
      Type[] parameters = Type.getArgumentTypes(call.desc);
      if (call.getOpcode() != INVOKEVIRTUAL
          || operand(frame, parameters.length).allocation() != lookup) {
        return false;
      }
      for (int i = 0; i < parameters.length; i++) {
        boolean isMarked = operand(frame, parameters.length - 1 - i).allocation() != null;
        if (!isMarked && !Types.isAlwaysValue(parameters[i], hierarchy)) {
          return false;
        }
      }
      Method callee = hierarchy.resolveMethod(call.owner, call.name, call.desc);
      return callee != null
          && application.contains(callee.owner().name)
          && hierarchy.isEntity(callee.owner().name);
    }
  }
}
