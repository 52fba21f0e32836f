package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.ISUB;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.values.Context;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.remote.CallGraph;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Keeps {@link Context#depth} equal to the call depth that the plain sequential run would have, so
 * that the limit on depth aborts at the same call wherever the entities live. A method raises it on
 * entry and lowers it on return. After an exception, the handler that catches it restores it, and
 * after a hop the frame does. Generated methods, and methods that call nothing, do not count.
 */
public final class DepthMeter {
  private final List<MethodNode> methods = new ArrayList<>();
  private final Set<MethodNode> counted = new HashSet<>();

  /** Chooses the methods, which must happen before gates and steps are mixed in with them. */
  public DepthMeter(Application application) {
    CallGraph graph = new CallGraph(application);
    for (Method method : application.methods()) {
      methods.add(method.node());
      if (!method.is(ACC_SYNTHETIC) && callsTheApplication(method.node(), graph)) {
        counted.add(method.node());
      }
    }
  }

  private static boolean callsTheApplication(MethodNode method, CallGraph graph) {
    return Instructions.calls(method).stream().anyMatch(call -> !graph.targets(call).isEmpty())
        || Instructions.of(method, AbstractInsnNode.class).stream().anyMatch(graph::mayCallBack);
  }

  /** Adds the counting, to the chosen methods and to the copies that resume them. */
  public void insert(List<MethodNode> resumeMethods) {
    methods.forEach(this::insert);
    resumeMethods.forEach(this::insert);
  }

  private void insert(MethodNode method) {
    boolean counts = counted.contains(method);
    if (!counts && method.tryCatchBlocks.isEmpty()) {
      return;
    }
    int levelSlot = Instructions.freeSlot(method);
    for (LabelNode handler :
        method.tryCatchBlocks.stream().map(b -> b.handler).distinct().toList()) {
      Code restore = new Code().execution().load(Type.INT_TYPE, levelSlot);
      method.instructions.insert(handler, depth(restore, PUTFIELD).instructions());
    }
    for (InsnNode instruction : Instructions.of(method, InsnNode.class)) {
      if (counts && Instructions.isReturn(instruction)) {
        Code lower = new Code().execution().load(Type.INT_TYPE, levelSlot).op(ICONST_1, ISUB);
        method.instructions.insertBefore(instruction, depth(lower, PUTFIELD).instructions());
      }
    }
    Code entry = new Code().execution();
    (counts ? entry.call(Context.class, "descend") : depth(entry, GETFIELD))
        .store(Type.INT_TYPE, levelSlot);
    method.instructions.insert(entry.instructions());
  }

  private static Code depth(Code code, int opcode) {
    return code.field(opcode, Code.EXECUTION, "depth", Type.INT_TYPE);
  }
}
