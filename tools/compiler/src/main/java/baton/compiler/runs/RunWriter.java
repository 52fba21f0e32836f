package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.CompiledWait;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.DeadCode;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Types;
import baton.compiler.runs.WaitingMethod.Call;
import baton.compiler.runs.WaitingMethod.Site;
import baton.compiler.runs.WaitingMethod.Temporary;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.compiler.runs.WaitingMethod.Wait;
import baton.steps.calls.RunVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Rewrites one {@code run()}. The private methods that wait move into it, and each wait amounts to
 * this:
 *
 * <pre>{@code
 * if (batonResumedWait() instanceof WaitForCard stored) { hold = stored.hold; goto poll; }
 * ...
 * batonBeginWait(deadline);
 * poll:
 * batonBeginCondition();
 * holds = card != null;
 * batonEndCondition(holds);
 * if (batonMustWait()) {
 *   if (batonStoreWait(0) instanceof WaitForCard fresh) fresh.hold = hold;
 *   return null;
 * }
 * }</pre>
 *
 * <p>The poll is where the wait was, so the same handlers get what it throws. The return passes
 * none of them, so no {@code finally} block runs.
 */
final class RunWriter {
  private static final Type ANSWER = Type.getObjectType(OptIns.ANSWER);

  /** A site on the way to a wait, and by how much the slots of its method have moved. */
  private record Level(MethodNode method, Site site, int shift) {}

  private final Method run;
  private final RunCalls runCalls;
  private final Map<WaitingMethod, Integer> shifts = new IdentityHashMap<>();
  private final List<WaitLayout> layouts = new ArrayList<>();
  private final List<CodeLocation> conditions = new ArrayList<>();
  private final String version;
  private final int firstNumber;
  private final Predicate<String> isMoved;
  private final Hierarchy hierarchy;

  /** By the name of each wait: the jump back to it, and the instruction that stores it. */
  private final Map<String, Code> resumptions = new HashMap<>();

  private final Map<String, AbstractInsnNode> stores = new HashMap<>();

  /** The jumps back follow this. */
  private final LabelNode prologue = new LabelNode();

  /** These hold a site's argument and its result, and the object with the variables. */
  private final int argumentSlot;

  private final int resultSlot;
  private final int storedSlot;

  /**
   * Rewrites the waits, but adds no jump back to them yet.
   *
   * @param isMoved tells the names of the waits from which a migration takes each run away
   */
  RunWriter(
      WaitingMethod root,
      String version,
      int firstNumber,
      Predicate<String> isMoved,
      Hierarchy hierarchy) {
    this.version = version;
    this.firstNumber = firstNumber;
    this.isMoved = isMoved;
    this.hierarchy = hierarchy;
    run = root.method();
    runCalls = new RunCalls(hierarchy);
    argumentSlot = placeSlots(root, 0) + 1;
    storedSlot = argumentSlot + 1;
    resultSlot = argumentSlot + 2;
    rewrite(root, List.of());
    Code start = runCalls.add(new Code().self(), "batonResumedWait").store(Code.OBJECT, storedSlot);
    run.node().instructions.insert(start.add(prologue).instructions());
  }

  /** Moves a method's slots past those of its callers. Returns the last slot that is then used. */
  private int placeSlots(WaitingMethod method, int shift) {
    shifts.put(method, shift);
    shiftSlots(method.method().node(), shift);
    int last = shift + method.method().node().maxLocals - 1;
    return method.calls().stream()
        .mapToInt(call -> placeSlots(call.callee(), last))
        .max()
        .orElse(last);
  }

  List<WaitLayout> layouts() {
    return layouts;
  }

  /** The calls that test the conditions. */
  List<CodeLocation> conditions() {
    return conditions;
  }

  void resumeAtEveryWait() {
    layouts.reversed().forEach(layout -> addResumption(layout.point().name()));
    var _ = new MethodFlow(run, hierarchy); // This counts the locals and the stack again.
  }

  /**
   * For kept code, in which no run begins. It drops all that those waits do not lead to, so that
   * the present code need not keep what only that uses.
   *
   * @param unused takes the place of the method's beginning
   */
  void resumeOnlyFrom(Set<String> waits, Code unused) {
    run.node().instructions.insert(prologue, unused.op(ACONST_NULL, ATHROW).instructions());
    new TreeSet<>(waits).forEach(this::addResumption);
    DeadCode.remove(run.node());
    layouts.removeIf(
        layout ->
            !waits.contains(layout.point().name()) && isDropped(stores.get(layout.point().name())));
    conditions.removeIf(condition -> isDropped(condition.instruction()));
    resumeAtEveryWait();
  }

  private static boolean isDropped(AbstractInsnNode instruction) {
    return instruction.getNext() == null;
  }

  private void addResumption(String wait) {
    if (resumptions.remove(wait) instanceof Code code) {
      run.node().instructions.insert(prologue, code.instructions());
    }
  }

  /** Every method has the run in slot 0, so that one stays. */
  private static void shiftSlots(MethodNode method, int shift) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof VarInsnNode use && use.var > 0) {
        use.var += shift;
      } else if (instruction instanceof IincInsnNode use) {
        use.var += shift;
      }
    }
    method.localVariables =
        method.localVariables == null ? new ArrayList<>() : method.localVariables;
    method.localVariables.stream().filter(v -> v.index > 0).forEach(v -> v.index += shift);
  }

  private void rewrite(WaitingMethod method, List<Level> callers) {
    MethodNode node = method.method().node();
    int shift = shifts.get(method);
    for (Wait wait : method.waits()) {
      Code code = waitAt(wait, with(callers, new Level(node, wait.site(), shift)), node);
      Instructions.replace(node, wait.site().call(), code);
    }
    for (Call call : method.calls()) {
      rewrite(call.callee(), with(callers, new Level(node, call.site(), shift)));
      inline(call, node);
    }
  }

  private static List<Level> with(List<Level> callers, Level level) {
    return Stream.concat(callers.stream(), Stream.of(level)).toList();
  }

  /** The class that the result is cast to, or null. Kotlin may first check a copy for null. */
  private static String castAfter(MethodInsnNode call) {
    AbstractInsnNode next = call.getNext();
    while (next.getOpcode() < 0
        || next.getOpcode() == DUP
        || next.getOpcode() == LDC
        || (next instanceof MethodInsnNode check && check.name.startsWith("checkNotNull"))) {
      next = next.getNext();
    }
    if (!(next instanceof TypeInsnNode cast && cast.getOpcode() == CHECKCAST)) {
      return null;
    }
    // Kotlin casts every number to Number, and only the next call shows which it expects.
    return cast.desc.equals("java/lang/Number")
            && cast.getNext() instanceof MethodInsnNode unboxing
            && unboxing.owner.equals(cast.desc)
            && unboxing.name.endsWith("Value")
        ? Types.boxOf(Type.getReturnType(unboxing.desc)).getInternalName()
        : cast.desc;
  }

  private Code waitAt(Wait wait, List<Level> levels, MethodNode method) {
    Site site = wait.site();
    String resultClass = castAfter(site.call());
    WaitLayout layout =
        new WaitLayout(
            run,
            version,
            firstNumber + layouts.size(),
            wait,
            Instructions.lineOf(site.call()),
            variablesOf(wait, levels),
            resultClass,
            resultClass != null && MoveTypes.isGeneric(Type.getObjectType(resultClass), hierarchy),
            site.call().getNext().getOpcode() != POP);
    layouts.add(layout);
    Code code = new Code();
    int argumentIndex = wait.kind() == WaitKind.CONDITION ? -1 : site.pending().size() + 2;
    for (int index = site.stack().size() - 1; index >= 0; index--) {
      if (index == argumentIndex) {
        code.store(Code.OBJECT, argumentSlot);
      } else {
        code.pop(site.stack().get(index));
      }
    }
    if (wait.kind().hasDeadline()) {
      code.self().load(Code.OBJECT, argumentSlot);
      runCalls.add(code, wait.kind() == WaitKind.SLEEP ? "batonBeginSleep" : "batonBeginWait");
    }
    if (wait.kind().hasCondition()) {
      method.instructions.remove(wait.condition());
    }
    if (isMoved.test(wait.name())) {
      return storeAndReturn(runCalls.add(code.self(), "batonSuspend"), layout);
    }
    LabelNode poll = new LabelNode();
    resumptions.put(wait.name(), resumeAt(poll, layout, levels));
    code.add(poll).self();
    if (wait.kind().hasCondition()) {
      testCondition(code, wait, method);
    } else if (wait.kind() == WaitKind.ANSWER) {
      runCalls.add(code.load(ANSWER, argumentSlot), "batonPollAnswer");
    } else {
      runCalls.add(code, "batonPollSleep");
    }
    Type result = Type.getReturnType(site.call().desc);
    if (wait.kind() == WaitKind.ANSWER) {
      keep(code, result);
    }
    LabelNode over = new LabelNode();
    runCalls.add(code.self(), "batonMustWait").jump(IFEQ, over);
    return goOn(storeAndReturn(code, layout).add(over), site, result);
  }

  /**
   * Calls the lambda's code directly, and keeps its result. A class for the lambda would count as
   * one that the JDK may call back, and then every request of the application would need a fiber.
   */
  private void testCondition(Code code, Wait wait, MethodNode method) {
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode thrown = new LabelNode();
    LabelNode tested = new LabelNode();
    method.tryCatchBlocks.addFirst(new TryCatchBlockNode(start, end, thrown, null));
    runCalls.add(code, "batonBeginCondition").add(start);
    wait.captures().forEach(capture -> capture.push(code));
    CallTarget body = CallTarget.of(wait.condition());
    boolean isOfInterface = ((Handle) wait.condition().bsmArgs[1]).isInterface();
    MethodInsnNode call =
        new MethodInsnNode(
            body.opcode(), body.owner(), body.name(), body.descriptor(), isOfInterface);
    conditions.add(new CodeLocation(run, call));
    code.add(call);
    if (!Type.getReturnType(call.desc).equals(Type.BOOLEAN_TYPE)) {
      code.unbox(Type.BOOLEAN_TYPE);
    }
    keep(code.add(end), Type.BOOLEAN_TYPE).jump(GOTO, tested);
    runCalls.add(code.add(thrown).self().op(ICONST_1), "batonEndCondition").op(ATHROW);
    runCalls.add(code.add(tested).self().load(Type.BOOLEAN_TYPE, resultSlot), "batonEndCondition");
  }

  private List<Variable> variablesOf(Wait wait, List<Level> levels) {
    List<Variable> variables = new ArrayList<>();
    for (Level level : levels) {
      String prefix = nameOf(level.method(), levels) + CompiledWait.SEPARATOR;
      for (Variable variable : level.site().variables()) {
        variables.add(
            new Variable(prefix + variable.fieldName(), variable.node(), variable.mayBeFolded()));
      }
    }
    if (wait.kind() == WaitKind.ANSWER) {
      String name = CompiledWait.ANSWER_FIELD;
      variables.add(
          new Variable(
              name,
              new LocalVariableNode(name, ANSWER.getDescriptor(), null, null, null, argumentSlot)));
    }
    return variables;
  }

  /** Overloads on the way to one wait are all named with their parameters. */
  private String nameOf(MethodNode method, List<Level> levels) {
    long namesakes = levels.stream().filter(each -> each.method().name.equals(method.name)).count();
    String name = RunVersions.withoutMark(method.name);
    return namesakes == 1 || method == run.node()
        ? name
        : Stream.of(Type.getArgumentTypes(method.desc))
            .map(type -> type.getClassName().replace('.', '_').replace("[]", "*"))
            .collect(Collectors.joining(",", name + "(", ")"));
  }

  private Code resumeAt(LabelNode poll, WaitLayout layout, List<Level> levels) {
    LabelNode elsewhere = new LabelNode();
    Code code = new Code().load(Code.OBJECT, storedSlot);
    code.add(new TypeInsnNode(INSTANCEOF, layout.className())).jump(IFEQ, elsewhere);
    for (Variable variable : layout.variables()) {
      code.load(Code.OBJECT, storedSlot).cast(Type.getObjectType(layout.className()));
      code.field(GETFIELD, layout.className(), variable.fieldName(), variable.type());
      code.store(variable.type(), variable.node().index);
    }
    for (Level level : levels) {
      for (Temporary temporary : level.site().temporaries()) {
        temporary.recipe().push(code);
        code.add(new VarInsnNode(temporary.storeOpcode(), temporary.slot() + level.shift()));
      }
    }
    return code.jump(GOTO, poll).add(elsewhere);
  }

  private Code storeAndReturn(Code code, WaitLayout layout) {
    LabelNode stored = new LabelNode();
    runCalls.add(code.self().push(layout.number()), "batonStoreWait");
    stores.put(layout.point().name(), code.instructions().getLast());
    code.op(DUP).jump(IFNULL, stored).cast(Type.getObjectType(layout.className()));
    for (Variable variable : layout.variables()) {
      code.op(DUP).load(variable.type(), variable.node().index);
      code.field(PUTFIELD, layout.className(), variable.fieldName(), variable.type());
    }
    Type returned = Type.getReturnType(run.node().desc);
    return code.add(stored).op(POP).zero(returned).returnValue(returned);
  }

  /** The callee has only this caller, so its instructions move, and it is removed. */
  private void inline(Call call, MethodNode caller) {
    Site site = call.site();
    MethodNode callee = call.callee().method().node();
    Type result = Type.getReturnType(callee.desc);
    LabelNode end = new LabelNode();
    call.callee()
        .returns()
        .forEach(
            (instruction, stack) -> {
              Code exit = keep(new Code(), result);
              int left = stack.size() - (result.equals(Type.VOID_TYPE) ? 0 : 1);
              stack.subList(0, left).reversed().forEach(exit::pop);
              Instructions.replace(callee, instruction, exit.jump(GOTO, end));
            });

    Code code =
        new Code().storeAll(Type.getArgumentTypes(callee.desc), shifts.get(call.callee()) + 1);
    site.stack().subList(0, site.pending().size() + 1).reversed().forEach(code::pop);
    code.instructions().add(callee.instructions);
    code.add(end).line(Instructions.lineOf(site.call()));
    Instructions.replace(caller, site.call(), goOn(code, site, result));
    caller.tryCatchBlocks.addAll(0, callee.tryCatchBlocks); // An inner handler must come first.
    callee.localVariables.stream().filter(v -> v.index > 0).forEach(caller.localVariables::add);
    run.owner().methods.remove(callee);
  }

  private Code keep(Code code, Type result) {
    return result.equals(Type.VOID_TYPE) ? code : code.store(result, resultSlot);
  }

  /** Leaves the stack as the call would have. */
  private Code goOn(Code code, Site site, Type result) {
    site.pending().forEach(operand -> operand.push(code));
    return result.equals(Type.VOID_TYPE) ? code : code.load(result, resultSlot);
  }
}
