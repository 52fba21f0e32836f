package baton.compiler.check.sharing;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.Substitutes;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.check.statics.InitialiserWrites;
import baton.compiler.remote.CallGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs the sharing analysis: summarises every reachable method once, callees first, and reports the
 * changes to shared objects that it can prove.
 */
public final class SharingCheck {
  /** Reading recurses along calls. Deeper callees count as unknown, and are read in their turn. */
  private static final int DEEPEST_CALL_CHAIN = 40;

  private final Application application;
  private final Reachability reach;
  private final CallGraph graph;
  private final Violations violations;
  private final Map<Method, Optional<MethodSummary>> summaries = new HashMap<>();
  private final Map<CallTarget, JdkEffect> effects = new HashMap<>();
  private final Map<String, Boolean> alwaysEntities = new HashMap<>();
  private int depth;

  public SharingCheck(
      Application application,
      Reachability reach,
      InitialiserWrites writes,
      ViolationReporter findings) {
    this.application = application;
    this.reach = reach;
    this.graph = new CallGraph(application);
    this.violations = new Violations(reach, writes, findings);
  }

  public void run() {
    application.methods().stream().filter(reach::isChecked).forEach(this::summaryOf);
    violations.report();
  }

  /** Empty for a method that is still being analysed, so a recursive call is treated as unknown. */
  Optional<MethodSummary> summaryOf(Method method) {
    // What a dependency changes is left to the barriers, since it may only be filling a cache.
    boolean isRead =
        reach.isChecked(method) || method.owner().name.startsWith(Substitutes.PACKAGE + "Atomic");
    if (isRead && !summaries.containsKey(method) && depth < DEEPEST_CALL_CHAIN) {
      summaries.put(method, Optional.empty());
      if (method.node().instructions.size() > 0) {
        depth++;
        summaries.put(method, Optional.of(new MethodReader(this, method).read()));
        depth--;
      }
    }
    return summaries.getOrDefault(method, Optional.empty());
  }

  JdkEffect effectOf(CallTarget call) {
    return effects.computeIfAbsent(call, _ -> JdkEffect.of(call, hierarchy()));
  }

  List<Method> targetsOf(CallTarget call) {
    return graph.targets(call);
  }

  boolean isAlwaysEntity(String type) {
    return alwaysEntities.computeIfAbsent(
        type,
        _ ->
            hierarchy().mayBeEntity(type)
                && hierarchy().concreteSubtypes(type).stream()
                    .allMatch(each -> hierarchy().isEntity(each.name)));
  }

  boolean isOwn(Method method) {
    return method != null && application.contains(method.owner().name);
  }

  Hierarchy hierarchy() {
    return application.hierarchy();
  }

  Violations violations() {
    return violations;
  }
}
