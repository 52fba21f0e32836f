package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the methods that wait, and refuses a wait that not exactly one chain of calls leads to. */
final class WaitFinder {
  private static final String MOVE_IT =
      "Wait in run(), or in a private method of the same class that is called in one place.";

  private final Hierarchy hierarchy;
  private final Locations locations;
  private final Diagnostics diagnostics;
  private final List<CodeLocation> calls = new ArrayList<>();
  private final Map<String, List<CodeLocation>> callsByName = new HashMap<>();

  /** The waits of each method, and its calls of methods that wait. */
  private final Map<Method, List<MethodInsnNode>> sites = new LinkedHashMap<>();

  private final Map<Method, Method> onlyCallers = new LinkedHashMap<>();
  private final Deque<Method> open = new ArrayDeque<>();

  private WaitFinder(Application application, Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    hierarchy = application.hierarchy();
    locations = new Locations(application);
    for (Method method : application.methods()) {
      if (!application.isDependency(method.owner())) {
        for (AbstractInsnNode instruction : method.node().instructions) {
          if (CallTarget.of(instruction) instanceof CallTarget call) {
            calls.add(new CodeLocation(method, instruction));
            callsByName.computeIfAbsent(call.name(), _ -> new ArrayList<>()).add(calls.getLast());
          }
        }
      }
    }
  }

  /** For each method that waits, the calls at which it does. */
  static Map<Method, List<MethodInsnNode>> sites(Application application, Diagnostics diagnostics) {
    WaitFinder finder = new WaitFinder(application, diagnostics);
    for (CodeLocation call : finder.calls) {
      if (WaitKind.of(CallTarget.of(call.instruction()), finder.hierarchy) != null) {
        finder.add(call);
      }
    }
    while (!finder.open.isEmpty()) {
      finder.followCallersOf(finder.open.remove());
    }
    finder.refuseCycles();
    return finder.sites;
  }

  /** Whether it is a {@code run()}, or a kept version of one. */
  static boolean isRoot(Method method) {
    return isRun(method) || KeptRun.of(method.node()) != null;
  }

  static boolean isRun(Method method) {
    return method.node().name.equals("run")
        && method.node().desc.startsWith("()")
        && !method.is(ACC_STATIC | ACC_PRIVATE);
  }

  private void add(CodeLocation site) {
    Method method = site.method();
    if (!(site.instruction() instanceof MethodInsnNode call)
        || method.node().name.contains("lambda$")) {
      refuse(site, "a wait is in a lambda, or behind a method reference", MOVE_IT);
    } else if (!hierarchy.isSubtype(method.owner().name, OptIns.RUN)
        || method.isStatic()
        || method.isConstructor()
        || !(isRun(method) || method.is(ACC_PRIVATE))) {
      refuse(site, method + " waits, but is neither run() nor a private method of a run", MOVE_IT);
    } else {
      if (!sites.containsKey(method)) {
        open.add(method);
      }
      sites.computeIfAbsent(method, _ -> new ArrayList<>()).add(call);
    }
  }

  private void followCallersOf(Method callee) {
    List<CodeLocation> callers =
        callsByName.getOrDefault(callee.node().name, List.of()).stream()
            .filter(call -> mayCall(call, callee))
            .toList();
    if (isRoot(callee)) {
      callers.forEach(
          call -> refuse(call, callee + " waits, so only Baton may call it", "Call start()."));
    } else if (callers.isEmpty()) {
      refuseUncalled(callee);
    } else if (callers.size() > 1) {
      refuse(
          callers.getLast(),
          callee + " waits, and is called in several places, or in a finally block",
          "Call it in one place, which may be in a loop, or give each place a wait of its own.");
    } else if (callers.getFirst().method().owner() != callee.owner()) {
      refuse(callers.getFirst(), callee + " waits, and another class calls it", MOVE_IT);
    } else {
      onlyCallers.put(callee, callers.getFirst().method());
      add(callers.getFirst());
    }
  }

  /** Methods that only call each other have one caller each, and yet run() leads to none. */
  private void refuseCycles() {
    for (Method callee : onlyCallers.keySet()) {
      if (Stream.iterate(onlyCallers.get(callee), Objects::nonNull, onlyCallers::get)
          .limit(onlyCallers.size())
          .anyMatch(callee::equals)) {
        refuseUncalled(callee);
      }
    }
  }

  private void refuseUncalled(Method method) {
    CodeLocation wait = new CodeLocation(method, sites.get(method).getFirst());
    refuse(wait, method + " waits, but run() does not call it", MOVE_IT);
  }

  /** A call of {@code run()} may go by way of a bridge, whose own call does not count. */
  private boolean mayCall(CodeLocation site, Method callee) {
    CallTarget call = CallTarget.of(site.instruction());
    return !(site.method().is(ACC_BRIDGE) && isRun(site.method()))
        && call.targets(hierarchy).stream()
            .anyMatch(
                target ->
                    target.equals(callee)
                        || (isRun(callee) && isRun(target) && target.owner() == callee.owner()));
  }

  private void refuse(CodeLocation site, String what, String fix) {
    diagnostics.add(
        new Diagnostic(Rule.WAIT, locations.of(site.method(), site.instruction()), what)
            .withFix(fix));
  }
}
