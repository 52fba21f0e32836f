package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.I2L;

import baton.compiler.code.Types;
import baton.compiler.meter.Cost.Term;
import baton.compiler.meter.MeteredInstruction.Scratch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Writes the terms of a cost around one call, with its operands held in scratch variables. */
final class ChargeWriter {
  private static final Charge SIZE_BEFORE = Charge.named("Allocation.sizeBefore", 1);

  private ChargeWriter() {}

  /** {@code receiver} is null if the call has none that can be passed on. */
  static void write(
      MeteredInstruction site, Type receiver, String descriptor, List<Term> candidates) {
    Map<String, Type> stack = new LinkedHashMap<>();
    if (receiver != null) {
      stack.put(Cost.THIS, receiver);
    }
    Type[] arguments = Type.getArgumentTypes(descriptor);
    IntStream.range(0, arguments.length).forEach(i -> stack.put(String.valueOf(i), arguments[i]));
    Map<String, Type> types = new HashMap<>(stack);
    types.put(Cost.RESULT, Type.getReturnType(descriptor));
    types.put(Cost.SIZE, Type.LONG_TYPE);
    List<Term> terms = candidates.stream().filter(term -> applies(term, types)).toList();

    List<String> names = new ArrayList<>(stack.keySet());
    while (!names.isEmpty() && !uses(terms, names.getFirst())) {
      names.removeFirst();
    }
    List<Scratch> spilled = site.spill(names.stream().map(stack::get).toList());
    Map<String, Scratch> operands = new HashMap<>();
    IntStream.range(0, names.size()).forEach(i -> operands.put(names.get(i), spilled.get(i)));
    terms.stream().filter(term -> !term.runsAfter()).forEach(t -> site.before(emit(t, operands)));
    if (uses(terms, Cost.SIZE)) {
      operands.put(Cost.SIZE, site.scratch(Type.LONG_TYPE));
      site.before(operands.get(Cost.THIS).load());
      site.before(SIZE_BEFORE.call());
      site.before(operands.get(Cost.SIZE).store());
    }
    site.reload(spilled);
    site.after(afterwards(site, terms, operands, types.get(Cost.RESULT)));
  }

  private static InsnList afterwards(
      MeteredInstruction site, List<Term> terms, Map<String, Scratch> operands, Type resultType) {
    InsnList code = new InsnList();
    if (uses(terms, Cost.RESULT)) {
      operands.put(Cost.RESULT, site.scratch(resultType));
      code.add(operands.get(Cost.RESULT).store());
    }
    terms.stream().filter(Term::runsAfter).forEach(term -> code.add(emit(term, operands)));
    if (uses(terms, Cost.RESULT)) {
      code.add(operands.get(Cost.RESULT).load());
    }
    return code;
  }

  private static InsnList emit(Term term, Map<String, Scratch> operands) {
    InsnList code = new InsnList();
    for (String name : term.operands()) {
      code.add(operands.get(name).load());
      if (operands.get(name).type().equals(Type.INT_TYPE)) {
        code.add(new InsnNode(I2L));
      }
    }
    code.add(term.charge().call());
    if (term.replaces() != null) {
      Scratch replaced = operands.get(term.replaces());
      code.add(new TypeInsnNode(CHECKCAST, replaced.type().getInternalName()));
      code.add(replaced.store());
    }
    return code;
  }

  private static boolean uses(List<Term> terms, String operand) {
    return terms.stream().anyMatch(term -> term.operands().contains(operand));
  }

  private static boolean applies(Term term, Map<String, Type> types) {
    for (int index = 0; index < term.operands().size(); index++) {
      Type given = types.get(term.operands().get(index));
      Type wanted = term.charge().operandTypes().get(index);
      boolean fits =
          given != null
              && (Types.isReference(wanted)
                  ? Types.isReference(given)
                  : given.equals(wanted)
                      || (given.equals(Type.INT_TYPE) && wanted.equals(Type.LONG_TYPE)));
      if (!fits) {
        return false;
      }
    }
    return true;
  }
}
