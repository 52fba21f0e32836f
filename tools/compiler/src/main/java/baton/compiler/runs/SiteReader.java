package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ISTORE;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.KotlinSignatures;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import baton.compiler.liveness.Liveness;
import baton.compiler.normalise.PostponeAllocations;
import baton.compiler.runs.WaitingMethod.Call;
import baton.compiler.runs.WaitingMethod.Site;
import baton.compiler.runs.WaitingMethod.Temporary;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.compiler.runs.WaitingMethod.Wait;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/** Works out what one method needs after each of its waits, and refuses what has no name. */
final class SiteReader {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Diagnostics diagnostics;
  private final Method method;
  private final MethodFlow flow;
  private final Liveness liveness;
  private final Recipes recipes;

  private SiteReader(Application application, Diagnostics diagnostics, Method method) {
    this.application = application;
    this.diagnostics = diagnostics;
    this.method = method;
    hierarchy = application.hierarchy();
    flow = new MethodFlow(method, hierarchy);
    liveness = Liveness.ofLocals(flow);
    recipes = new Recipes(method, hierarchy);
  }

  /** The result is of no use if this has reported an error. */
  static WaitingMethod read(
      Method method,
      Map<Method, List<MethodInsnNode>> sites,
      Application application,
      Diagnostics diagnostics) {
    Hierarchy hierarchy = application.hierarchy();
    PostponeAllocations.across(sites.get(method), method, hierarchy);
    SiteReader reader = new SiteReader(application, diagnostics, method);
    List<Wait> waits = new ArrayList<>();
    List<Call> calls = new ArrayList<>();
    for (MethodInsnNode call : sites.get(method)) {
      if (reader.flow.before(call) == null) {
        continue;
      } else if (WaitKind.of(CallTarget.of(call), hierarchy) instanceof WaitKind kind) {
        waits.add(reader.readWait(call, kind));
      } else {
        calls.add(
            new Call(
                reader.readSite(call, call, List.of()),
                read(hierarchy.resolve(call), sites, application, diagnostics)));
      }
    }
    return new WaitingMethod(method, waits, calls, reader.readReturns());
  }

  private Wait readWait(MethodInsnNode call, WaitKind kind) {
    String name = operandsOf(call).get(flow.pending(call).size() + 1).literal();
    if (name == null) {
      refuse(
          call,
          "the name of this wait is not a literal",
          "Write a string in place, since routes and migrations know a wait by its name.");
    }
    InvokeDynamicInsnNode condition = kind.hasCondition() ? conditionOf(call) : null;
    List<Recipe> captures = List.of();
    if (condition != null) {
      List<Recipe> operands = operandsOf(condition);
      captures =
          operands.subList(
              operands.size() - Type.getArgumentCount(condition.desc), operands.size());
    }
    if (kind.hasCondition() && (condition == null || !captures.stream().allMatch(Recipe::exists))) {
      refuseUnnamed(
          call,
          "the condition of this wait is not a lambda written in place, or a method reference on a variable",
          "Write it in place, as in () -> answer.isReady(), since it is made again on resuming.");
    }
    return new Wait(
        readSite(call, condition == null ? call : condition, captures),
        kind,
        name,
        condition,
        captures,
        kind == WaitKind.ANSWER ? AnswerTypes.at(call, method, recipes, application) : null);
  }

  /**
   * Null unless the instruction before the call makes a lambda, and is the only way to the call.
   */
  private InvokeDynamicInsnNode conditionOf(MethodInsnNode call) {
    AbstractInsnNode previous = call.getPrevious();
    while (previous.getOpcode() < 0
        && (previous instanceof LineNumberNode || !isTarget(previous))) {
      previous = previous.getPrevious();
    }
    return previous instanceof InvokeDynamicInsnNode lambda && CallTarget.of(lambda) != null
        ? lambda
        : null;
  }

  private boolean isTarget(AbstractInsnNode label) {
    return flow.instructions().stream()
        .anyMatch(instruction -> Instructions.jumpTargets(instruction).contains(label));
  }

  /** {@code first} is the instruction that makes the condition, or else the call itself. */
  private Site readSite(MethodInsnNode call, AbstractInsnNode first, List<Recipe> captures) {
    List<Recipe> operands = operandsOf(call);
    List<Recipe> pending = operands.subList(0, flow.pending(call).size());
    if (!operands.get(pending.size()).isThis()) {
      refuse(call, "this may be a wait of another run", "A run can only wait in its own code.");
    }
    if (!pending.stream().allMatch(Recipe::exists)) {
      refuseUnnamed(
          call,
          "a part of this expression is computed before the wait, and has no name to be stored under",
          "Put the wait in a statement of its own, with its result in a variable.");
    }
    BitSet needed = liveness.after(call);
    List<Temporary> temporaries = new ArrayList<>();
    for (int slot : needed.stream().toArray()) {
      Recipe recipe = recipes.before(call).getLocal(slot);
      if (slot > 0 && recipes.variableAt(call, slot) == null && recipe.exists()) {
        Type type = flow.before(call).getLocal(slot).type();
        temporaries.add(new Temporary(recipe, type.getOpcode(ISTORE), slot));
        needed.clear(slot);
      }
    }
    temporaries.forEach(temporary -> temporary.recipe().slots().forEach(needed::set));
    pending.forEach(recipe -> recipe.slots().forEach(needed::set));
    captures.forEach(recipe -> recipe.slots().forEach(needed::set));
    needed.clear(0);
    return new Site(call, stackBefore(first), pending, variablesIn(needed, call), temporaries);
  }

  private List<Variable> variablesIn(BitSet slots, MethodInsnNode call) {
    List<Variable> variables = new ArrayList<>();
    for (int slot : slots.stream().toArray()) {
      if (recipes.variableAt(call, slot) instanceof LocalVariableNode variable) {
        boolean mayBeFolded =
            recipes.isConstantAt(call, slot) && KotlinSignatures.isKotlin(method.owner());
        variables.add(new Variable(fieldNameOf(variable, call), variable, mayBeFolded));
      } else {
        refuseUnnamed(
            call,
            "a value with no name lives across this wait, as in a for-each loop or a finally block",
            "Loop with an index, and wait after the try statement or in a catch block.");
      }
    }
    return variables;
  }

  /** Kotlin lets a variable hide another of its name. Each then gets a number. */
  private String fieldNameOf(LocalVariableNode variable, MethodInsnNode call) {
    List<LocalVariableNode> namesakes =
        recipes.variablesAt(call).stream()
            .filter(other -> other.name.equals(variable.name))
            .sorted(Comparator.comparingInt(other -> other.index))
            .toList();
    return variable.name + (namesakes.size() == 1 ? "" : "#" + (namesakes.indexOf(variable) + 1));
  }

  private Map<AbstractInsnNode, List<Type>> readReturns() {
    Map<AbstractInsnNode, List<Type>> returns = new LinkedHashMap<>();
    flow.instructions().stream()
        .filter(
            instruction -> Instructions.isReturn(instruction) && flow.before(instruction) != null)
        .forEach(instruction -> returns.put(instruction, stackBefore(instruction)));
    return returns;
  }

  private List<Recipe> operandsOf(AbstractInsnNode instruction) {
    Frame<Recipe> frame = recipes.before(instruction);
    return IntStream.range(0, frame.getStackSize()).mapToObj(frame::getStack).toList();
  }

  private List<Type> stackBefore(AbstractInsnNode instruction) {
    Frame<Slot> frame = flow.before(instruction);
    return IntStream.range(0, frame.getStackSize())
        .mapToObj(i -> frame.getStack(i).type())
        .toList();
  }

  /** In a class file without debugging information, no variable has a name. */
  private void refuseUnnamed(MethodInsnNode call, String what, String fix) {
    if (recipes.variableAt(call, 0) == null) {
      refuse(
          call,
          "a value lives across this wait, but the class file has no names of variables",
          "Compile with javac -g, as Maven and Gradle do.");
    } else {
      refuse(call, what, fix);
    }
  }

  private void refuse(MethodInsnNode call, String what, String fix) {
    diagnostics.add(
        new Diagnostic(Rule.WAIT, new Locations(application).of(method, call), what).withFix(fix));
  }
}
