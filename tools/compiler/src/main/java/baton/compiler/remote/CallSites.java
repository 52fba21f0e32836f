package baton.compiler.remote;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The call graph backwards. It leads from a method to its calls by way of what they name, since a
 * thousand calls of an interface with a thousand classes would otherwise make a million edges.
 */
public final class CallSites {
  public record Site(Method caller, MethodInsnNode call) {}

  private final Map<CallTarget, List<Site>> sites = new HashMap<>();
  private final Map<Method, List<CallTarget>> callees = new HashMap<>();

  public CallSites(Application application, CallGraph graph) {
    for (Method method : application.methods()) {
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        CallTarget callee = CallTarget.of(call);
        List<Site> known = sites.computeIfAbsent(callee, _ -> new ArrayList<>());
        if (known.isEmpty()) {
          for (Method target : graph.targets(call)) {
            callees.computeIfAbsent(target, _ -> new ArrayList<>()).add(callee);
          }
        }
        known.add(new Site(method, call));
      }
    }
  }

  public List<CallTarget> calleesThatRun(Method target) {
    return callees.getOrDefault(target, List.of());
  }

  public List<Site> of(CallTarget callee) {
    return sites.get(callee);
  }
}
