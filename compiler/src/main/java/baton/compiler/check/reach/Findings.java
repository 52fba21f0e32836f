package baton.compiler.check.reach;

import baton.compiler.application.Application;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Turns what the checks find into errors, with the calls that lead there. */
public final class Findings {
  private final Locations locations;
  private final Reach reach;
  private final Diagnostics diagnostics;
  private final Set<Method> refusedButUnreachable = new HashSet<>();

  public Findings(Application application, Reach reach, Diagnostics diagnostics) {
    this.locations = new Locations(application);
    this.reach = reach;
    this.diagnostics = diagnostics;
  }

  public Locations locations() {
    return locations;
  }

  public Location locate(Site site) {
    return site.instruction() == null
        ? locations.of(site.method())
        : locations.of(site.method(), site.instruction());
  }

  /** For a declaration, which is wrong whoever uses it. */
  public void declaration(Rule rule, Location location, String what) {
    diagnostics.error(rule, location, what);
  }

  public void code(Rule rule, Site site, String what) {
    code(rule, List.of(site), what, rule.fix());
  }

  /** {@code path} has the offending instruction, then the calls that make it so, nearest first. */
  public void code(Rule rule, List<Site> path, String what, String fix) {
    Method outermost = path.getLast().method();
    if (!reach.contains(outermost)) {
      refusedButUnreachable.add(outermost);
      return;
    }
    List<Site> callers = new ArrayList<>(path.subList(1, path.size()));
    callers.addAll(reach.callersOf(outermost, rule == Rule.STATIC_INITIALISER));
    diagnostics.add(
        new Diagnostic(rule, locate(path.getFirst()), what)
            .withFix(fix)
            .withChain(callers.stream().map(this::locate).toList()));
  }

  public Set<Method> refusedButUnreachable() {
    return refusedButUnreachable;
  }
}
