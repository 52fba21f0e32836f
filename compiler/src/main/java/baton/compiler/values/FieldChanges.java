package baton.compiler.values;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.sharing.JdkEffect;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds where the user's code assigns each field, or changes the collection or array that it refers
 * to. It follows a collection through getters, parameters, views and the elements of another, but
 * not through a second field, a library, or the argument that the JDK gives a lambda.
 */
final class FieldChanges {
  /** {@code isOnNewObject} says that the same method has made the object that it assigns to. */
  record Change(Method method, Field field, boolean isAssignment, boolean isOnNewObject) {}

  /** Where a value may come from. The receiver, if there is one, is parameter 0. */
  private record Origins(Set<Field> fields, Set<Integer> parameters) {
    Origins() {
      this(new HashSet<>(), new HashSet<>());
    }

    int size() {
      return fields.size() + parameters.size();
    }
  }

  /** One method, and what is known so far of the values that it changes and returns. */
  private record Flow(
      Method method, Frame<SourceValue>[] frames, Origins changed, Origins returned) {
    /** Empty if the instruction is never reached, or has no such operand. */
    Set<AbstractInsnNode> sourcesOf(AbstractInsnNode instruction, int operand) {
      Frame<SourceValue> frame = frames[method.node().instructions.indexOf(instruction)];
      int depth = operandCount(instruction) - operand;
      return frame == null || depth < 1 || operand < 0
          ? Set.of()
          : frame.getStack(frame.getStackSize() - depth).insns;
    }

    boolean worksOnNewObject(AbstractInsnNode instruction) {
      return sourcesOf(instruction, 0).stream().allMatch(source -> source.getOpcode() == NEW);
    }
  }

  private final Hierarchy hierarchy;
  private final Map<Method, Flow> flows = new HashMap<>();
  private final Map<FieldNode, List<Change>> changes = new HashMap<>();

  FieldChanges(Application application) {
    hierarchy = application.hierarchy();
    application.methods().stream()
        .filter(method -> !application.isDependency(method.owner()))
        .forEach(method -> flows.put(method, flowOf(method)));
    int known;
    do {
      known = countKnown();
      flows.values().forEach(this::follow);
    } while (countKnown() > known);
    flows.values().forEach(this::noteChanges);
  }

  List<Change> to(FieldNode field) {
    return changes.getOrDefault(field, List.of());
  }

  private int countKnown() {
    return flows.values().stream()
        .mapToInt(flow -> flow.changed.size() + flow.returned.size())
        .sum();
  }

  private void follow(Flow flow) {
    for (AbstractInsnNode instruction : flow.method.node().instructions) {
      if (instruction.getOpcode() == ARETURN) {
        trace(flow, instruction, 0, flow.returned, new HashSet<>());
      }
      for (int operand : changedOperands(instruction)) {
        trace(flow, instruction, operand, flow.changed, new HashSet<>());
      }
    }
  }

  /** Of a lambda or a method reference, the operands are what it captures. */
  private Set<Integer> changedOperands(AbstractInsnNode instruction) {
    Set<Integer> operands = new HashSet<>();
    if (CallTarget.of(instruction) instanceof CallTarget call) {
      operands.add(JdkEffect.of(call, hierarchy).changedOperand());
      if (!call.name().equals("<init>")) {
        calleesOf(call).forEach(callee -> operands.addAll(callee.changed.parameters));
      }
    } else if (instruction.getOpcode() >= IASTORE && instruction.getOpcode() <= SASTORE) {
      operands.add(0);
    }
    return operands;
  }

  private void trace(
      Flow flow, AbstractInsnNode user, int operand, Origins into, Set<AbstractInsnNode> seen) {
    for (AbstractInsnNode source : flow.sourcesOf(user, operand)) {
      if (!seen.add(source)) {
        continue;
      }
      if (source instanceof VarInsnNode parameter) {
        into.parameters.add(parameter.var);
      } else if (source instanceof FieldInsnNode read && read.getOpcode() == GETFIELD) {
        if (hierarchy.resolve(read) instanceof Field field) {
          into.fields.add(field);
        }
      } else if (source.getOpcode() == AALOAD || returnsPartOfOperand(source)) {
        trace(flow, source, 0, into, seen);
      } else if (source instanceof MethodInsnNode call) {
        // Filling a new object through its getters is a part of making it.
        boolean isMaking = call.getOpcode() != INVOKESTATIC && flow.worksOnNewObject(call);
        for (Flow callee : isMaking ? List.<Flow>of() : calleesOf(CallTarget.of(call))) {
          into.fields.addAll(callee.returned.fields);
          List.copyOf(callee.returned.parameters).forEach(n -> trace(flow, call, n, into, seen));
        }
      }
    }
  }

  private boolean returnsPartOfOperand(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && switch (JdkEffect.of(CallTarget.of(call), hierarchy).returns()) {
          case VIEW, ELEMENT -> true;
          default -> false;
        };
  }

  private List<Flow> calleesOf(CallTarget call) {
    return call.targets(hierarchy).stream().map(flows::get).filter(Objects::nonNull).toList();
  }

  private void noteChanges(Flow flow) {
    flow.changed.fields.forEach(field -> note(new Change(flow.method, field, false, false)));
    for (AbstractInsnNode instruction : flow.method.node().instructions) {
      if (instruction.getOpcode() == PUTFIELD
          && hierarchy.resolve((FieldInsnNode) instruction) instanceof Field field) {
        note(new Change(flow.method, field, true, flow.worksOnNewObject(instruction)));
      }
    }
  }

  private void note(Change change) {
    if (!(change.method.isConstructor()
        && hierarchy.isSubtype(change.method.owner().name, change.field.owner().name))) {
      changes.computeIfAbsent(change.field.node(), _ -> new ArrayList<>()).add(change);
    }
  }

  private static int operandCount(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call -> Instructions.operandCount(call);
      case InvokeDynamicInsnNode lambda -> Type.getArgumentCount(lambda.desc);
      default ->
          switch (instruction.getOpcode()) {
            case ARETURN -> 1;
            case AALOAD, PUTFIELD -> 2;
            default -> 3; // A store into an array.
          };
    };
  }

  private static Flow flowOf(Method method) {
    try {
      Frame<SourceValue>[] frames =
          new Analyzer<>(new Sources()).analyze(method.owner().name, method.node());
      return new Flow(method, frames, new Origins(), new Origins());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
  }

  /** Follows each value through copies and casts, to the instructions that made it. */
  private static final class Sources extends SourceInterpreter {
    private int parameterCount;

    Sources() {
      super(ASM9);
    }

    /** A parameter's source is a load, which is in no code, of its number. */
    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), new VarInsnNode(ALOAD, parameterCount++));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      return instruction.getOpcode() == CHECKCAST
          ? value
          : super.unaryOperation(instruction, value);
    }
  }
}
