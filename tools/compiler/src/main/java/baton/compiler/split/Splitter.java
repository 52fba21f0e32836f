package baton.compiler.split;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.JsonMembers;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import baton.compiler.liveness.LiveValue;
import baton.compiler.liveness.Liveness;
import baton.compiler.normalise.PostponeAllocations;
import baton.compiler.remote.Callbacks;
import baton.compiler.remote.InlineLoops;
import baton.compiler.remote.RemoteCalls;
import baton.compiler.route.Route;
import baton.compiler.route.Router;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Normalises each method that has remote calls, and describes its splits. */
public final class Splitter {
  private final Hierarchy hierarchy;
  private final RemoteCalls remote;
  private final Router router;

  private Splitter(Application application, RemoteCalls remote) {
    this.hierarchy = application.hierarchy();
    this.remote = remote;
    this.router = new Router(application, remote);
  }

  public static SplitProgram split(Application application, Set<MethodNode> gates) {
    InlineLoops.run(application, new RemoteCalls(application, gates, Set.of()));
    Set<MethodNode> wrappers =
        Callbacks.wrap(application, new RemoteCalls(application, gates, Set.of()));
    Set<MethodNode> unsplittable = new HashSet<>(wrappers);
    // Reflection calls these to make an argument, and its frames cannot be split.
    application.methods().stream()
        .map(Method::node)
        .filter(JsonMembers::isMarked)
        .forEach(unsplittable::add);
    int knownCount = unsplittable.size();
    List<SplitMethod> methods =
        splitAll(application, new RemoteCalls(application, gates, unsplittable));
    methods.stream()
        .filter(MethodSizes::isTooLarge)
        .forEach(each -> unsplittable.add(each.method().node()));
    if (unsplittable.size() > knownCount) {
      methods = splitAll(application, new RemoteCalls(application, gates, unsplittable));
    }
    return new SplitProgram(methods, wrappers);
  }

  private static List<SplitMethod> splitAll(Application application, RemoteCalls remote) {
    Splitter splitter = new Splitter(application, remote);
    return application.methods().stream()
        .filter(method -> !remote.in(method).isEmpty())
        .map(method -> remote.canSplit(method) ? splitter.split(method) : splitter.block(method))
        .toList();
  }

  private SplitMethod block(Method method) {
    List<Split> splits =
        remote.in(method).stream().map(call -> at(call, List.of(), new Route.Blocks())).toList();
    return new SplitMethod(method, splits);
  }

  private SplitMethod split(Method method) {
    List<MethodInsnNode> calls = remote.in(method);
    PostponeAllocations.across(calls, method, hierarchy);
    MethodFlow flow = new MethodFlow(method, hierarchy);
    Liveness locals = Liveness.ofLocals(flow);
    Liveness laterCalls = router.laterCalls(flow);
    List<Split> splits = new ArrayList<>();
    for (MethodInsnNode call : calls) {
      if (flow.before(call) == null) {
        continue;
      }
      if (Router.isTailCall(method, call, flow)) {
        splits.add(at(call, List.of(), new Route.Tail()));
      } else {
        List<LiveValue> live = liveAt(call, method.node(), flow, locals);
        splits.add(at(call, live, router.route(method, call, live, laterCalls)));
      }
    }
    return new SplitMethod(method, splits);
  }

  private Split at(MethodInsnNode call, List<LiveValue> live, Route route) {
    List<Method> callees = remote.suspendingTargets(call);
    return new Split(call, Instructions.lineOf(call), callees, live, route);
  }

  private static List<LiveValue> liveAt(
      MethodInsnNode call, MethodNode method, MethodFlow flow, Liveness locals) {
    List<LiveValue> live = new ArrayList<>();
    for (int local : locals.after(call).stream().toArray()) {
      Slot slot = flow.before(call).getLocal(local);
      live.add(new LiveValue(nameOf(local, slot, call, method, flow), slot, local));
    }
    for (Slot operand : flow.pending(call)) {
      live.add(new LiveValue(operand.isThis() ? "this" : "(operand)", operand, LiveValue.OPERAND));
    }
    return live;
  }

  private static String nameOf(
      int local, Slot slot, MethodInsnNode call, MethodNode method, MethodFlow flow) {
    int index = flow.indexOf(call);
    return Objects.requireNonNullElse(method.localVariables, List.<LocalVariableNode>of()).stream()
        .filter(variable -> variable.index == local)
        .filter(v -> flow.indexOf(v.start) <= index && index < flow.indexOf(v.end))
        .map(variable -> variable.name)
        .findFirst()
        .orElse(slot.isThis() ? "this" : "(temporary " + local + ")");
  }
}
