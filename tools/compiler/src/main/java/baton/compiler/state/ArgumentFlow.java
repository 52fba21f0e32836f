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
 * is made of its operands, and an object also of whatever it is handed later. A parameter is known
 * by a node that stands for it.
 */
final class ArgumentFlow {
  /** For each constructor, by the index of the parameter. */
  final List<List<AbstractInsnNode>> parameters = new ArrayList<>();

  private final Map<AbstractInsnNode, Set<AbstractInsnNode>> inputs = new HashMap<>();

  /** By a field's name, a node for all that the constructors assign to it. */
  private final Map<String, AbstractInsnNode> fields = new HashMap<>();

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

  /** The instructions and parameters that its operands may come from, however indirectly. */
  Set<AbstractInsnNode> sourcesOf(AbstractInsnNode instruction) {
    Set<AbstractInsnNode> found = new HashSet<>();
    Deque<AbstractInsnNode> open = new ArrayDeque<>(List.of(instruction));
    while (open.poll() instanceof AbstractInsnNode next) {
      inputs.getOrDefault(next, Set.of()).stream().filter(found::add).forEach(open::add);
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

    Tracer(Constructor constructor) {
      super(ASM9);
      this.constructor = constructor;
      types = Type.getArgumentTypes(constructor.method.node().desc);
      List.of(types).forEach(_ -> own.add(new LabelNode()));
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
      return value;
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
            .forEach(each -> operands.stream().skip(1).forEach(other -> link(each, other.insns)));
      }
      return super.naryOperation(call, operands);
    }

    private AbstractInsnNode nodeOfField(AbstractInsnNode access) {
      return fields.computeIfAbsent(((FieldInsnNode) access).name, _ -> new LabelNode());
    }
  }
}
