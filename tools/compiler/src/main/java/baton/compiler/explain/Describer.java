package baton.compiler.explain;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.POP;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.application.Substitutes;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import baton.compiler.liveness.LiveValue;
import baton.compiler.remote.CallGraph;
import baton.compiler.remote.RemoteCalls;
import baton.compiler.route.Route;
import baton.compiler.split.Split;
import baton.compiler.split.SplitMethod;
import baton.compiler.split.SplitProgram;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Translates the intermediate form back into the developer's terms, hiding generated methods. */
final class Describer {
  private final Application application;
  private final CallGraph graph;
  private final Map<Method, List<Split>> splits = new HashMap<>();
  private final Set<Method> callbacks = new HashSet<>();

  /** Hops share these lists, since one call may lead to every lambda in the application. */
  private final Map<CallTarget, List<Method>> calleesOfHops = new HashMap<>();

  private final Map<List<Method>, List<Method>> calleesOfTargets = new HashMap<>();

  Describer(Application application, SplitProgram program) {
    this.application = application;
    this.graph = new CallGraph(application);
    program.methods().forEach(method -> splits.put(method.method(), method.splits()));
    program.methods().stream()
        .map(SplitMethod::method)
        .filter(method -> program.wrappers().contains(method.node()))
        .forEach(wrapper -> callbacks.addAll(written(wrapper)));
  }

  List<MethodSteps> describeAll() {
    Set<Method> workflows = new HashSet<>(writtenBehind(application.workflows()));
    return application.methods().stream()
        .filter(Describer::isWritten)
        .map(method -> describe(method, workflows.contains(method)))
        .toList();
  }

  private static boolean isWritten(Method method) {
    boolean hasLines = !Instructions.of(method.node(), LineNumberNode.class).isEmpty();
    boolean isPlain = !method.is(ACC_SYNTHETIC) && !method.owner().name.contains("$$");
    boolean isBatons =
        Set.of(OptIns.RUN, OptIns.ANSWER, OptIns.WAIT).contains(method.owner().name)
            || Substitutes.isOfIndexes(method.owner().name);
    return !method.is(ACC_BRIDGE) && !isBatons && (hasLines || (isPlain && isNoGate(method)));
  }

  /** Without debugging information, a gate is told from a plain method by what it calls. */
  private static boolean isNoGate(Method method) {
    return Instructions.calls(method.node()).stream()
        .noneMatch(call -> call.owner.equals(Code.EXECUTION) || call.name.endsWith(Names.SPLIT));
  }

  /** The written methods that this one is, or stands in front of. */
  private List<Method> written(Method start) {
    return writtenBehind(List.of(start));
  }

  private List<Method> writtenBehind(List<Method> starts) {
    Set<Method> seen = new LinkedHashSet<>(starts);
    Deque<Method> generated = new ArrayDeque<>(seen);
    while (!generated.isEmpty()) {
      Method method = generated.pop();
      if (!isWritten(method)) {
        Instructions.calls(method.node()).stream()
            .filter(call -> !call.name.equals("<init>") && !call.name.contains("$arrive"))
            .flatMap(call -> graph.targets(call).stream())
            .filter(seen::add)
            .forEach(generated::add);
      }
    }
    return seen.stream().filter(Describer::isWritten).toList();
  }

  /** Calls that name different subclasses may still lead to the same methods. */
  private List<Method> calleesOf(Split split) {
    return calleesOfHops.computeIfAbsent(
        CallTarget.of(split.call()),
        _ -> calleesOfTargets.computeIfAbsent(split.callees(), this::writtenBehind));
  }

  private MethodSteps describe(Method method, boolean isWorkflow) {
    List<Split> own = splits.getOrDefault(method, List.of());
    MethodFlow flow = own.isEmpty() ? null : new MethodFlow(method, application.hierarchy());
    List<MethodSteps.Hop> hops = own.stream().map(s -> describe(method, s, own, flow)).toList();
    List<Method> callees = new ArrayList<>();
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (call.owner.contains("$$Lambda$")) {
        ClassNode lambda = application.find(call.owner);
        lambda.methods.forEach(node -> callees.addAll(written(new Method(lambda, node))));
      } else if (call.name.equals("<init>")) {
        callees.addAll(graph.targets(call));
      }
    }
    return new MethodSteps(
        method,
        Names.display(method),
        Application.sourcePath(method.owner()),
        isWorkflow,
        callbacks.contains(method),
        own.isEmpty() ? List.of(MethodSteps.END) : nextSplits(List.of(0), own, flow),
        hops,
        callees);
  }

  private MethodSteps.Hop describe(Method method, Split split, List<Split> all, MethodFlow flow) {
    int index = flow.indexOf(split.call());
    List<Integer> after = new ArrayList<>(flow.successors(index));
    after.addAll(flow.handlers(index));
    String path = Application.sourcePath(method.owner());
    return new MethodSteps.Hop(
        split.line(),
        application.sourceLine(path, split.line()).orElse("").strip(),
        target(split.call()),
        calleesOf(split),
        split.saved().stream().map(value -> declaration(method, value)).toList(),
        split.route(),
        reasonFor(split),
        nextSplits(after, all, flow));
  }

  private String reasonFor(Split split) {
    return switch (split.route()) {
      case Route.Tail() -> "no frame; the answer goes to the caller";
      case Route.Parks(String reason) -> reason;
      case Route.Blocks() ->
          "a constructor, or a method too large to split, waits on a parked fiber";
      case Route.Travels _ -> {
        List<String> unsure =
            split.saved().stream()
                .filter(value -> !Types.isAlwaysValue(value.slot().type(), application.hierarchy()))
                .map(LiveValue::name)
                .toList();
        yield unsure.isEmpty()
            ? ""
            : "it parks unless these are small values: " + String.join(", ", unsure);
      }
    };
  }

  /** With the declared type if it is known, since to the JVM a boolean is an int. */
  private static String declaration(Method method, LiveValue value) {
    List<LocalVariableNode> variables = method.node().localVariables;
    return (variables == null ? List.<LocalVariableNode>of() : variables)
        .stream()
            .filter(each -> each.index == value.local() && each.name.equals(value.name()))
            .map(each -> Names.simple(Type.getType(each.desc)) + " " + each.name)
            .findFirst()
            .orElse(value.toString());
  }

  private static String target(MethodInsnNode call) {
    if (RemoteCalls.isLookup(call)) {
      boolean rethrows =
          call.getNext().getOpcode() == POP && call.getNext().getNext().getOpcode() == ATHROW;
      return "Entity." + call.name + (rethrows ? " (only on the way to throwing)" : "");
    }
    boolean isDispatched = call.owner.startsWith(Names.PACKAGE);
    String owner =
        isDispatched ? Type.getArgumentTypes(call.desc)[0].getInternalName() : call.owner;
    return Names.display(owner, call.name);
  }

  /** The splits that are reached first from these instructions. */
  private static List<Integer> nextSplits(
      List<Integer> starts, List<Split> splits, MethodFlow flow) {
    List<Integer> calls = splits.stream().map(split -> flow.indexOf(split.call())).toList();
    SortedSet<Integer> found = new TreeSet<>();
    Set<Integer> seen = new HashSet<>(starts);
    Deque<Integer> open = new ArrayDeque<>(seen);
    while (!open.isEmpty()) {
      int index = open.pop();
      if (calls.contains(index)) {
        found.add(calls.indexOf(index));
      } else if (flow.successors(index).isEmpty()) {
        found.add(MethodSteps.END);
      } else {
        flow.successors(index).stream().filter(seen::add).forEach(open::add);
      }
    }
    return List.copyOf(found);
  }
}
