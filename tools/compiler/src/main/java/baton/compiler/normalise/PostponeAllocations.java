package baton.compiler.normalise;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DUP_X2;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Moves allocations after the remote calls in their arguments. In {@code new Line(wallet.pay())},
 * javac allocates the object first, and it waits uninitialised on the stack during the call. The
 * verifier forbids saving such an object in a frame. So a null holds its place, and it is allocated
 * once its arguments are ready.
 */
public final class PostponeAllocations {
  private PostponeAllocations() {}

  /** Postpones every allocation that is unfinished at one of these calls. */
  public static void across(List<MethodInsnNode> calls, Method method, Hierarchy hierarchy) {
    if (Instructions.calls(method.node()).stream().noneMatch(call -> call.name.equals("<init>"))) {
      return;
    }
    MethodFlow flow = new MethodFlow(method, hierarchy);
    Set<AbstractInsnNode> unfinished = new HashSet<>();
    calls.stream()
        .map(flow::before)
        .filter(Objects::nonNull)
        .forEach(frame -> addAllocations(frame, unfinished));
    int spillSlot = Instructions.freeSlot(method.node());
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (call.name.equals("<init>") && unfinished.contains(flow.receiver(call).allocation())) {
        Type[] parameters = Type.getArgumentTypes(call.desc);
        Code create = new Code().storeAll(parameters, spillSlot).allocate(call.owner);
        create.loadAll(parameters, spillSlot).construct(call.owner, parameters);
        replace(method.node(), flow, call, create);
      }
    }
  }

  /** Replaces a constructor call with code that turns its arguments into the finished object. */
  public static void replace(MethodNode method, MethodFlow flow, MethodInsnNode call, Code create) {
    Slot receiver = flow.receiver(call);
    List<Slot> pending = flow.pending(call);
    boolean isResultUsed = !pending.isEmpty() && pending.getLast().equals(receiver);
    if (isResultUsed) {
      create.op(DUP_X2, POP, POP2);
    } else {
      create.op(POP2);
    }
    method.instructions.set(receiver.allocation(), new InsnNode(ACONST_NULL));
    Instructions.replace(method, call, create);
  }

  private static void addAllocations(Frame<Slot> frame, Set<AbstractInsnNode> allocations) {
    for (int i = 0; i < frame.getLocals(); i++) {
      allocations.add(frame.getLocal(i).allocation());
    }
    for (int i = 0; i < frame.getStackSize(); i++) {
      allocations.add(frame.getStack(i).allocation());
    }
    allocations.remove(null);
  }
}
