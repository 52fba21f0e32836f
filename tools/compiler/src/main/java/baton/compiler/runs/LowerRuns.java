package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import baton.compiler.runs.WaitingMethod.Wait;
import baton.review.upgrade.InferredType;
import baton.review.upgrade.Literals.Literal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds, checks and rewrites every wait of an application. */
public final class LowerRuns {
  /**
   * @param conditions the calls that test them
   * @param types of the stored variables, for a deploy to compare
   * @param literals by the names of the waits' classes
   */
  public record Lowered(
      List<CodeLocation> conditions,
      Map<String, InferredType> types,
      Map<String, Map<String, Literal>> literals) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final Locations locations;
  private final Diagnostics diagnostics;
  private final WaitClasses waitClasses;

  /** By the class that declares the {@code run()}. */
  private final Map<ClassNode, List<WaitLayout>> layouts = new HashMap<>();

  private final List<CodeLocation> conditions = new ArrayList<>();
  private final Map<String, InferredType> types = new HashMap<>();
  private final Map<String, Map<String, Literal>> literals = new HashMap<>();

  private LowerRuns(Application application, Diagnostics diagnostics) {
    this.application = application;
    this.diagnostics = diagnostics;
    hierarchy = application.hierarchy();
    locations = new Locations(application);
    waitClasses = new WaitClasses(application);
  }

  /** It rewrites no wait unless all are in order. */
  public static Lowered run(Application application, Diagnostics diagnostics) {
    List<ClassNode> runClasses = new OptIns(application).implementing(OptIns.RUN);
    LowerRuns pass = new LowerRuns(application, diagnostics);
    if (!runClasses.isEmpty()) {
      pass.lower(runClasses);
    }
    return new Lowered(pass.conditions, pass.types, pass.literals);
  }

  private void lower(List<ClassNode> runClasses) {
    Map<Method, List<MethodInsnNode>> sites = WaitFinder.sites(application, diagnostics);
    List<WaitingMethod> roots =
        sites.keySet().stream()
            .filter(WaitFinder::isRun)
            .map(run -> SiteReader.read(run, sites, application, diagnostics))
            .toList();
    roots.forEach(this::checkNames);
    if (!diagnostics.errors().isEmpty()) {
      return;
    }
    List<ClassNode> concrete =
        hierarchy.concreteSubtypes(OptIns.RUN).stream().filter(runClasses::contains).toList();
    for (WaitingMethod root : roots) {
      Map<ClassNode, VariableTypes> inferred = new HashMap<>();
      concrete.stream()
          .filter(type -> upToItsRun(type).getLast() == root.method().owner())
          .forEach(type -> inferred.put(type, new VariableTypes(application, root, type.name)));
      RunWriter.Written written = RunWriter.write(root, hierarchy);
      layouts.put(root.method().owner(), written.layouts());
      conditions.addAll(written.conditions());
      written.layouts().forEach(waitClasses::declareVariables);
      inferred.forEach((type, variables) -> note(type, variables, written.layouts()));
    }
    concrete.forEach(this::addWaitClasses);
  }

  private void note(ClassNode concrete, VariableTypes variables, List<WaitLayout> waits) {
    for (WaitLayout wait : waits) {
      String className = Names.binary(WaitClasses.nameOf(concrete, wait.point().name()));
      literals.put(className, wait.literals());
      variables
          .at(wait)
          .forEach((field, type) -> types.put(InferredType.keyOf(className, field), type));
    }
  }

  /** javac copies a {@code finally} block for each way out of it, so its waits come twice. */
  private void checkNames(WaitingMethod root) {
    Set<String> names = new HashSet<>();
    for (WaitingMethod method : root.withCallees().toList()) {
      for (Wait wait : method.waits()) {
        if (wait.name() != null && !names.add(wait.name())) {
          refuse(
              locations.of(method.method(), wait.site().call()),
              "two waits are named \"%s\", or it is in a finally block".formatted(wait.name()),
              "Give each wait a name of its own, and wait after the try statement or in a catch block.");
        }
      }
    }
  }

  /** The class and its superclasses, as far as the one whose {@code run()} it has. */
  private List<ClassNode> upToItsRun(ClassNode concrete) {
    List<ClassNode> upToItsRun = new ArrayList<>();
    for (ClassNode type : hierarchy.superclasses(concrete.name)) {
      upToItsRun.add(type);
      if (type.methods.stream()
          .map(node -> new Method(type, node))
          .anyMatch(method -> WaitFinder.isRun(method) && !method.is(ACC_BRIDGE))) {
        break;
      }
    }
    return upToItsRun;
  }

  private void addWaitClasses(ClassNode concrete) {
    List<ClassNode> upToItsRun = upToItsRun(concrete);
    List<WaitLayout> waits = layouts.getOrDefault(upToItsRun.getLast(), List.of());
    Map<String, List<String>> oldNames =
        RenamedWaits.oldNames(
            upToItsRun,
            waits.stream().map(layout -> layout.point().name()).collect(Collectors.toSet()),
            what ->
                refuse(
                    locations.of(concrete),
                    what,
                    "Send each name that is gone to one wait that exists."));
    if (!waits.isEmpty()) {
      waitClasses.addTo(concrete, waits, oldNames);
    }
  }

  private void refuse(Location where, String what, String fix) {
    diagnostics.add(new Diagnostic(Rule.WAIT, where, what).withFix(fix));
  }
}
