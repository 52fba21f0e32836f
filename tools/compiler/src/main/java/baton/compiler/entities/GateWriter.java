package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.SWAP;

import baton.abi.Cell;
import baton.abi.run.Execution;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import baton.compiler.emit.FrameClass;
import baton.compiler.emit.FrameClasses;
import java.util.List;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Writes one gate. For a method it amounts to this:
 *
 * <pre>{@code
 * if (execution.isInside(this)) return owner.m$body(arguments);
 * arguments = execution.transferArgument(arguments);
 * Cell caller = execution.cell();
 * if (!execution.enter(this)) { execution.call(new CallOfM(arguments)); return nothing; }
 * try { result = owner.m$body(arguments); }
 * catch (Throwable thrown) { throw execution.leaveThrowing(thrown, caller); }
 * if (execution.suspended) { execution.suspendInside(caller); return nothing; }
 * result = execution.transferResult(result);
 * execution.leave(caller);
 * return result;
 * }</pre>
 */
final class GateWriter {
  private static final Type CELL = Type.getType(Cell.class);

  private final MethodNode gate;
  private final Method body;
  private final Hierarchy hierarchy;
  private final FrameClasses frames;
  private final Type[] parameters;
  private final Type result;
  private final int firstParameterSlot;
  private final int callerSlot;
  private final Code code = new Code();

  GateWriter(MethodNode gate, Method body, Hierarchy hierarchy, FrameClasses frames) {
    this.gate = gate;
    this.body = body;
    this.hierarchy = hierarchy;
    this.frames = frames;
    parameters = Type.getArgumentTypes(gate.desc);
    result = Type.getReturnType(gate.desc);
    firstParameterSlot = body.isStatic() ? 0 : 1;
    callerSlot = slotOf(parameters.length);
    gate.instructions = code.instructions();
  }

  void writeForMethod() {
    LabelNode outside = new LabelNode();
    code.execution().self().call(Execution.class, "isInside").jump(IFEQ, outside);
    callBody();
    code.returnValue(result).add(outside);
    transferArguments();
    rememberCaller().execution().self().call(Execution.class, "enter");
    callOrSuspend();
  }

  void writeForConstructor() {
    transferArguments();
    int typeNumber = hierarchy.entityNumber(body.owner());
    rememberCaller().execution().push(typeNumber).load(Code.STRING, 0);
    code.call(Execution.class, "enterToCreate");
    callOrSuspend();
  }

  private Code rememberCaller() {
    return code.execution().call(Execution.class, "cell").store(CELL, callerSlot);
  }

  private void callOrSuspend() {
    LabelNode remote = new LabelNode();
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode thrown = new LabelNode();
    LabelNode suspended = new LabelNode();
    gate.tryCatchBlocks.add(new TryCatchBlockNode(start, end, thrown, null));
    code.jump(IFEQ, remote).add(start);
    callBody();
    code.add(end).jumpOnSuspended(IFNE, suspended);
    if (result.equals(Code.STRING) || !Types.isAlwaysValue(result, hierarchy)) {
      code.execution().op(SWAP).call(Execution.class, "transferResult").cast(result);
    }
    code.execution().load(CELL, callerSlot).call(Execution.class, "leave").returnValue(result);

    code.add(suspended).execution().load(CELL, callerSlot).call(Execution.class, "suspendInside");
    code.returnValue(result);

    code.add(thrown).execution().op(SWAP).load(CELL, callerSlot);
    code.call(Execution.class, "leaveThrowing").op(ATHROW);

    code.add(remote).execution();
    callFrame().create(code, index -> code.load(parameters[index], slotOf(index)));
    code.call(Execution.class, "call").zero(result).returnValue(result);
  }

  private void callBody() {
    loadReceiver(code).loadAll(parameters, firstParameterSlot);
    invokeBody(code);
  }

  private Code loadReceiver(Code to) {
    return body.isStatic()
        ? to
        : to.execution().call(Execution.class, "owner").cast(Types.of(body.owner()));
  }

  private Code invokeBody(Code to) {
    int opcode = body.isStatic() ? INVOKESTATIC : INVOKEVIRTUAL;
    return to.invoke(opcode, body.owner(), body.node().name, body.node().desc);
  }

  /** The frame that carries the arguments, and whose one step is the whole body. */
  private FrameClass callFrame() {
    FrameClass frame = frames.forCall(body, List.of(parameters));
    Code arrival = loadReceiver(new Code());
    for (int i = 0; i < parameters.length; i++) {
      frame.read(arrival.load(Code.OBJECT, 0), i);
    }
    invokeBody(arrival).box(result).op(ARETURN);
    String name = gate.name + "$arrive" + frame.site();
    String descriptor = Type.getMethodDescriptor(Code.OBJECT, frame.type());
    arrival.define(body.owner(), ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC, name, descriptor);
    frame.resumeWith(new Code().self().invoke(INVOKESTATIC, body.owner(), name, descriptor));
    return frame;
  }

  private void transferArguments() {
    int[] indexes =
        IntStream.range(0, parameters.length)
            .filter(index -> !Types.isAlwaysValue(parameters[index], hierarchy))
            .toArray();
    if (indexes.length == 1) {
      transferAlone(indexes[0]);
    } else if (indexes.length > 1) {
      transferTogether(indexes);
    }
    // Strings are transferred too. They cannot be shared mutably, but may be over the size limit.
    IntStream.range(0, parameters.length)
        .filter(index -> parameters[index].equals(Code.STRING))
        .forEach(this::transferAlone);
  }

  private void transferAlone(int index) {
    code.execution()
        .load(parameters[index], slotOf(index))
        .call(Execution.class, "transferArgument");
    code.cast(parameters[index]).store(parameters[index], slotOf(index));
  }

  /** Arguments that share an object must still share it on the other side. */
  private void transferTogether(int[] indexes) {
    code.execution();
    for (int index : indexes) {
      code.execution().load(parameters[index], slotOf(index)).call(Execution.class, "gather");
    }
    code.call(Execution.class, "transferGathered");
    for (int i = 0; i < indexes.length; i++) {
      Type type = parameters[indexes[i]];
      code.op(DUP).push(i).op(AALOAD).cast(type).store(type, slotOf(indexes[i]));
    }
    code.op(POP);
  }

  private int slotOf(int parameterIndex) {
    return firstParameterSlot + Code.slotOf(parameters, parameterIndex);
  }
}
