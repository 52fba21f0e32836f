package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_MANDATED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.Entity;
import baton.Request;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.ParameterNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/** One constructor, from which the slice that computes a field's value can be copied out. */
final class ConstructorCode {
  final Method method;
  final MethodFlow flow;
  final Statements statements;
  private final Hierarchy hierarchy;

  ConstructorCode(Method method, Hierarchy hierarchy) {
    this.method = method;
    this.hierarchy = hierarchy;
    flow = new MethodFlow(method, hierarchy);
    statements = Statements.outermost(flow, new ImmutableValues(hierarchy));
  }

  /** Whether it calls another of its class's constructors, which then holds the initialisers. */
  boolean delegates() {
    return Instructions.calls(method.node()).stream()
        .anyMatch(
            call ->
                call.name.equals("<init>")
                    && call.owner.equals(method.owner().name)
                    && flow.receiver(call).isThis());
  }

  /** Whether the slice reads a parameter that the source declares, unlike an enclosing object. */
  boolean readsDeclaredParameter(BitSet slice) {
    return statements.parametersReadBy(slice).anyMatch(slot -> !isImplicit(slot));
  }

  private boolean isImplicit(int slot) {
    List<ParameterNode> parameters =
        Objects.requireNonNullElse(method.node().parameters, List.of());
    Type[] types = Type.getArgumentTypes(method.node().desc);
    // The components of a record's compact constructor are mandated too.
    int flags = ACC_SYNTHETIC | (method.owner().recordComponents == null ? ACC_MANDATED : 0);
    return IntStream.range(0, Math.min(types.length, parameters.size()))
        .anyMatch(
            i -> 1 + Code.slotOf(types, i) == slot && (parameters.get(i).access & flags) != 0);
  }

  /** The method that the instruction calls on {@code this}, if that may write the field. */
  Optional<Method> writerCalledAt(int index, FieldNode field) {
    return statements.at(index) instanceof MethodInsnNode call
            && ownMethodCalledBy(call) instanceof Method callee
            && flow.receiver(call).isThis()
            && mayWrite(callee, field)
        ? Optional.of(callee)
        : Optional.empty();
  }

  ConstructorCode into(Method callee) {
    return new ConstructorCode(callee, hierarchy);
  }

  /** Null unless it is an instance method of the same class. */
  private Method ownMethodCalledBy(MethodInsnNode call) {
    return call.getOpcode() != INVOKESTATIC
            && hierarchy.resolve(call) instanceof Method callee
            && callee.owner().equals(method.owner())
        ? callee
        : null;
  }

  private boolean mayWrite(Method first, FieldNode field) {
    Set<Method> seen = new HashSet<>(Set.of(first));
    Deque<Method> open = new ArrayDeque<>(seen);
    while (!open.isEmpty()) {
      for (AbstractInsnNode each : open.remove().node().instructions) {
        if (each.getOpcode() == PUTFIELD && ((FieldInsnNode) each).name.equals(field.name)) {
          return true;
        } else if (each instanceof MethodInsnNode call
            && ownMethodCalledBy(call) instanceof Method callee
            && seen.add(callee)) {
          open.add(callee);
        }
      }
    }
    return false;
  }

  boolean accesses(int index, int opcode, FieldNode field) {
    return statements.at(index) instanceof FieldInsnNode access
        && access.getOpcode() == opcode
        && access.owner.equals(method.owner().name)
        && access.name.equals(field.name)
        && flow.operand(access, opcode == PUTFIELD ? 1 : 0).isThis();
  }

  /**
   * The slot of the parameter that the slice assigns as it is, or null if it does anything else.
   */
  Integer parameterCopiedBy(BitSet slice) {
    List<AbstractInsnNode> code = instructionsOf(slice);
    return code.size() == 3 && code.get(1) instanceof VarInsnNode load ? load.var : null;
  }

  /** Without labels and line numbers. */
  List<AbstractInsnNode> instructionsOf(BitSet slice) {
    return slice.stream().mapToObj(statements::at).filter(each -> each.getOpcode() >= 0).toList();
  }

  /**
   * Whether the slice can run without a parameter, an object, an entity or a request. This does not
   * look into the methods that it calls. If one of those needs any, the deploy finds out when it
   * runs the initialiser.
   */
  boolean standsAlone(BitSet slice, FieldNode field) {
    return statements.isClosed(slice)
        && slice.stream()
            .filter(index -> statements.before(index) != null)
            .noneMatch(
                index ->
                    Instructions.isReturn(statements.at(index))
                        || usesThis(index, field)
                        || (statements.at(index) instanceof MethodInsnNode call
                            && needsARequest(call)));
  }

  private boolean needsARequest(MethodInsnNode call) {
    return call.owner.equals(Type.getInternalName(Request.class))
        || call.owner.equals(Type.getInternalName(Entity.class))
        || (call.getOpcode() != INVOKESTATIC && hierarchy.isEntity(call.owner));
  }

  /**
   * Moving {@code this} between the stack and a variable is no use of it, and nor is an access to
   * the field itself. Where it merges with another value it counts as used, since its trail ends.
   */
  private boolean usesThis(int index, FieldNode field) {
    AbstractInsnNode instruction = statements.at(index);
    if (instruction instanceof VarInsnNode load
        && statements.storesSeenBy(index).anyMatch(this::setsThisAside)
        && !statements.before(index).getLocal(load.var).isThis()) {
      return true;
    }
    boolean mayTakeOne =
        setsThisAside(index)
            || accesses(index, PUTFIELD, field)
            || accesses(index, GETFIELD, field);
    Frame<Slot> after = new Frame<>(statements.before(index));
    flow.execute(instruction, after);
    long left = copiesOfThis(after);
    return left < copiesOfThis(statements.before(index)) - (mayTakeOne ? 1 : 0)
        || flow.successors(index).stream()
            .anyMatch(next -> copiesOfThis(statements.before(next)) < left);
  }

  private boolean setsThisAside(int index) {
    AbstractInsnNode instruction = statements.at(index);
    return (instruction.getOpcode() == ASTORE || instruction.getOpcode() == POP)
        && flow.operand(instruction, 0).isThis();
  }

  private static long copiesOfThis(Frame<Slot> frame) {
    return IntStream.range(0, frame.getStackSize()).filter(i -> frame.getStack(i).isThis()).count();
  }

  /**
   * Copies a slice that {@link #standsAlone} into a static method. There {@code this} is null, and
   * the variable {@code result} takes the place of the field, and is returned.
   */
  void copyOut(BitSet slice, FieldNode field, int result, String name) {
    Type type = Type.getType(field.desc);
    Map<LabelNode, LabelNode> labels = Instructions.newLabels(method.node());
    Code code = new Code().op(ACONST_NULL).store(Code.OBJECT, 0).zero(type).store(type, result);
    for (int index = 0; index < flow.instructions().size(); index++) {
      AbstractInsnNode instruction = statements.at(index);
      if (instruction instanceof LabelNode label) {
        code.add(labels.get(label));
      } else if (slice.get(index) && accesses(index, PUTFIELD, field)) {
        code.store(type, result).op(POP);
      } else if (slice.get(index) && accesses(index, GETFIELD, field)) {
        code.op(POP).load(type, result);
      } else if (slice.get(index) && instruction.getOpcode() >= 0) {
        code.add(instruction.clone(labels));
      }
    }
    MethodNode copy =
        code.load(type, result)
            .returnValue(type)
            .define(
                method.owner(), ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC, name, "()" + field.desc);
    copy.visitMaxs(method.node().maxStack + type.getSize(), Instructions.freeSlot(copy));
    for (TryCatchBlockNode block : method.node().tryCatchBlocks) {
      if (slice.get(flow.indexOf(block.handler))) {
        copy.tryCatchBlocks.add(
            new TryCatchBlockNode(
                labels.get(block.start),
                labels.get(block.end),
                labels.get(block.handler),
                block.type));
      }
    }
  }
}
