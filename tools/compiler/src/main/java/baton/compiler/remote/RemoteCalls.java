package baton.compiler.remote;

import baton.abi.run.Entities;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the calls that may turn out to be remote: those that reach a gate or a look-up.
 *
 * <p>A method with such a call either <em>suspends</em>, which makes its callers' calls remote too,
 * or <em>blocks</em>: it waits for the answer on a fiber, and its callers notice nothing. Only
 * methods that cannot be split block.
 */
public final class RemoteCalls {
  private static final String ENTITIES = Type.getInternalName(Entities.class);

  private final CallGraph graph;
  private final Set<MethodNode> gates;
  private final Set<MethodNode> unsplittable;
  private final Set<MethodNode> suspending;
  private final CallSites callers;
  private final Set<CallTarget> remoteCallees = new HashSet<>();
  private final Map<CallTarget, List<Method>> suspendingTargets = new HashMap<>();

  public RemoteCalls(Application application, Set<MethodNode> gates, Set<MethodNode> unsplittable) {
    this.graph = new CallGraph(application);
    this.gates = gates;
    this.unsplittable = unsplittable;
    this.suspending = new HashSet<>(gates);
    this.callers = new CallSites(application, graph);
    Deque<Method> news = new ArrayDeque<>();
    for (Method method : application.methods()) {
      if (isGate(method)) {
        news.push(method);
      } else if (Instructions.calls(method.node()).stream().anyMatch(RemoteCalls::isLookup)) {
        suspend(method, news);
      }
    }
    while (!news.isEmpty()) {
      for (CallTarget callee : callers.calleesThatRun(news.pop())) {
        if (remoteCallees.add(callee)) {
          callers.of(callee).forEach(site -> suspend(site.caller(), news));
        }
      }
    }
  }

  private void suspend(Method method, Deque<Method> news) {
    if (canSplit(method) && suspending.add(method.node())) {
      news.push(method);
    }
  }

  public CallSites callers() {
    return callers;
  }

  public CallGraph graph() {
    return graph;
  }

  public boolean isGate(Method method) {
    return gates.contains(method.node());
  }

  public boolean canSplit(Method method) {
    return !method.node().name.startsWith("<") && !unsplittable.contains(method.node());
  }

  /** Whether the method may return with the execution suspended. */
  public boolean maySuspend(Method method) {
    return suspending.contains(method.node());
  }

  public List<Method> suspendingTargets(MethodInsnNode call) {
    return suspendingTargets.computeIfAbsent(
        CallTarget.of(call), _ -> graph.targets(call).stream().filter(this::maySuspend).toList());
  }

  /**
   * The method's calls that may return suspended. A gate has none, since it is written with its own
   * test for that.
   */
  public List<MethodInsnNode> in(Method method) {
    return isGate(method)
        ? List.of()
        : Instructions.calls(method.node()).stream().filter(this::isRemote).toList();
  }

  private boolean isRemote(MethodInsnNode call) {
    return isLookup(call) || remoteCallees.contains(CallTarget.of(call));
  }

  public static boolean isLookup(MethodInsnNode call) {
    return call.owner.equals(ENTITIES) && (call.name.equals("get") || call.name.equals("find"));
  }
}
