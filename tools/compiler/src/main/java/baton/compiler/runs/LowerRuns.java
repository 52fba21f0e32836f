package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.POP;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.NamedLambda;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import baton.compiler.runs.WaitingMethod.Wait;
import baton.steps.calls.RunVersions;
import baton.steps.calls.WaitName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Finds, checks and rewrites every wait of an application, those of {@link KeptRun}s included. */
public final class LowerRuns {
  /**
   * @param conditions the calls that test them
   * @param variables for the internal name of each wait's class, its variables as the parameters of
   *     a method in Java
   */
  public record Lowered(List<CodeLocation> conditions, Map<String, String> variables) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final Locations locations;
  private final Diagnostics diagnostics;
  private final WaitClasses waitClasses;
  private final List<CodeLocation> conditions = new ArrayList<>();

  /** The waits of the present code, and then its migrations, by the class that declares them. */
  private final Map<ClassNode, List<WaitLayout>> layouts = new HashMap<>();

  private final Map<ClassNode, Moves> moves = new LinkedHashMap<>();

  /** For each class with kept code, what sends a run there. */
  private final Map<ClassNode, Code> dispatches = new LinkedHashMap<>();

  private int waitCount;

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
    pass.lower(runClasses);
    return new Lowered(pass.conditions, pass.waitClasses.variables());
  }

  private void lower(List<ClassNode> runClasses) {
    Map<Method, List<MethodInsnNode>> sites =
        runClasses.isEmpty() ? Map.of() : WaitFinder.sites(application, diagnostics);
    List<WaitingMethod> roots =
        sites.keySet().stream()
            .filter(WaitFinder::isRoot)
            .map(run -> SiteReader.read(run, sites, application, diagnostics))
            .toList();
    roots.forEach(this::checkNames);
    if (!diagnostics.errors().isEmpty()) {
      return;
    }
    List<ClassNode> concrete =
        runClasses.stream().filter(type -> (type.access & ACC_ABSTRACT) == 0).toList();
    roots.stream()
        .filter(root -> WaitFinder.isRun(root.method()))
        .forEach(root -> lowerPresent(root, concrete));
    for (ClassNode type : application.classes()) {
      if (!application.isDependency(type)) {
        moves.put(
            type, new Moves(type, layouts.getOrDefault(type, List.of()), application, diagnostics));
      }
    }
    if (diagnostics.errors().isEmpty()) {
      roots.stream()
          .filter(root -> !WaitFinder.isRun(root.method()))
          .forEach(root -> lowerKept(root, concrete));
    }
    moves.values().forEach(Moves::define);
    dispatches.forEach(
        (owner, code) -> new RunCalls(hierarchy).override(owner, "batonResume", code));
    waitClasses.addFactories();
  }

  private void lowerPresent(WaitingMethod root, List<ClassNode> concrete) {
    WaitingCode code = WaitingCode.of(root.method(), application);
    String version = code.version(application);
    RunWriter writer = write(root, version, _ -> false);
    nameLambdas(code, version);
    writer.resumeAtEveryWait();
    conditions.addAll(writer.conditions());
    layouts.put(root.method().owner(), writer.layouts());
    List<ClassNode> users =
        concrete.stream()
            .filter(type -> root.method().equals(WaitingCode.runOf(type, hierarchy)))
            .toList();
    writer.layouts().forEach(wait -> waitClasses.add(wait, users, WaitClasses.Use.PRESENT));
  }

  private void lowerKept(WaitingMethod root, List<ClassNode> concrete) {
    Method run = root.method();
    KeptRun kept = KeptRun.of(run.node());
    WaitingCode code = WaitingCode.of(run, application);
    String version = RunVersions.of(run.node().name);
    List<ClassNode> users =
        concrete.stream()
            .filter(
                type ->
                    kept.waits().stream()
                        .anyMatch(wait -> wait.run().equals(Application.simpleName(type))))
            .toList();
    List<ClassNode> successors =
        users.stream().map(type -> WaitingCode.runOf(type, hierarchy).owner()).distinct().toList();
    if (successors.size() > 1) {
      successors.stream()
          .filter(moves::containsKey)
          .forEach(owner -> moves.get(owner).refuseForDividedClasses(kept));
    }
    Moves migrations = successors.size() == 1 ? moves.get(successors.getFirst()) : null;
    Predicate<String> isMoved =
        wait -> migrations != null && !migrations.candidatesFor(wait, kept).isEmpty();
    RunWriter writer = write(root, version, isMoved);
    Code makers = makersOf(kept, nameLambdas(code, version), code.classes());
    if (makers.instructions().size() > 0) {
      dispatch(new Code().op(ICONST_0), run); // It must count as reachable, even without a wait.
    }
    writer.resumeOnlyFrom(
        kept.waits().stream().map(WaitName::name).collect(Collectors.toSet()), makers);
    conditions.addAll(writer.conditions());
    for (WaitLayout wait : writer.layouts()) {
      if (isMoved.test(wait.point().name())) {
        waitClasses.add(wait, users, WaitClasses.Use.MOVED);
        migrations.add(wait, kept, users);
      } else {
        waitClasses.add(wait, users, WaitClasses.Use.KEPT);
        users.forEach(user -> dispatch(isWaitingAt(wait.classNameFor(user)), run));
      }
    }
  }

  private RunWriter write(WaitingMethod root, String version, Predicate<String> isMoved) {
    RunWriter writer = new RunWriter(root, version, waitCount, isMoved, hierarchy);
    waitCount += writer.layouts().size();
    return writer;
  }

  private Code isWaitingAt(String waitClass) {
    return new RunCalls(hierarchy)
        .add(new Code().self(), "batonResumedWait")
        .add(new TypeInsnNode(INSTANCEOF, waitClass));
  }

  private void dispatch(Code condition, Method run) {
    Code code = dispatches.computeIfAbsent(run.owner(), _ -> new Code());
    LabelNode other = new LabelNode();
    code.instructions().add(condition.jump(IFEQ, other).instructions());
    code.self().invoke(INVOKESPECIAL, run.owner(), run.node().name, run.node().desc);
    code.box(Type.getReturnType(run.node().desc)).op(ARETURN).add(other);
  }

  /**
   * A stored lambda is known by the name of its class, so that has the version too, and is fixed
   * before any code is dropped. Without a version, the names are those of all other lambdas.
   */
  private static List<NamedLambda> nameLambdas(WaitingCode code, String version) {
    ClassNode host = code.run().owner();
    boolean isUnmarked = version.equals(RunVersions.UNMARKED);
    List<MethodNode> methods = new ArrayList<>(code.methods().stream().map(Method::node).toList());
    methods.retainAll(host.methods);
    if (isUnmarked) {
      methods.sort(Comparator.comparingInt(host.methods::indexOf));
    }
    Map<String, Integer> counts = new HashMap<>();
    List<NamedLambda> lambdas = new ArrayList<>();
    for (MethodNode method : methods) {
      String prefix =
          NamedLambda.prefixIn(
              host.name,
              isUnmarked
                  ? RunVersions.withoutMark(method.name)
                  : "run" + RunVersions.markOf(version));
      for (InvokeDynamicInsnNode site : Instructions.of(method, InvokeDynamicInsnNode.class)) {
        if (CallTarget.of(site) != null) {
          lambdas.add(new NamedLambda(site, prefix + counts.merge(prefix, 1, Integer::sum)));
          method.instructions.set(site, lambdas.getLast());
        }
      }
    }
    return lambdas;
  }

  /** Code that never runs. It keeps the classes of stored objects that only dropped code made. */
  private static Code makersOf(KeptRun kept, List<NamedLambda> lambdas, List<ClassNode> classes) {
    Code code = new Code();
    for (NamedLambda lambda : lambdas) {
      if (kept.storedClasses().contains(lambda.className)) {
        Stream.of(Type.getArgumentTypes(lambda.desc)).forEach(code::zero);
        code.add(new NamedLambda(lambda, lambda.className)).op(POP);
      }
    }
    for (ClassNode type : classes) {
      for (MethodNode method : type.methods) {
        if (kept.storedClasses().contains(type.name) && method.name.equals("<init>")) {
          code.allocate(type.name);
          Stream.of(Type.getArgumentTypes(method.desc)).forEach(code::zero);
          code.construct(type.name, Type.getArgumentTypes(method.desc)).op(POP);
        }
      }
    }
    return code;
  }

  /** javac copies a {@code finally} block for each way out of it, so its waits come twice. */
  private void checkNames(WaitingMethod root) {
    Set<String> names = new HashSet<>();
    for (WaitingMethod method : root.withCallees().toList()) {
      for (Wait wait : method.waits()) {
        if (wait.name() != null && !names.add(wait.name())) {
          diagnostics.add(
              new Diagnostic(
                      Rule.WAIT,
                      locations.of(method.method(), wait.site().call()),
                      "two waits are named \"%s\", or it is in a finally block"
                          .formatted(wait.name()))
                  .withFix(
                      "Give each wait a name of its own, and wait after the try statement or in a catch block."));
        }
      }
    }
  }
}
