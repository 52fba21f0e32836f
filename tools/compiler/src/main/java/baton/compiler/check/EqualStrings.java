package baton.compiler.check;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Value;

/**
 * Works out what a method does if both sides of one of its {@code ==} are equal strings. It runs
 * the code on symbols, and assumes only that a getter which the test calls gives the same again.
 */
final class EqualStrings {
  private static final int MOST_STEPS = 500;
  private static final Set<String> TESTS_OF_EQUALITY =
      Set.of("equals", "equalsIgnoreCase", "contentEquals", "deepEquals", "equal", "areEqual");
  private static final Set<String> COMPARISONS =
      Set.of("compareTo", "compareToIgnoreCase", "compare");

  /** A value, by how it was computed. {@code source} is an {@code Integer} if that is the value. */
  private record Term(Object source, List<Term> operands, int size) implements Value {
    static Term of(Object source) {
      return new Term(source, List.of(), 1);
    }

    @Override
    public int getSize() {
      return size;
    }
  }

  private static final Term STRING = Term.of("either of the equal strings");
  private static final Term THIS = Term.of("local 0");

  /** Where a run met something that it could not follow, and what it held there. */
  private record Stop(Object place, List<Term> stack, List<Term> locals) {}

  private final Method method;
  private final MethodFlow flow;
  private final Application application;
  private final Hierarchy hierarchy;
  private final Set<LabelNode> jumpTargets = new HashSet<>();

  /** The two sides of the test in hand, and all that was computed on the way to them. */
  private List<Term> sides = List.of();

  private final Set<Term> computed = new HashSet<>();

  /** False if the two sides stand for equal objects of any class. */
  private final boolean areStrings;

  EqualStrings(Method method, MethodFlow flow, Application application) {
    this(method, flow, application, true);
  }

  EqualStrings(Method method, MethodFlow flow, Application application, boolean areStrings) {
    this.areStrings = areStrings;
    this.method = method;
    this.flow = flow;
    this.application = application;
    this.hierarchy = application.hierarchy();
    flow.instructions().forEach(each -> jumpTargets.addAll(Instructions.jumpTargets(each)));
  }

  /** False if it comes only after one side was found to be null. */
  boolean mayReach(JumpInsnNode test) {
    List<Term> tested = top(frameBefore(test, 2), 2);
    Set<Integer> reached = new HashSet<>(Set.of(0));
    ArrayDeque<Integer> pending = new ArrayDeque<>(reached);
    while (!pending.isEmpty()) {
      int index = pending.pop();
      List<Integer> next = new ArrayList<>(flow.successors(index));
      if (flow.instructions().get(index) instanceof JumpInsnNode jump
          && (jump.getOpcode() == IFNULL || jump.getOpcode() == IFNONNULL)
          && tested.containsAll(top(frameBefore(jump, 1), 1))) {
        next = new ArrayList<>(List.of(flow.indexOf(branch(jump, jump.getOpcode() == IFNONNULL))));
      }
      next.addAll(flow.handlers(index));
      next.stream().filter(reached::add).forEach(pending::add);
    }
    return reached.contains(flow.indexOf(test));
  }

  /**
   * Whether the method goes on in the same way whatever the test says of equal strings, as after
   * {@code a == b || a.equals(b)}. A wither, such as Lombok's, counts too. It returns {@code this}
   * only to save making an equal object.
   */
  boolean makeNoDifference(JumpInsnNode test) {
    Frame<Term> frame = frameBefore(test, 2);
    sides = List.of(frame.pop(), frame.pop());
    for (int i = 0; i < frame.getLocals(); i++) {
      frame.setLocal(i, known(frame.getLocal(i)));
    }
    for (int i = 0; i < frame.getStackSize(); i++) {
      frame.setStack(i, known(frame.getStack(i)));
    }
    Stop ifSame = run(branch(test, test.getOpcode() == IF_ACMPEQ), new Frame<>(frame));
    AbstractInsnNode otherwise = branch(test, test.getOpcode() != IF_ACMPEQ);
    return ifSame.equals(run(otherwise, new Frame<>(frame)))
        || (method.node().name.startsWith("with")
            && !method.isStatic()
            && ifSame.equals(new Stop(ARETURN, List.of(THIS), List.of()))
            && makesCopyOfThis(otherwise, frame));
  }

  /**
   * Whether the code returns a new object of this class, made of this one's fields and the string.
   */
  private boolean makesCopyOfThis(AbstractInsnNode from, Frame<Term> frame) {
    AbstractInsnNode made = from;
    while (made.getOpcode() < 0) {
      made = made.getNext();
    }
    if (made.getOpcode() != NEW || !((TypeInsnNode) made).desc.equals(method.owner().name)) {
      return false;
    }
    execute(made, frame);
    if (!(run(made.getNext(), frame).place instanceof MethodInsnNode call
        && call.name.equals("<init>"))) {
      return false;
    }
    List<Term> parts = top(frame, Instructions.operandCount(call) - 1);
    execute(call, frame);
    List<Term> copy = top(frame, 1);
    return parts.stream()
            .allMatch(part -> part.equals(STRING) || part.operands.equals(List.of(THIS)))
        && run(call.getNext(), frame).equals(new Stop(ARETURN, copy, List.of()));
  }

  /** Runs the straight code that computes that many operands of the instruction. */
  private Frame<Term> frameBefore(AbstractInsnNode instruction, int operandCount) {
    int beneath = flow.before(instruction).getStackSize() - operandCount;
    AbstractInsnNode start = instruction;
    while (flow.before(start).getStackSize() > beneath
        && !jumpTargets.contains(start)
        && flow.before(start.getPrevious()) != null
        && Instructions.fallsThrough(start.getPrevious())) {
      start = start.getPrevious();
    }
    Frame<Slot> slots = flow.before(start);
    Frame<Term> frame = new Frame<>(slots.getLocals(), slots.getMaxStackSize());
    for (int i = 0; i < slots.getLocals(); i++) {
      frame.setLocal(i, new Term("local " + i, List.of(), slots.getLocal(i).getSize()));
    }
    for (int i = 0; i < slots.getStackSize(); i++) {
      frame.push(new Term(List.of(start, i), List.of(), slots.getStack(i).getSize()));
    }
    sides = List.of();
    computed.clear();
    for (AbstractInsnNode at = start; at != instruction; at = at.getNext()) {
      execute(at, frame);
      computed.addAll(top(frame, Math.min(1, frame.getStackSize())));
    }
    return frame;
  }

  private Stop run(AbstractInsnNode from, Frame<Term> frame) {
    AbstractInsnNode at = from;
    for (int left = MOST_STEPS; left > 0; left--) {
      AbstractInsnNode next = at instanceof JumpInsnNode jump ? follow(jump, frame) : at.getNext();
      if (next == null || !(at instanceof JumpInsnNode || hasNoEffect(at, frame))) {
        break;
      }
      execute(at, frame);
      at = next;
    }
    List<Term> stack = top(frame, frame.getStackSize());
    if (Instructions.isReturn(at)) {
      return new Stop(at.getOpcode(), stack, List.of());
    }
    // A variable that only one way assigns, as a pattern does, cannot be read from here on.
    Frame<Slot> slots = flow.before(at);
    IntStream usable =
        IntStream.range(0, frame.getLocals()).filter(i -> slots.getLocal(i).type() != null);
    return new Stop(at, stack, usable.mapToObj(frame::getLocal).toList());
  }

  /** Null if the way is not known. */
  private static AbstractInsnNode follow(JumpInsnNode jump, Frame<Term> frame) {
    int opcode = jump.getOpcode();
    if (opcode == GOTO) {
      return jump.label;
    }
    Term last = top(frame, 1).getFirst();
    if (opcode == IFNULL || opcode == IFNONNULL) {
      return last.equals(STRING) ? branch(jump, opcode == IFNONNULL) : null;
    } else if (opcode <= IFLE) {
      return last.source instanceof Integer value
          ? branch(jump, holds(opcode - IFEQ, value))
          : null;
    } else if (!last.equals(top(frame, 2).getFirst())) {
      return null;
    } else if (opcode <= IF_ICMPLE) {
      return branch(jump, holds(opcode - IF_ICMPEQ, 0));
    }
    return "getClass()Ljava/lang/Class;".equals(last.source)
        ? branch(jump, opcode == IF_ACMPEQ)
        : null;
  }

  /** The JVM numbers its conditions in this order. */
  private static boolean holds(int condition, int value) {
    return List.of(value == 0, value != 0, value < 0, value >= 0, value > 0, value <= 0)
        .get(condition);
  }

  private static AbstractInsnNode branch(JumpInsnNode jump, boolean isTaken) {
    return isTaken ? jump.label : jump.getNext();
  }

  private boolean hasNoEffect(AbstractInsnNode instruction, Frame<Term> frame) {
    if (instruction instanceof MethodInsnNode call) {
      List<Term> operands = top(frame, Instructions.operandCount(call));
      Term result = resultOf(call, operands, Type.getReturnType(call.desc).getSize());
      return result.size > 0
          && (result.source instanceof Integer
              || computed.contains(result)
              || (call.getOpcode() != INVOKESTATIC && operands.equals(List.of(STRING))));
    }
    int opcode = instruction.getOpcode();
    return opcode <= ASTORE
        || (opcode >= POP && opcode <= LXOR)
        || List.of(GETFIELD, GETSTATIC, CHECKCAST, INSTANCEOF).contains(opcode);
  }

  private void execute(AbstractInsnNode instruction, Frame<Term> frame) {
    if (instruction.getOpcode() >= 0) {
      try {
        frame.execute(instruction, new SymbolInterpreter<>(this::termOf));
      } catch (AnalyzerException e) {
        throw new IllegalStateException("the code of " + method + " is not valid", e);
      }
    }
  }

  private Term termOf(AbstractInsnNode instruction, List<Term> operands, int size) {
    return instruction.getOpcode() == CHECKCAST
        ? operands.getFirst()
        : known(resultOf(instruction, operands, size));
  }

  private Term resultOf(AbstractInsnNode instruction, List<Term> operands, int size) {
    int opcode = instruction.getOpcode();
    int count = operands.size();
    // The name of one of the user's own methods says nothing of what it does.
    boolean areEqual =
        count >= 2
            && operands.getLast().equals(operands.get(count - 2))
            && instruction instanceof MethodInsnNode call
            && call.desc.matches(".*\\)[ZI]")
            && (!application.contains(call.owner)
                || application.isDependency(hierarchy.find(call.owner)));
    return switch (instruction) {
      case MethodInsnNode call when areEqual && TESTS_OF_EQUALITY.contains(call.name) -> Term.of(1);
      case MethodInsnNode call when areEqual && COMPARISONS.contains(call.name) -> Term.of(0);
      case MethodInsnNode call -> new Term(call.name + call.desc, operands, size);
      case FieldInsnNode field -> new Term(field.owner + "." + field.name, operands, size);
      case TypeInsnNode test
          when areStrings && opcode == INSTANCEOF && operands.equals(List.of(STRING)) ->
          Term.of(hierarchy.isSubtype("java/lang/String", test.desc) ? 1 : 0);
      case LdcInsnNode constant -> new Term(List.of(constant.cst), operands, size);
      case IntInsnNode number when opcode != NEWARRAY -> Term.of(number.operand);
      default -> {
        if (opcode >= ICONST_M1 && opcode <= ICONST_5) {
          yield Term.of(opcode - ICONST_0);
        }
        // An operator is known by its opcode. Anything else gives a value that equals no other.
        yield new Term(opcode <= LXOR ? "opcode " + opcode : instruction, operands, size);
      }
    };
  }

  private Term known(Term term) {
    return term != null && sides.contains(term) ? STRING : term;
  }

  private static List<Term> top(Frame<Term> frame, int count) {
    return IntStream.range(frame.getStackSize() - count, frame.getStackSize())
        .mapToObj(frame::getStack)
        .toList();
  }
}
