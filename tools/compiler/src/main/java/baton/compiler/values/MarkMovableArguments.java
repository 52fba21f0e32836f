package baton.compiler.values;

import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.abi.values.MovableArguments;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.JsonMembers;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.remote.CallGraph;
import baton.compiler.remote.CallSites;
import baton.compiler.remote.CallSites.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;

/**
 * Finds the arguments of calls to entities that the caller will never use again, and adds code that
 * tells the runtime so. They can then be moved to the callee, which may change them, instead of
 * being frozen.
 */
public final class MarkMovableArguments {
  private final Hierarchy hierarchy;
  private final List<Site> sites = new ArrayList<>();
  private final CallGraph graph;
  private final CallSites callers;
  private final Map<Method, Regions> regions = new HashMap<>();
  private final Map<Method, Boolean> ownsParameters = new HashMap<>();

  private MarkMovableArguments(Application application) {
    hierarchy = application.hierarchy();
    graph = new CallGraph(application);
    callers = new CallSites(application, graph);
    for (Method method : application.methods()) {
      Instructions.calls(method.node()).forEach(call -> sites.add(new Site(method, call)));
    }
  }

  public static void run(Application application) {
    MarkMovableArguments pass = new MarkMovableArguments(application);
    Set<Method> callees = new LinkedHashSet<>();
    Map<Site, Code> offers = new LinkedHashMap<>();
    for (Site site : pass.sites) {
      Code code = pass.mayTransfer(site) ? pass.listMovableAt(site) : null;
      if (code != null) {
        offers.put(site, code);
        callees.addAll(pass.graph.targets(site.call()));
      }
    }
    offers.forEach(
        (site, code) ->
            site.caller().node().instructions.insertBefore(site.call(), code.instructions()));
    for (Method callee : callees) {
      callee
          .node()
          .instructions
          .insert(new Code().call(MovableArguments.class, "withdraw").instructions());
    }
  }

  private boolean mayTransfer(Site site) {
    return site.call().getOpcode() != INVOKESTATIC
        && Type.getArgumentCount(site.call().desc) > 0
        && !graph.targets(site.call()).isEmpty()
        // The callee must clear the list of movable arguments as it starts, and a JDK method would
        // not.
        && !site.call().owner.startsWith("java/")
        && hierarchy.mayBeEntity(site.call().owner);
  }

  /** The code that lists the call's movable arguments, or null if it has none. */
  private Code listMovableAt(Site site) {
    Regions known = regionsOf(site.caller());
    if (known.flow().before(site.call()) == null || known.flow().receiver(site.call()).isThis()) {
      return null;
    }
    Type[] parameters = Type.getArgumentTypes(site.call().desc);
    int firstSlot = Instructions.freeSlot(site.caller().node());
    Code code = new Code().storeAll(parameters, firstSlot);
    boolean hasMovableArguments = false;
    for (int i = 0; i < parameters.length; i++) {
      int depth = parameters.length - 1 - i;
      if (!known.isMutable(site.call(), depth)) {
        continue;
      }
      boolean whole = isReleased(site, depth, new HashSet<>());
      if (whole || known.isNewAndUnshared(site.call(), depth)) {
        code.load(Code.OBJECT, firstSlot + Code.slotOf(parameters, i));
        code.call(MovableArguments.class, whole ? "allowWhole" : "allowOutermost");
        hasMovableArguments = true;
      }
    }
    return hasMovableArguments ? code.loadAll(parameters, firstSlot) : null;
  }

  /**
   * Whether neither this method nor any of its callers will use any part of that operand after the
   * call.
   */
  private boolean isReleased(Site site, int depth, Set<Method> assumed) {
    Regions known = regionsOf(site.caller());
    return known.isDeadAfter(site.call(), depth)
        && (!known.meetsParameters(site.call(), depth) || ownsParameters(site.caller(), assumed));
  }

  /**
   * Whether every caller lets go of all that it passes to this method. A method that is met again
   * in a recursion is assumed to qualify, so only the answer for the outermost method is final, and
   * may be cached.
   */
  private boolean ownsParameters(Method method, Set<Method> assumed) {
    Boolean known = ownsParameters.get(method);
    boolean isOutermost = assumed.isEmpty();
    if (known != null || !assumed.add(method)) {
      return known == null || known;
    }
    boolean owns =
        !hierarchy.isCallback(method)
            && !mayMakeAnArgument(method)
            && callers.calleesThatRun(method).stream()
                .flatMap(callee -> callers.of(callee).stream())
                .allMatch(site -> letsGoOfAll(site, assumed));
    if (isOutermost || !owns) {
      ownsParameters.put(method, owns);
    }
    return owns;
  }

  /** Its caller is then reflection, which goes on to give the object to a workflow. */
  private static boolean mayMakeAnArgument(Method method) {
    return JsonMembers.isMarked(method.node())
        || (method.isConstructor() && method.owner().superName.equals("java/lang/Record"));
  }

  private boolean letsGoOfAll(Site site, Set<Method> assumed) {
    int count = Instructions.operandCount(site.call());
    for (int depth = 0; depth < count; depth++) {
      if (regionsOf(site.caller()).isMutable(site.call(), depth)
          && !isReleased(site, depth, assumed)) {
        return false;
      }
    }
    return true;
  }

  /** The arguments of a client's call are read from JSON, so they share nothing. */
  private Regions regionsOf(Method method) {
    return regions.computeIfAbsent(
        method, _ -> new Regions(method, hierarchy, !callers.calleesThatRun(method).isEmpty()));
  }
}
