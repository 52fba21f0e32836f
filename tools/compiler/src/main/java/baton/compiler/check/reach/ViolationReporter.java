package baton.compiler.check.reach;

import baton.compiler.application.Application;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import baton.compiler.diagnostics.Warning;
import java.util.ArrayList;
import java.util.List;

/**
 * Reports what the checks find. In the user's code it becomes a compile error, with the calls that
 * lead there. In a dependency it becomes an abort at run time.
 */
public final class ViolationReporter {
  private final Application application;
  private final Locations locations;
  private final Reachability reach;
  private final Diagnostics diagnostics;
  private final RuntimeRefusals aborts;

  public ViolationReporter(
      Application application,
      Reachability reach,
      Diagnostics diagnostics,
      RuntimeRefusals aborts) {
    this.application = application;
    this.locations = new Locations(application);
    this.reach = reach;
    this.diagnostics = diagnostics;
    this.aborts = aborts;
  }

  public Locations locations() {
    return locations;
  }

  public Location locate(CodeLocation site) {
    return site.instruction() == null
        ? locations.of(site.method())
        : locations.of(site.method(), site.instruction());
  }

  /** For a declaration, which is wrong whoever uses it. */
  public void declaration(Rule rule, Location location, String what) {
    diagnostics.error(rule, location, what);
  }

  public void add(Diagnostic error) {
    diagnostics.add(error);
  }

  public void warn(Rule rule, CodeLocation site, String what) {
    diagnostics.add(new Warning(rule, locate(site), what));
  }

  public void code(Rule rule, CodeLocation site, String what) {
    code(rule, List.of(site), what, rule.fix());
  }

  /** {@code path} has the offending instruction, then the calls that make it so, nearest first. */
  public void code(Rule rule, List<CodeLocation> path, String what, String fix) {
    Method outermost = path.getLast().method();
    if (reach.isChecked(outermost)) {
      List<CodeLocation> sites =
          new ArrayList<>(
              path.stream()
                  .dropWhile(site -> application.isDependency(site.method().owner()))
                  .toList());
      sites.addAll(reach.callersOf(outermost, rule == Rule.STATIC_INITIALISER));
      diagnostics.add(
          new Diagnostic(rule, locate(sites.getFirst()), what)
              .withFix(fix)
              .withChain(sites.stream().skip(1).map(this::locate).toList()));
    } else if (reach.contains(outermost)) {
      aborts.add(path.getLast(), rule, what, false);
    }
  }

  /**
   * For what only a static initialiser may do, in code that no request is thought to reach. If that
   * is wrong, the request aborts.
   */
  public void guardAgainstRequests(Rule rule, CodeLocation site, String what) {
    aborts.add(site, rule, what, true);
  }

  /**
   * As {@link #code}, for an instruction that a dependency may still run from a static initialiser.
   */
  public void unlessLoading(Rule rule, CodeLocation site, String what, String fix) {
    if (reach.isChecked(site.method())) {
      code(rule, List.of(site), what, fix);
    } else {
      aborts.add(site, rule, what, true);
    }
  }
}
