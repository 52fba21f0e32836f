package baton.compiler.check.sharing;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.sharing.Origin.Constant;
import baton.compiler.check.sharing.Origin.Element;
import baton.compiler.check.sharing.Origin.Kind;
import baton.compiler.check.sharing.Origin.Made;
import baton.compiler.check.sharing.Origin.Member;
import baton.compiler.check.sharing.Origin.Parameter;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * The transfer function of the sharing analysis: how each instruction of one method changes the
 * {@link AbstractState}.
 */
final class MethodReader extends BasicInterpreter {
  private final Method method;
  private final Hierarchy hierarchy;
  private final Mutations changes;
  private final CalleeEffects calls;
  private final LabelNode exit = new LabelNode();
  private AbstractState state;
  private AbstractState atExit;

  MethodReader(SharingCheck check, Method method) {
    super(ASM9);
    this.method = method;
    this.hierarchy = check.hierarchy();
    this.changes = new Mutations(new Ownership(method, hierarchy), check.violations());
    this.calls = new CalleeEffects(check, changes);
  }

  MethodSummary read() {
    ForwardPass walk = new ForwardPass(method.node());
    if (walk.hasLoops()) {
      walk.pass(start(), this::execute);
      atExit = null;
    }
    changes.startRecording();
    walk.pass(start(), this::execute);
    return changes.summarise(atExit);
  }

  private AbstractState start() {
    Frame<BasicValue> frame = new Frame<>(method.node().maxLocals, method.node().maxStack);
    for (int slot = 0; slot < frame.getLocals(); slot++) {
      frame.setLocal(slot, BasicValue.UNINITIALIZED_VALUE);
    }
    List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(method.node().desc)));
    if (!method.isStatic()) {
      parameters.addFirst(Type.getObjectType(method.owner().name));
    }
    for (int index = 0, slot = 0; index < parameters.size(); index++) {
      frame.setLocal(slot, typed(newValue(parameters.get(index)), new Parameter(index)));
      slot += parameters.get(index).getSize();
    }
    return new AbstractState(frame);
  }

  private void execute(AbstractInsnNode instruction, AbstractState current) {
    state = current;
    if (Instructions.isReturn(instruction)) {
      leave(
          instruction.getOpcode() == ARETURN ? state.frame.pop() : new Reference(Origin.IMMUTABLE));
      return;
    }
    try {
      state.frame.execute(instruction, this);
    } catch (AnalyzerException e) {
      throw new IllegalArgumentException(method + " is not valid bytecode", e);
    }
  }

  /** The state at the exit has the result as its only variable. */
  private void leave(BasicValue result) {
    AbstractState leaving = state.withFrame(new Frame<>(1, 0));
    leaving.frame.setLocal(0, result);
    if (atExit == null) {
      atExit = leaving;
    } else {
      atExit.join(leaving, exit, false);
    }
  }

  @Override
  public BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    Origin origin = Origin.IMMUTABLE;
    if (instruction instanceof TypeInsnNode type) {
      origin = made(instruction, hierarchy.isEntity(type.desc) ? Kind.ENTITY : Kind.UNKNOWN);
    } else if (instruction instanceof FieldInsnNode access && hierarchy.resolve(access) != null) {
      origin = new Constant(hierarchy.resolve(access));
    }
    return typed(super.newOperation(instruction), origin);
  }

  @Override
  public BasicValue copyOperation(AbstractInsnNode instruction, BasicValue value) {
    if (instruction.getOpcode() == ALOAD) {
      changes.used(state, Reference.originOf(value), site(instruction));
    }
    return value;
  }

  @Override
  public BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value)
      throws AnalyzerException {
    BasicValue result = super.unaryOperation(instruction, value);
    Field field = instruction instanceof FieldInsnNode access ? hierarchy.resolve(access) : null;
    if (instruction.getOpcode() == CHECKCAST) {
      return value;
    }
    if (instruction.getOpcode() == PUTSTATIC && field != null) {
      changes.assigned(field, Reference.originOf(value));
    } else if (instruction.getOpcode() == GETFIELD && field != null) {
      Origin read = state.read(new Member(Reference.originOf(value), field));
      return typed(result, changes.fetched(state, read));
    }
    return isReference(result) ? new Reference(made(instruction, Kind.UNKNOWN)) : result;
  }

  @Override
  public BasicValue binaryOperation(
      AbstractInsnNode instruction, BasicValue first, BasicValue second) throws AnalyzerException {
    if (instruction.getOpcode() == AALOAD) {
      state.forget(instruction);
      return new Reference(new Element(Reference.originOf(first), instruction));
    }
    if (instruction instanceof FieldInsnNode access && hierarchy.resolve(access) != null) {
      Member member = new Member(Reference.originOf(first), hierarchy.resolve(access));
      if (!hierarchy.isEntity(member.field().owner().name) && !member.field().is(ACC_SYNTHETIC)) {
        changes.change(state, member.parent(), null, List.of(site(instruction)));
      }
      if (second instanceof Reference) {
        changes.assigned(member.field(), Reference.originOf(second));
        changes.store(state, member, Reference.originOf(second), site(instruction));
      }
    }
    return super.binaryOperation(instruction, first, second);
  }

  @Override
  public BasicValue ternaryOperation(
      AbstractInsnNode instruction, BasicValue array, BasicValue index, BasicValue element) {
    changes.change(state, Reference.originOf(array), null, List.of(site(instruction)));
    return null;
  }

  @Override
  public BasicValue naryOperation(AbstractInsnNode instruction, List<? extends BasicValue> values)
      throws AnalyzerException {
    state.forget(instruction);
    Origin result =
        calls.call(state, site(instruction), values.stream().map(Reference::originOf).toList());
    return typed(super.naryOperation(instruction, values), result);
  }

  private Origin made(AbstractInsnNode instruction, Kind kind) {
    state.forget(instruction);
    return new Made(instruction, null, kind);
  }

  private CodeLocation site(AbstractInsnNode instruction) {
    return new CodeLocation(method, instruction);
  }

  private static BasicValue typed(BasicValue value, Origin origin) {
    return isReference(value) ? new Reference(origin) : value;
  }

  private static boolean isReference(BasicValue value) {
    return value != null && value.isReference();
  }
}
