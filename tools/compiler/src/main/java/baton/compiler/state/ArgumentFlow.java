package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.code.Code;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Which parameters of a chain of constructors each instruction's operands may be made of. A value
 * is made of its operands, and an object also of whatever it is handed later. Code that may not run
 * also depends on the conditions around it. A parameter is known by a node that stands for it.
 */
final class ArgumentFlow {
  /** For each constructor, by the index of the parameter. */
  final List<List<AbstractInsnNode>> parameters = new ArrayList<>();

  private final Map<AbstractInsnNode, Set<AbstractInsnNode>> inputs = new HashMap<>();

  /** By a field's name, a node for all that the constructors assign to it. */
  private final Map<String, AbstractInsnNode> fields = new HashMap<>();

  /** Each stands for all the conditions in one stretch of code that may not run. */
  private final Set<AbstractInsnNode> conditions = new HashSet<>();

  /** For each write of a field, the instructions and parameters whose value it may store. */
  private final Map<AbstractInsnNode, Set<AbstractInsnNode>> stored = new HashMap<>();

  /** Each constructor calls the next. */
  ArgumentFlow(List<Constructor> chain) {
    List<? extends SourceValue> arguments = List.of();
    for (Constructor constructor : chain) {
      Tracer tracer = new Tracer(constructor);
      for (int i = 1; i < arguments.size(); i++) {
        link(tracer.own.get(i - 1), arguments.get(i).insns);
      }
      try {
        new Analyzer<>(tracer).analyze(constructor.method.owner().name, constructor.method.node());
      } catch (AnalyzerException e) {
        throw new IllegalStateException("code that was analysed already is not valid", e);
      }
      parameters.add(tracer.own);
      arguments = tracer.handedOn;
    }
  }

  /** The instructions and parameters that it may depend on, however indirectly. */
  Set<AbstractInsnNode> sourcesOf(AbstractInsnNode instruction) {
    return reachedFrom(List.of(instruction), _ -> true);
  }

  /** Those of its sources that do more than decide a branch. */
  Set<AbstractInsnNode> dataOf(AbstractInsnNode instruction) {
    return reachedFrom(List.of(instruction), each -> !conditions.contains(each));
  }

  /** The arguments of the first constructor's call of the second. */
  List<AbstractInsnNode> arguments() {
    return parameters.size() == 1 ? List.of() : parameters.get(1);
  }

  /** The instructions and parameters whose value that argument may be. */
  Set<AbstractInsnNode> valuesOf(AbstractInsnNode argument) {
    return inputs.getOrDefault(argument, Set.of());
  }

  /** The arguments that this write of a field may store as they are. */
  List<AbstractInsnNode> argumentsStoredBy(AbstractInsnNode write) {
    Set<AbstractInsnNode> values = new HashSet<>(stored.getOrDefault(write, Set.of()));
    values.addAll(
        reachedFrom(values, each -> parameters.stream().anyMatch(own -> own.contains(each))));
    return arguments().stream().filter(values::contains).toList();
  }

  private Set<AbstractInsnNode> reachedFrom(
      Collection<AbstractInsnNode> first, Predicate<AbstractInsnNode> isFollowed) {
    Set<AbstractInsnNode> found = new HashSet<>();
    Deque<AbstractInsnNode> open = new ArrayDeque<>(first);
    while (open.poll() instanceof AbstractInsnNode next) {
      if (isFollowed.test(next)) {
        inputs.getOrDefault(next, Set.of()).stream().filter(found::add).forEach(open::add);
      }
    }
    return found;
  }

  private void link(AbstractInsnNode user, Collection<AbstractInsnNode> sources) {
    inputs.computeIfAbsent(user, _ -> new HashSet<>()).addAll(sources);
  }

  private final class Tracer extends SourceInterpreter {
    private final Constructor constructor;
    private final Type[] types;
    private final List<AbstractInsnNode> own = new ArrayList<>();

    /** The receiver and arguments of its first call, on all paths so far. */
    private final List<SourceValue> handedOn = new ArrayList<>();

    /** For each instruction that may not run, the node for its conditions. */
    private final Map<AbstractInsnNode, AbstractInsnNode> guards = new HashMap<>();

    Tracer(Constructor constructor) {
      super(ASM9);
      this.constructor = constructor;
      types = Type.getArgumentTypes(constructor.method.node().desc);
      List.of(types).forEach(_ -> own.add(new LabelNode()));
      AbstractInsnNode guard = new LabelNode();
      for (AbstractInsnNode each : constructor.flow.instructions()) {
        if (constructor.alwaysPasses(each)) {
          guard = new LabelNode();
        } else {
          guards.put(each, guard);
          conditions.add(guard);
          link(each, Set.of(guard));
        }
        if (constructor.flow.targets(constructor.flow.indexOf(each)).size() > 1) {
          link(guard, Set.of(each));
        }
      }
    }

    /** {@code this} is made of nothing, so that what is handed to it does not spread. */
    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int slot, Type type) {
      for (int i = 0; i < types.length; i++) {
        if (slot == 1 + Code.slotOf(types, i)) {
          return new SourceValue(type.getSize(), own.get(i));
        }
      }
      return new SourceValue(1);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return guards.get(instruction) instanceof AbstractInsnNode guard
          ? merge(value, new SourceValue(value.size, guard))
          : value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      link(instruction, value.insns);
      if (instruction.getOpcode() == GETFIELD) {
        link(instruction, Set.of(nodeOfField(instruction)));
      }
      return super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(
        AbstractInsnNode instruction, SourceValue first, SourceValue second) {
      link(instruction, first.insns);
      link(instruction, second.insns);
      if (instruction.getOpcode() == PUTFIELD) {
        link(nodeOfField(instruction), second.insns);
        stored.put(instruction, second.insns);
      }
      return super.binaryOperation(instruction, first, second);
    }

    @Override
    public SourceValue ternaryOperation(
        AbstractInsnNode store, SourceValue array, SourceValue index, SourceValue value) {
      array.insns.forEach(each -> link(each, value.insns));
      return super.ternaryOperation(store, array, index, value);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode call, List<? extends SourceValue> operands) {
      operands.forEach(each -> link(call, each.insns));
      if (call == constructor.firstCall) {
        handedOn.clear();
        handedOn.addAll(operands);
      } else if (!operands.isEmpty()) {
        // The first operand may keep the others, even of a static method such as Arrays.fill.
        operands.getFirst().insns.stream()
            .filter(each -> !(each instanceof LabelNode))
            .forEach(each -> operands.forEach(other -> link(each, other.insns)));
      }
      return super.naryOperation(call, operands);
    }

    private AbstractInsnNode nodeOfField(AbstractInsnNode access) {
      return fields.computeIfAbsent(((FieldInsnNode) access).name, _ -> new LabelNode());
    }
  }
}
